# A param ran as code

**Found by** a model that tested the agent. Script: `param_runs_as_code_in_a_script`.

**How it showed.** With `sh -ce`, `bash -ceu` or `bash -c --`, the param `$(touch FILE)` ran on the machine.

**Cause.** The guard looked only at the word after an option that ends in `c`.

**Fix.** `agent/launcher/commands.py` reads the options of shells and of Python by their own rules, also as a container's entry point, and knows the code options of some other programs. A param that stands where an option could makes every later param count as code.

**Test.** The first three tests of `tests/unit/agent/test_commands.py`.

**Cost.** Params in those places may hold only a plain word.
