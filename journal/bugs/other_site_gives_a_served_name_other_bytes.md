# Another site saved other bytes under a name that was being served

**Found by** an independent test of the fixes to names and tokens, by a model. Script: `other_site_gives_a_served_name_other_bytes`.

**How it showed.** The senior of two sites saved a name alone, and then its catalog and the origin were restored. The other site accepted other bytes, and both were served.

**Cause.** Only the saving site asked its controller's note and its machines for a name that the catalogs and the origin had lost.

**Fix.** Before its claim, a saver has every trusted site that it reaches ask its own, and its list of retired names. A site that is away, or takes more than 3.5 s, is passed over. That matters only if every site that recorded the name was restored along with the origin.

**Test.** The story `no_site_gives_other_bytes_to_a_name_that_a_restored_one_remembers` in `tests/support/simulation/fleet_stories.py`.

**Cost.** A save in a fleet takes one more round trip to the farthest trusted site, and up to 3.5 s more while one has stalled but still seems reachable.
