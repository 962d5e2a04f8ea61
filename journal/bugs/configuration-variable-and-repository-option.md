# `FIDSYNC_CONFIG` interfered with `--repository`

**Found by** running the recovery commands with the variable set.

**Cause.** The variable acted as `-c` also beside `--repository`. A missing file then made every recovery command fail. The file's key replaced
`FIDSYNC_KEY_FILE`, so a copy with another key, or with none, was refused. `verify --repair` of a copy would have contacted the file's source.

**Fix.** With `--repository`, only an explicit `-c` counts.

**Test.** `test_repository_option_overrides_the_configuration_variable` in `tests/test_hosts.py`.
