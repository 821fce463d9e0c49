# With many deployments, one publish stopped all writes

**Found by.** An independent test of large catalogs, by a model.

**How it showed.** With 25,000 deployments, no write succeeded after one publish, and the lead moved 48 times in 89 s.

**Cause.** A new version made every deployment due, as does a new term, and one step gave all of them their pass.

**Fix.** A version concerns only the deployments that name it, and a step's passes are bounded. See [bounded-steps](../bounded-steps.md).

**Test.** `tests/unit/policy/scheduler/test_bounded_steps.py`.

**Cost.** With over 500 deployments waiting for room, those beyond the 500th no longer get freed GPUs strictly in order.
