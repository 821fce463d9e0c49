# Damaged weights passed because of their first bytes

**Found by.** A model that tested the connectors.

**How it showed.** Four damaged files were saved: PyTorch's old format in a later pickle protocol, HDF5 after a user block,
safetensors with a flipped brace, and a GGUF blob of Ollama. Sound HDF5 after 4 KiB of zeros was refused.

**Cause.** Each format was recognised in its usual form only.

**Fix.** Protocols 2 to 5 are known, HDF5's signature is sought at each power of two, a `.safetensors` file with a header's words
must have a sound header, and files named `sha256-HASH` are inspected if they begin as GGUF.

**Test.** `tests/publish`.

**Cost.** One small read for each blob with such a name. Other GGUF files with no suffix are still taken as they are, since pieces
made by `split` look cut.

**Scripts.** `cut_weights_pass_by_their_first_bytes`.
