# A partial promotion omitted a confirmed file after a chmod

**Found by** a model tester of an earlier fix.

**Symptom.** A partial promotion omitted a confirmed file after a chmod.

**Cause.** The mirror's directory was compared with an older point's.

**Fix.** A mirror is not compared. No other fix was tried.

**Cost.** The older version gets the newer directory mode.

**Test.** `tests/recovery/test_merge.py`.
