# Concurrent publishes failed among sites with many names

**Found by** a model that measured the target's sizes.

**How it showed.** With 70,000 names and 128 publishes at once, 399 of 400 failed with `import_failed`.

**Cause.** Each look for one key listed 1,000, which filled the own origin's one core.

**Fix.** [A look lists 20 keys, and saves share the register's writes](../publishing-among-many-sites.md).

**Test.** `tests/contract/origin/test_cost_of_a_look.py`, and `test_a_flood_of_saves_in_several_sites_shares_its_writes` in `tests/unit/origin/test_register.py`.

**Cost.** A long listing takes one or two more requests.
