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

## An attempt on the lease of `verify`

`experiments/rotated_renewals.patch` keeps the member's record as the fence, and writes the renewals to a key that is named after the count in that record. For the 86,400 renewals of one day, the record
had 337 writes instead of 86,400, and no other key more than 256. A read of a member took two requests instead of one. The five tests of `tests/recovery/test_hosts.py` passed; no fault trial was run.

It was rejected because a host without the patch sees no renewal for 256 s. On one mailbox in memory, such a host removed a live member after 14 s. A shared restore has the same lease, and would repeat the
tasks of a host that is still writing. A mailbox has no protocol version, so the change first needs one. `--checkpoint FILE` keeps the lease out of the bucket.

## Test

`tests/repository/test_key_rotation.py`
