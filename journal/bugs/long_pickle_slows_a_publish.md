# A checkpoint with a long pickle took 19 s to publish

**Found by** a model that tested publishing.

**How it showed.** A checkpoint that held a list of eight million numbers took 19 s, and the same without the list took 0.8 s.

**Cause.** The check for interrupted saves skims the pickle, and the unpickler called `Reader.read`, in Python, for each opcode.

**Fix.** The skimmer's file offers `peek`, so the unpickler takes 4 KiB at a time and still stops at the pickle's end. On a busy host the two then took 6.1 s and 2.6 s.

**Tried and dropped.** Reading the whole pickle at once, on paper: the older format does not say how long its pickles are.

**Test.** `test_a_long_pickle_is_not_read_opcode_by_opcode` in `tests/contract/publish/test_interrupted_saves.py`.

**Cost.** Up to 4 KiB are read past a pickle's end. The pickle's values are still built in memory.

**Scripts.** `new_checks_slow_a_publish`, with `pickle`
