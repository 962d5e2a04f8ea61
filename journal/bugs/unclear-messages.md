# Three messages hid their cause

| Message | Now |
|---|---|
| An invalid node name or webhook URL was explained by a regular expression. | It states the rule in words. |
| `type = "LUSTRE"` got no list of values. | It lists both. |
| A path of `--files-from` with a trailing space looked like an existing one. | A path with a space at either end is quoted. Other paths are printed as before. |

## Test

`tests/test_config.py` and `tests/recovery/test_path_list_messages.py`
