# One team's server changed the script that another's ran

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** A server wrote a line into its runtime's script, and the next team's server ran it.

**Cause.** A script and its folder were as writable as on the machine.

**Fix.** Programs, their folders, editable packages and search paths are read-only: [only settings give](../only-settings-give.md).

**Test.** The property test, and `test_code_on_a_search_path_is_read_only`, in `tests/contract/agent/test_guesses.py`.
