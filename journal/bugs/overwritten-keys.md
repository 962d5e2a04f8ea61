# A few keys were overwritten without a bound

## Symptom

Each window overwrote `detection/counters`, each GiB of the scrub its cursor, and a mount its pin every
minute. A versioned bucket keeps all those versions under one key.

## Fix

`store/rotation.py` appends a generation to the key, which changes after 256 writes or points. Generation 0
is the former key. A reader lists the generations and takes the highest, which costs one more request.

A pin moves to a new random key, and deletes the old one five renewals later. A collector that finds a
listed pin missing lists again, because it may have been paused while the pin moved.

The heartbeat of a compaction and the token of `copy` are counters (`store/counter.py`). After 128 writes, the counter's key only names the key of the next 256. That needs no
listing, which on S3 would cover the compaction's outputs or the whole repository. The pin of `copy` gets the next number after 256 writes.

A first version gave each token a new random key. The test that interrupts a copy at each new key then never ended.

## Not changed

| Key | Reason |
|---|---|
| The lease of `verify`, each second | Its absence fences a host, and a listing cannot prove the absence of a key that moves. |
| The first key of a counter | It passes 256 writes after 33,000 increments: 46 hours of one compaction, or 92 hours of copies. |
| The first pin of `copy` | Each copy writes and deletes it. |

## Test

`tests/repository/test_key_rotation.py`
