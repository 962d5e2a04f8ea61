# The scrub downloaded an idle repository every few seconds

## Symptom

A repository of 20 MiB was read every 5 s.

## Cause

The scrub limited its share of the time, not the number of passes.

## Fix

The shared cursor records when its pass began and how many rows it has claimed. The next claim is due
once the same fraction of `scrub.period_seconds` has elapsed. The fraction is taken of the current row
count, so a repository that grows does not wait for the period of its tiny first pass.

A small repository would now notice deleted packs only after weeks, and a large one always did. The
leader therefore requests one byte of a few objects every 4 s. Flipped bits wait for the pass, so the fault
campaign and `test_damage_repair.py` set a period of 1 s, which gives the former schedule.

In 60 idle seconds, that repository now reads 28 bytes of packs. It still makes 60 requests and reads
153 kB per second (one run, MinIO on loopback, a `cluster up` cluster). About 80% of the requests read or
write manifests, because each idle cut is committed.

## Rejected

| Option | Objection |
|---|---|
| Each receiver waits in memory for its share of the period | A restart repeats the read. Eight receivers read a small repository eight times, and then not for eight periods. |
| A whole pass at full speed, then a pause | Data that arrives after the first pass waits for up to two periods. |
| A minimum rate in bytes per second | A small repository is still read thousands of times per period. |

## Test

`tests/repository/test_scrub_schedule.py`
