# Every site downloaded every site's list

**Found by** [a hundred sites on separate machines](../at-scale-on-real-machines.md), where publishing failed, and then by logging each request inside the origin on one host.

**How it showed.** The origin's link was full while the fleet was idle, and the origin never caught up. Release 0.8.0 did not have this, so it came with [the marks of imports](../absent-sites.md).

**Cause.** A site that begins a round in a new store must hear every other site's rulings, so it downloaded all their lists of lasting facts. So did each import before a site's first round.
Each list names all sites, and lies there twice for each controller, so a fleet downloaded the cube of its size: 1.3 GB for 100 sites of one controller.
All sites begin rounds together when a mirror is added or an upgrade ends. A round that failed began again from nothing, and each list was rewritten as it was read.
Beside that, a site that wanted only its own list, or an absent site's, listed all sites' folders.

**Fix.** A site asks those that it reaches for the rulings that it lacks, and downloads only the others' lists. A site answers only once it has read its own lists in its present generation, and its catalog has
their rulings. Otherwise, and if it runs 0.8.0, its list is read as before. [The origin among many sites](../origin-among-many-sites.md) has the figures and the other options.

**Tests.** The stories `sites_that_begin_rounds_together_download_only_an_absent_sites_list` and `a_ruling_that_only_a_present_sites_list_still_has_is_heard`, and the last three tests of `tests/contract/origin/test_cost_of_a_look.py`.
