# A site evicted the only sound copy on the word of three unread custodians

**Found by** an independent test of the core, by a model.

**How it showed.** The origin's file and all three copies in a senior site had rotted. The junior site gave up its sound copy for a start, and no node had the bytes.

**Cause.** Three custodians in other sites counted with no read, as they do inside a site.

**Fix.** A site's last copy goes on another site's word only once a custodian there has read its copy.

**Test.** `tests/unit/controller/test_senior_sites.py`.

**Cost.** Such an eviction waits for one read of a disk. To be ready ahead of need, the site now reads the origin, in a turn that all sites share.
