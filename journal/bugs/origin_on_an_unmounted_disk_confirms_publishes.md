# The own origin served an empty folder in place of its disk

**Found by** a model that tested the connectors. Script: `origin_on_an_unmounted_disk_confirms_publishes`.

**How it showed.** Started before its disk was mounted, it made a new store. Sound versions failed with `origin_changed`, and what was published meanwhile vanished under the mount.

**Cause.** Nothing told a first start from a later one.

**Fix.** The origin notes its folder beside its settings, and refuses to start if that folder later has no `objects/`. The message says how to go on with an empty one.

**Test.** `test_the_origin_does_not_start_without_the_disk_that_it_has_served_from` in `tests/contract/origin/test_disk_faults.py`.

**Cost.** A disk that is lost for good takes one `mkdir`. The guard begins with the first start of this release, and needs a settings folder that the origin can write to.
