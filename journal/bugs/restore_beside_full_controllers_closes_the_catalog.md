# A restore closed an open catalog when the other controllers had no room

**Found by** a model that tested the operator's tools.

**How it showed.** Two controllers of three had 60 MB free, and all voted. A restore at the third stopped every member and founded a generation that nobody could copy. Reads and writes got 503 until space was freed, and the command printed nothing. Beside one full controller, `accept-loss` likewise gave up the absent one's writes and opened nothing.

**Cause.** A restore asked only its own disk, and `accept-loss` asked none. A generation opens only once enough controllers have copied it.

**Fix.** Each replica measures its disk once a second and puts the room in its news. Both commands refuse, before they give any order, unless as many of those present have room as must vote. A read-only disk has none.

**Still open.** A controller of 0.5.0 does not report its room. It counts as having enough, since otherwise no restore would work during an upgrade.

**Test.** `tests/contract/catalog/test_room.py`, where the open case is an expected failure.

**Cost.** The news has one more field, which older controllers ignore. The check is an estimate from the size of the backup or of the largest copy. It refuses some commands that would just have fitted, such as an `accept-loss` whose founder is the full controller. A disk that fills after the check, or a database that is much larger than its backup, can still keep the catalog closed until space is freed.

**Scripts.** `restore_beside_full_controllers_closes_the_catalog`, `accept_loss_beside_a_full_controller_opens_nothing`
