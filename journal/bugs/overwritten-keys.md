# A few keys were overwritten without a bound

## Symptom

Each window overwrote `detection/counters`, each GiB of the scrub its cursor, and a mount its pin every
minute. A versioned bucket keeps all those versions under one key.

## Fix

`store/rotation.py` appends a generation to the key, which changes after 256 writes or points. Generation 0
is the former key. A reader lists the generations and takes the highest, which costs one more request.

A pin moves to a new random key, and deletes the old one five renewals later. A collector that finds a
listed pin missing lists again, because it may have been paused while the pin moved.

## Not changed

| Key | Reason |
|---|---|
| The lease of `verify`, each second | Its absence fences a host, and a listing cannot prove the absence of a key that moves. |
| The pin and token of `copy`, each 10 s | The token is at the repository's root, where a listing on S3 covers every object. |
| The heartbeat of a compaction, each 5 s | Each compaction has its own key. |

## Test

`tests/repository/test_key_rotation.py`
