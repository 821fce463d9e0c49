# A restart stopped sound servers through a crash loop

**Found by** an independent test of replicas, by a model.

**How it showed.** New servers crashed after 12 s, and the restart went on stopping old ones while it showed `crash_loop`.

**Cause.** With no release to halt to, any replica that was 3 s old took an old one's place.

**Fix.** After two crashes a replica must outlive them first, in every roll and drain. See [the design](../restart-editions.md).

**Test.** `tests/unit/policy/scheduler/test_restarts.py`.
