# `drain` did not name a replica whose runtime was `pin` by default

**Found by** a model that read the code, and reproduced in a test by another.

**How it showed.** On a machine with `--default-runtime pin`, `drain --wait` waited for a deployment's replica without saying that only its owner can end it.

**Cause.** The command knew only the runtime that the start had named.

**Fix.** A machine's view has its `default_runtime`, and the command falls back on that.

**Test.** `tests/unit/cli/test_drain_names_pins.py`.

**Cost.** One more field. A controller of 0.5.0 does not give it.
