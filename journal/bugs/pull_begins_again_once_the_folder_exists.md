# `pull` began again once its folder existed

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** After an interruption and a `mkdir`, the same command downloaded everything again and left a hidden copy behind. A folder that appeared during the download failed it at the end.

**Cause.** The hidden folder was chosen by whether the destination existed just then, and the last step deleted the files that an earlier try had laid out.

**Fix.** A pull takes over what lies in either place, laid out or not, and looks again at the end whether the destination exists.

**Test.** The other three tests of `tests/contract/publish/test_pulled_folders.py`.
