# A stalled log reader stopped replication

## Symptom

The coordinator blocked in a log call and kept its lease, so no point followed. A lasting error was
also logged at each retry.

## Cause

`logging.StreamHandler` writes in the caller's thread.

## Fix

One thread writes from a bounded queue, with `os.write`, so that it holds no lock of `sys.stderr`
during a fork or the exit. The caller waits for its line for up to 0.1 s, and not at all for 10 s after
a timeout. With a healthy reader, even SIGKILL therefore loses no line whose call has returned.

The handler passes a repeated error once a minute. A first version compared the exact text, and passed
each error of S3, whose text has the duration of the request. It now ignores numbers.

## Rejected

| Option | Objection |
|---|---|
| `QueueHandler` and `QueueListener` | A kill loses the last lines, a forked child has no listener, and `stop` waits without a timeout. |
| `O_NONBLOCK` on standard error | Other processes share the flag, and a file on a hung disk ignores it. |

## Test

`tests/monitoring/test_logs.py`
