# An interrupted `torch.export.save`, `torch.package` or `numpy.savez` was saved as a version

**Found by** a model that tested publishing.

**How it showed.** Each got Ctrl-C after about 21 MB. The file did not load, `publish` saved it, and the finished file then got `version_conflict`. So did `torch.save` of a checkpoint with an object of a nested class.

**Cause.** Each closes its zip properly, and only archives that begin with `data.pkl` were looked into. Protocol 2 names a nested class through `getattr`, whose stand-in gave no class, so the skimmer stopped before the storages.

**Fix.** An exported archive must hold something besides tensors and what PyTorch adds on closing. A package with storages must have `.data/extern_modules`, which follows them. The last array of an `.npz` file, compressed or not, must be as long as its header says. The stand-in for `getattr` gives a class. About a hundred sound files that PyTorch, NumPy and Keras had made all pass. AOTInductor's packages were tried only as hand-made archives.

**Tried and dropped.** Requiring `models/*.json` in an exported archive, on paper: compiled packages and those with only extra files have none.

**Test.** `test_an_interrupted_export_is_refused` and `test_finished_exports_pass` in `tests/contract/publish/test_interrupted_saves.py`.

**Cost.** One more read for an `.npz` file. Not seen: an `.npz` file that ends between two arrays or in an array of records or objects, and an export or a package that stops after its first program.

**Scripts.** `interrupted_export_is_published`
