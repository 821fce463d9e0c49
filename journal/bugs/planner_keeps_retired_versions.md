# The planner kept retired versions that had found no machine

**Found by** the census of a compressed year.

**How it showed.** The background warmer's list of versions to try again only grew.

**Cause.** A version left the list when it was offered a machine, and one with no demand is offered none. Such versions also stayed at the head, where they took the others' turns.

**Fix.** A version that is worth nothing leaves the list when its turn comes.

**Test.** `test_releases_that_found_no_machine_are_forgotten_once_they_are_retired`.

**Cost.** None.
