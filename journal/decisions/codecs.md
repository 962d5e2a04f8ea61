# Choosing a codec for each frame

Climate files are mostly arrays of floats, in which zstd finds few repetitions. Blosc2's shuffle and
byte delta filters expose more, but need the item size, and make some files larger.

## Options

`python -m experiments.codec_choice`, on one core of an AMD EPYC. Each cell has the compression ratio,
and the range of encoding MB/s over three runs.

| Choice | `ferret-datasets` | Rewritten by netCDF4 | Iris `.pp` | Iris `.nc` |
|---|---|---|---|---|
| zstd only, as in 0.1 | 1.96; 299 to 365 | 1.96; 314 to 388 | 2.95; 714 to 889 | 1.53; 322 to 489 |
| Always 4-byte items | 2.65; 338 to 471 | 2.65; 477 to 496 | 4.19; 555 to 820 | 1.65; 445 to 707 |
| Entropy of a sample | 2.59; 327 to 360 | 2.61; 338 to 381 | 4.03; 506 to 530 | 1.83; 280 to 425 |
| **Trial on a sample, then verified** | 2.64; 260 to 284 | 2.65; 277 to 289 | 4.09; 368 to 394 | 1.84; 244 to 364 |
| Trial on the whole frame | 2.65; 90 to 104 | 2.66; 105 to 111 | 4.19; 214 to 216 | 1.84; 131 to 158 |

A trial on 1/32 of the frame is within 2.5% of the best choice on every set. It gains 1.35, 1.35, 1.38
and 1.20 times over 0.1. No choice among these codecs reaches 1.25 on Iris's `.nc` files, some of which
are already compressed. Decoding runs at 1.2 to 2.0 GB/s, faster than with zstd alone.

Four threads encode only 370 to 620 MB/s in one process. Blosc2 holds the GIL unless
`set_releasegil` is called; what limits the threads after that was not profiled.

## Why frames are padded and verified

Blosc2's issue tracker has several reports of silent corruption with these filters, or with zeros, when
the length is no multiple of the item size (python-blosc2 357 and 665, c-blosc2 513 and 524). Extents
have arbitrary lengths. Frames are therefore padded to 128 bytes, and decoded once before they are
stored, which takes about a fifth of the encoding time. A mismatch stores plain zstd.

The decoder accepts only this one filter pipeline and bounded sizes. Importing Blosc2 takes 0.27 s,
so it happens at the first frame that looks like an array.

## Incompressible data

The guess that detecting it would be much faster was wrong: zstd level 1 takes 232 µs per MiB of noise,
and level -100 takes 179. The first design compressed two samples and then used level -100. It was a
third slower than 0.1, and lost compression on files that are only partly compressed.

Now 512 bytes of each frame are probed, for a whole pack in one NumPy call, and noise goes to zstd as
before. With `python -m benchmarks.encoding`, in three runs:

| | Before | After |
|---|---|---|
| Pack of 32 MiB of noise | 33, 34, 36 ms | 33, 34, 46 ms |
| Pack of 25,000 small files | 43 to 45 ms | 10 to 12 ms; the trailer adds 1.8 bytes per chunk |
| Reading a log with one pack per append | 59 to 70 µs per append | 23 to 36 µs |

A pack of a single 1 MiB frame pays the probe's fixed 0.1 ms alone, and is 30 to 45% slower. Frames now
go straight into one buffer instead of a list, and appends share frames of 16 KiB instead of 128.
