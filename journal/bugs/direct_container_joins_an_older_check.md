# A container joined a check that had already passed the rot

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** One Pod's check was half done when the first block rotted. Another Pod's container then crashed, and its successor started when that check ended.

**Cause.** A check answered all who were waiting at its end, whenever they had asked.

**Fix.** A container is let through only once every file has been read from the disk since its own request. The same condition now stands before every launch and hook that is not shielded.

**Test.** `test_another_pods_read_does_not_count_for_what_it_had_passed_before_the_request` in `tests/unit/policy/agent/test_container_checks.py`.

**Cost.** The later container waits for a further read.
