# A short life after long ones, or a change of leader, cut a trial short

**Found by** a model that read the fix of `trial_is_cut_to_the_shortest_life.md`.

**How it showed.** The only machine ended two servers after 12 s and the third after 3 s. The good release lasted its trial of 8 s, so the halt was final, and then it was ended too.

**Cause.** A machine's latest life set the length. Each machine's time was also kept only in the leader's memory, so the next leader gave every machine the quickest one's.

**Fix.** The longest life sets it, and the times are in the deployment's record. A life from the first round of failures is an exception, since a release may run for minutes before traffic ends it.
Such a life counts only if the halt shows meanwhile, and if the later server ran for 3 s but its trial would not outlast the earlier one.

**Tried and dropped.** Always counting the first round. The verdict on a bad release came later than an existing test allows, and on a lone machine the halt would show up to ten minutes late.

**Still open.** A machine that ends a server after a long life and its replacement at once looks just like a release that dies under traffic. So does a lone machine that ends two replacements early. The short trial then applies.

**Test.** `test_a_short_life_does_not_cut_the_trial_of_a_machine_whose_servers_lasted_longer` in `tests/policy/scheduler/test_taking_the_blame.py`. Its last case is an expected failure.

**Cost.** A bad release whose servers last unevenly gets its verdict later. The good release serves meanwhile. A deployment's record has one more optional field.

**Scripts.** `short_life_cuts_a_trial`.
