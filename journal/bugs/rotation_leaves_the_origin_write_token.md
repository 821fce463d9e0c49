# The documented rotation left out the origin's write token

**Found by** a model that tested the guards and credentials.

**How it showed.** After every documented step, `origin-write.token` from an old controller's folder still read and deleted weights.

**Cause.** The manual did not name the file, and its value was an unexplained entry in the origin's `tokens.toml`.

**Fix.** The manual has the steps, and lists every secret of a controller's folder. `init` explains the entry in a comment. The controllers already read the file again when it changes.

**Test.** `test_the_manual_rotates_every_token_file_of_a_controller` in `tests/contract/install/test_withdrawn_tokens.py` fails without the steps, and `test_rotating_the_origins_write_token` in `tests/system/install/test_operating.py` follows them.

**Cost.** None.

**Scripts.** `rotation_leaves_the_origin_write_token`
