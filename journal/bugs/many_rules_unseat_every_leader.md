# Many rules of `retain` kept the lead moving

**Found by** an independent test of the catalog, by a model. Script: `many_rules_unseat_every_leader`.

**How it showed.** With 47,691 rules, the lead of an idle cluster moved 17 times in a minute.

**Cause.** Every 2 s the leader made a task for each rule in one turn of its loop, and nothing limited the rules.

**Fix.** The leader looks only at rules that have tags to spare, 100 at a time. A fleet may set rules for 5,000 names, and a team for 1,000.

**Test.** `test_no_team_takes_all_the_room_for_rules` in `tests/unit/policy/test_retention.py`.

**Cost.** A withdrawn rule still counts, since every site keeps it.
