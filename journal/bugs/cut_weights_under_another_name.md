# Cut weights were saved under a name with no known suffix

**Found by.** A model that tested the connectors, for Ollama's blobs. The first fix covered only those.

**How it showed.** A GGUF file called `llama-3.1-8b` that lacked its end was saved, for good.

**Cause.** Only files with the suffix of a format were opened.

**Fix.** The first 4 KiB of every local file are read, and of every remote file without an ordinary suffix. If they are beyond doubt
those of GGUF, safetensors, PyTorch or HDF5, the file is checked. Such a file could be the first piece of one that was split for `cat`,
so it passes if the next piece is there, and `--allow-incomplete` lets it through.

**Tried and dropped.** Looking into every remote file. It doubles the requests for a source of small files.

**Test.** `tests/publish`, the first three tests.

**Cost.** One more request for each remote file with no suffix. A remote GGUF called `model.dat` is still taken as it is.

**Scripts.** None.
