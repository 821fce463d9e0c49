# A distributed checkpoint that was cut between two tensors was saved

**Found by.** The model that taught `publish` this format, by reading.

**How it showed.** A `.distcp` file is one zip archive for each tensor. Cut at the end of one, it looked whole. So did a checkpoint without its last file.

**Cause.** Only `.metadata` says how long each file is, and it was not read.

**Fix.** `publish/formats/distributed.py` skims that pickle, without running it, for each tensor's file and end.

**Test.** `tests/publish`, the two tests of distributed checkpoints. A checkpoint from PyTorch 2.10.0 passed
the inspection whole, and was refused when cut after its first archive and without its last file.

**Cost.** `.metadata` is read in full. Without one, such a cut still cannot be seen.

**Scripts.** None.
