# A param ran as code behind a shell wrapper

**Found by** a model that tried to break the fixes of commands. Script: `param_runs_as_code_behind_a_shell_wrapper`.

**How it showed.** With `sh -c 'exec "$0" "$@"' bash -c SCRIPT`, a param in SCRIPT ran as code. The fix of [param_runs_as_code_in_a_script](param_runs_as_code_in_a_script.md) caused it, and no release had it.

**Cause.** The word after a shell's script was taken for a mere name.

**Fix.** It counts as a program if the script mentions `$0`. Otherwise a plain `-c` after it is still guarded, as in 0.5.0.

**Test.** Three cases of `test_a_param_in_a_script_is_found_however_the_option_is_spelt` in `tests/unit/agent/test_commands.py`.

**Cost.** None.
