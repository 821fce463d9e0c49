# Three kinds of model that lacked weights were saved

**Found by.** A model that tested the sources of `publish`.

**How it showed.** With `--include '*.safetensors'`, a `model.safetensors.part` and an image's link to a folder were left out in silence. Ranks 1 to 3 passed without rank 0.

**Cause.** A part or a link counted only if the patterns took it. A series without a 0 was taken to begin at 1.

**Fix.** A part counts if the patterns would take its absent file, and a link if they would take a file under it. Ranks begin at 0, unless they are all powers of two, as those of adapters are. Folds, epochs and steps are no parts.

**Test.** `tests/publish`: the tests of patterns and of ranks.

**Cost.** A broken link with no suffix must be excluded by name.

**Scripts.** `incomplete_models_pass`.
