# Chunk size, and fixed against content-defined chunks

## Problem

A changed file sends the chunks whose hash changed. Small chunks send less but each costs a table
row. Content-defined boundaries survive an insertion but cost CPU time.

## Method

`python experiments/chunking.py` builds two versions of a file of about 96 MiB, splits both, and
rebuilds the second from the stored and the sent chunks. The netCDF library and SQLite write their
own files; the values in them are synthetic. Rates are CPU time on one AMD EPYC core, three runs.

## Results

MiB sent, before compression:

| Change | Fixed 64 KiB | Fixed 256 KiB | Fixed 1 MiB | Fixed 4 MiB | FastCDC 64 KiB | FastCDC 1 MiB |
|---|---|---|---|---|---|---|
| Append 4 KiB | 0.06 | 0.19 | 0.69 | 0.69 | 0.05 | 0.05 |
| Overwrite 4 KiB | 0.06 | 0.25 | 1.00 | 4.00 | 0.13 | 2.24 |
| Insert 4 KiB in the middle | 48.44 | 48.44 | 48.69 | 48.69 | 0.13 | 2.25 |
| Checkpoint, every value changes | 94.92 | 94.92 | 94.92 | 94.92 | 94.92 | 94.92 |
| Checkpoint, one third static | 63.30 | 63.42 | 63.92 | 66.92 | 63.34 | 63.55 |
| SQLite, update 20 rows | 1.31 | 5.00 | 20.00 | 60.00 | 1.60 | 26.67 |
| netCDF-4, append a time step | 4.02 | 4.40 | 5.90 | 10.90 | 4.05 | 5.25 |
| netCDF-4, extend an attribute | 0.09 | 0.40 | 1.90 | 6.90 | 0.13 | 2.95 |
| netCDF-4, rewrite with a longer header | 94.94 | 94.94 | 94.94 | 94.94 | 0.08 | 0.76 |
| netCDF-3, append a time step | 4.06 | 4.38 | 5.88 | 10.88 | 4.06 | 4.86 |
| netCDF-3, extend an attribute | 98.88 | 98.88 | 98.88 | 98.88 | 0.09 | 0.47 |
| netCDF-3, rewrite with a longer header | 94.92 | 94.92 | 94.92 | 94.92 | 0.09 | 0.47 |
| **Split and hash, GB/s** | 4.7-4.8 | 5.3 | 5.4-5.5 | 5.5 | 1.2-1.3 | 1.4 |
| **Rows for 4 PB (calculated)** | 61 billion | 15 billion | 3.8 billion | 1 billion | 61 billion | 4 billion |

## Choice: fixed 1 MiB

- For changes in place, the two schemes send about as much at the same average size. FastCDC sends
  more for an overwrite, because a random offset tends to fall in one of the larger chunks.
- Fixed offsets let many senders copy one file without agreeing on boundaries, map a changed range
  to its chunks without a lookup, and skip holes. FastCDC also takes 3.8 times the CPU time.
- At 1 MiB the chunk rows of large files are about twice the lab's 2 billion inode rows. 256 KiB
  would save a quarter of an appended 4 MiB time step, for four times the rows. 4 MiB nearly
  doubles that transfer.

## What the choice costs

A header that grows shifts all data, and fixed chunks then send the whole file: 125 to 210 times
what FastCDC sends. This is realistic for climate data: extending the `history` attribute of a
netCDF-3 file does it. Such a change also rewrites the whole file on the primary, so the link carries
no more than the application wrote. Scattered small writes are worse: 20 SQLite rows cost 20 MiB.
A site where either dominates should measure again on its own files.
