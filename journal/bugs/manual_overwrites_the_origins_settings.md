# The manual's move to a new cluster overwrote the origin's settings

**Found by** a model that tested the operator's tools, as a lead. Another showed it on a real cluster.

**How it showed.** The origin's `dir` had been changed. After the manual's `cp -r setup/origin/. FOLDER` it served a new, empty folder, and the backup was refused as another cluster's. No object was deleted.

**Cause.** The command copied `config.toml` too.

**Fix.** It copies only the keys and tokens.

**Tried and dropped.** Nothing.

**Test.** `test_the_manuals_command_gives_the_origin_a_new_clusters_keys_and_keeps_its_settings` in `tests/contract/install/test_init.py`.

**Cost.** If the origin's address changes, `listen` is edited by hand.

**Scripts.** None.
