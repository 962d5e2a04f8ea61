# Any reader of a destination could block its recovery

**Found by** a model tester of the guards.

**Symptom.** With `flock -s DESTINATION` by any user, `restore`, `mirror` and `promote --mirror` waited
without a message.

**Cause.** They locked the destination itself, and `flock` needs only read access.

**Fix.** A restore locks its private staging directory, and a mirror `INDEX.hosts`. Two different commands
that start on one empty directory each create their staging directory and then check that it is alone.

**Cost.** `restore --skip-existing` into a running mirror no longer waits for it to end. It is a foreign
write like any other. `INDEX.hosts` now remains after the command.

**Tests.** `test_lock_on_the_destination_blocks_no_command` and
`test_one_of_two_new_mirrors_gets_the_destination` in `tests/recovery/test_staging.py`.
