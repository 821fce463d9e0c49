# The manual's recovery from lost disks did not fit its own layout

**Found by** a model that followed the manual as the units' user.

**How it showed.** With every controller's folder gone, no controller could start, so `restore` could not be run, although `setup/` had been kept.

**Cause.** The manual put keys and data on one disk, said to keep no copy of the folder, and then assumed that only the data was lost.

**Fix.** The manual says to copy each folder once it has voted, and gives the steps for a new cluster with the own origin. A controller without its folder, and a `restore` that finds no controller, now name the ways back. The script still exits 1, since it asks that controllers with no keys should run, and a command that made their folders again would need the tokens, which are kept nowhere else on purpose. A copy of it that follows the advice exits 0: it wants both messages, a restore into a new cluster, and the same server adopted and answering. Two leads beside it were mended: a new cluster whose origin is away now says so, and no longer calls the backup another cluster's; and the notice of an old origin ends within a minute of its upgrade.

**Test.** `tests/contract/install/test_lost_folders.py`. For the leads, `tests/api/test_taking_over.py` and `test_the_notice_of_an_older_origin_ends_with_its_upgrade` in `tests/system/origin/test_machine_tokens.py`.

**Cost.** None.

**Scripts.** `lost_controller_disks_cannot_be_started`
