# `prune` failed on a full repository of metadata

A documented limit, which a model listed as a contradiction while collecting the promises.

## Symptom

Another program filled a volume whose repository had only tables. Compaction failed with "backup disk full".

## Cause

The permanent reserve followed the file data alone, and was 512 KiB.

## Fix

It is at least three times the largest table, because a merge writes two copies into three quarters of it.

## Cost and limit

The reserve reaches its full size sooner. That size stays limited to 1/4096 of the file system, which a merge of
several full runs can exceed. A program that keeps writing can take any space that is freed; only a quota on that
program prevents it.

## Tests

`test_pruning_works_if_a_full_repository_has_only_metadata` in `tests/repository/test_full_disk.py`
