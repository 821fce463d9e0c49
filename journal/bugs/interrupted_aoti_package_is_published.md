# An interrupted package of AOTInductor's was saved as a version

**Found by** a model that tested publishing.

**How it showed.** `aoti_compile_and_package` got Ctrl-C while it wrote `model.pt2`. It left 74 kB of sources or, with the weights outside the library, 52 MB of 270. Neither loaded, and both were saved.

**Cause.** Any member besides tensors counted as the program. But AOTInductor writes its sources first, then the library, then the weights, and their list last.

**Fix.** A model's folder with sources must have a library, or the constants with which a package of sources ends. Weights beside a compiled model must have their list. `--allow-incomplete` lifts both, since a package can be put together by hand. Thirteen forms of sound package from PyTorch 2.16, all for the CPU, pass.

**Tried and dropped.** Taking `CMakeLists.txt` for the end of a package of sources: the constants follow it.

**Test.** `test_an_interrupted_compiled_package_is_refused` and `test_finished_compiled_packages_pass` in `tests/contract/publish/test_interrupted_saves.py`.

**Cost.** None. Still open: a package that stops between its library and its first weight, or between two models. It has the same members as a sound one whose user supplies the weights, and its metadata does not tell them apart. `test_a_compiled_package_that_stopped_before_its_first_weight_is_refused` is expected to fail.

**Scripts.** `interrupted_aoti_package_is_published`
