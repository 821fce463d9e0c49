# Hiding a folder broke renames beside it

**Found by** a model that tried to break the agent's fixes. Script: `hiding_breaks_renames_beside_it`. No release had it.

**How it showed.** With `hide = ["~/.aws"]`, a server's rename of a temporary file into `~/.cache` failed with EXDEV.

**Cause.** The [second fix for replaced secrets](hidden_file_shows_once_replaced.md) made a mount of the folder around every hidden name, and Linux renames only within one mount.

**Fix.** That takes a hidden file which the server could read. Around a hidden folder or an absent name, only a small unwritable folder with no other subfolder is frozen.

**Test.** The two tests with `renames` in their names in `tests/agent/test_replaced_secrets.py`.

**Cost.** A hidden folder that is replaced elsewhere shows until it is covered, as it did before that fix. Renames still fail beside a hidden file, which the manual now says.
