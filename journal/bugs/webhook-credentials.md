# A webhook URL with a password never delivered

Found by a model tester of the backup site, by reading.

## Symptom

The configuration accepted `https://user:password@host/`, and no alert could reach that host.

## Cause

`urllib` takes the user name and the password for a part of the host name.

## Fix

The configuration refuses such a URL, without printing it.

## Test

`test_webhook_url_with_credentials_is_refused` in `tests/test_config.py`
