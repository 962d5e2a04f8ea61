# The lab's trial once exhausted the memory at 20,000 changes/s

Found by a repetition of the trial with seed 35000. It has no confirmed cause.

## Symptom

One recovery took 117 s. The tmpfs then grew to 51 GB of 62, the kernel killed three processes, clients waited for over 20 s, and the run ended with
33 violations at 9,654 changes/s. No process had more than 1 GB.

## What is known

Five MinIO servers of killed test runs were still running, with deleted files on the same tmpfs. Their size was not measured, and the logs of the run were deleted
before anyone had read them. The first guess was the new search for excluded files in the maintenance process, because the seed changes the path rules. That process
was not larger than the others.

After those servers had been ended, the next three runs passed, with recoveries of up to 45, 24 and 10 s. The tmpfs reached 41, 36 and 28 GB, and in the first only
4.6 GB remained available. The load continues during a recovery, so a slow one is enough to exhaust this machine. Why that recovery was slow is unknown.
