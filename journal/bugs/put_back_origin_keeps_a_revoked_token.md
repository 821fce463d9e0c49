# An origin that was put back accepted a revoked token for a day

**Found by** a model that read how controllers notice that the origin has lost revocations.

**How it showed.** With over 20 revocations, an origin whose folder was put back from a backup could lack the newest until the daily comparison.
Release 0.8.0 wrote it again within a minute.

**Cause.** After a comparison, a controller looked only for the machine's revocation with the latest time. A publisher's may be newer, and a restore gives
old ones a new time.

**Fix.** A comparison ends by writing a mark that is named for the whole list. Controllers look for that, and for up to 20 of the revocations that they wrote last.

**Test.** `test_an_origin_that_is_put_back_soon_regains_its_newest_revocation`.

**Cost.** One empty object for each comparison that finds a changed list, so about one a day for each controller.
