# The simulation's referee let an agent stop any server on wrong bytes

**Found by.** A model that reviewed the changed tests.

**How it showed.** By reading. No run showed it.

**Cause.** The rule was widened for replicas and unready servers, which an agent now stops on damage, and took in all others too.

**Fix.** A running server of no deployment may again be stopped only on record.

**Tried and dropped.** Nothing else was tried.

**Test.** The rule is in `tests/support/simulation/referee.py`. It was not run against an agent that breaks it.

**Cost.** None.

**Scripts.** `referee_lets_any_damaged_server_be_stopped`.
