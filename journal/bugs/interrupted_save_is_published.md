# A checkpoint whose save was interrupted was saved as a version

**Found by** a model that tested the clients.

**How it showed.** `torch.save` got Ctrl-C after 13 of 63 MB, and Keras' `save_weights` was killed as far in. `publish` saved both files, and the finished ones then got `version_conflict`.

**Cause.** PyTorch and Keras write a zip's directory even after an exception, and only the directory was looked for. HDF5 updates the end address in its superblock only at a flush, so the killed file was longer than its header said, not shorter.

**Fix.** An archive of `torch.save` must have its pickle and each storage that the pickle names. A `.keras` archive must have its weights, which are checked as HDF5. An HDF5 file is refused if it is marked as open and goes on beyond its end address. All this was run on 18 sound and 6 broken files that PyTorch, Keras and h5py had made. TorchScript was not among them, since that PyTorch no longer writes it; its archives begin with their tensors and so are not looked into.

**Tried and dropped.** Reading the pickle through `zipfile`, on paper: it insists on a CRC, which PyTorch can be told to omit.

**Test.** `tests/contract/publish/test_interrupted_saves.py`.

**Cost.** One or two more reads for each such file. Not seen: an HDF5 file that was flushed or closed early, which is sound in every way, and missing storages of a pickle that is compressed or over 64 MiB.

**Scripts.** `interrupted_save_is_published`
