# A small model from a repository of several sizes was refused as unfinished

**Found by.** A model that tested the sources of `publish`. The fix of `failed_hub_download_is_saved.md` caused it.

**How it showed.** `ggml-base.bin` was downloaded alone, and refused because the repository has a model over twenty times as large.

**Cause.** Weights under a twentieth of the largest were taken for an accessory.

**Fix.** They count if their name differs from the largest's only from a word of size on, such as `base` or `large`.

**Not changed.** The script's second case stops a download and repeats it without the interrupted file. That leaves the same traces as a download
that failed, so it is still refused. The message now names the file, also in the cache, and says to exclude it. So the script still exits 1.

**Why no rule can tell them apart.** A later model listed every file's size and time, after a stopped `hf download` (2.9.0) and again after the second one with `--exclude`.
Nothing had changed, with `--local-dir` or in the cache. So the folder that must be refused and the one that should pass are the same folder. Both were saved with the same
`--exclude` given to `publish`, which the manual now says. `test_a_file_that_a_stopped_download_had_begun_must_be_excluded` in `tests/contract/publish/test_hub_downloads.py` shows both answers.

**Test.** `test_a_small_model_may_be_chosen_from_a_series` in `tests/contract/publish/test_hub_downloads.py`.

**Cost.** None.

**Scripts.** `finished_hub_download_is_refused`.
