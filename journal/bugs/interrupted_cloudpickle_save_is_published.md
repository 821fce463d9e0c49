# An interrupted `torch.save` through cloudpickle was saved as a version

**Found by** a model that tested publishing.

**How it showed.** `torch.save(model, pickle_module=cloudpickle)`, of a class that the script defines, got Ctrl-C after 21 MB of 168. The file did not load, and was saved.

**Cause.** cloudpickle builds such a class by calls. A stand-in's call gave an object, from which no instance can be made, so the skimmer stopped before the storages. Only `getattr` had been taught to give a class.

**Fix.** Whatever a stand-in gives is a class again, which can be called, filled and given a state. Files from pickle, cloudpickle and dill, in protocols 2, 4 and 5 and in both of PyTorch's formats, pass when whole and are refused when cut.

**Tried and dropped.** Nothing.

**Test.** `by-value.pt` in `test_an_interrupted_export_is_refused` and `test_finished_exports_pass`, in `tests/contract/publish/test_interrupted_saves.py`.

**Cost.** None.

**Scripts.** `interrupted_cloudpickle_save_is_published`
