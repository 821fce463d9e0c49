# Two `warm` requests that could not be met evicted each other without end

**Found by** a model that tested the core under load.

**How it showed.** A machine with room for one of two versions fetched them in turn, 138 times in 30 s. A `warm` and a roll did the same.

**Cause.** A request's fetch could evict any other request's copy, which made that one short again.

**Fix.** A request spares the copies that rolls have asked for, and those of later requests that are not met. It tries other machines where that leaves no room. Kept copies and rescues still go first, and are protected once they are there.

**Test.** `tests/unit/policy/planner/test_kept_copies.py`.

**Cost.** An earlier request can stay short until a later one is met or lapses.

**Scripts.** `two_warms_evict_each_other`
