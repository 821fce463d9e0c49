# A sound distributed checkpoint was refused

**Found by.** A model that tested the connectors.

**How it showed.** A `.distcp` file from PyTorch was called a zip archive with bytes missing.

**Cause.** It is one archive for each tensor, end to end, and the last one's offset was taken for damage. The old tests' files
held one byte.

**Fix.** Such a file must end with an archive's end record.

**Test.** `tests/publish`.

**Cost.** Bytes missing from its middle, or a cut exactly between two archives, are not seen.

**Scripts.** `distributed_checkpoint_is_refused`.
