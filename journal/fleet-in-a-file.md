# A fleet in a file, and restarts

## The problem

A model that tried 0.8.0 as a new user found no way to keep a fleet in Git. `PUT` refused what `GET` gave, and required
`replicas`, which would undo an autoscaler. After a runtime was edited, the only advice was to stop replicas one at a time.

## `apply` is a client

The file's fields are read from the API's request types, and a reply and an entry are both reduced to the fields that are
not at their defaults. A write is a `PATCH`, which has `replicas` only if that changes.

A call that applies a whole file in one commit would make every refusal all-or-nothing. It was not built, since the
scheduler cannot take a command back, and rules, teams and attachments each take another path through the sites. So the
client checks what it can read, and a refusal that only the leader can give stops the run before any deployment is deleted.

The first version took a field's default from the request alone. Then `standby` arrived, which is unset in a request and 0
in a reply, and every deployment differed at every `apply`. The reply's default now counts there, and a unit test fails for
the next such field.

tomllib gives no positions. It is fed one statement at a time, and only once there is a mistake. That is one more pass
however many mistakes there are: 0.26 s in all for 14,000 lines.

## A file that is cut short

Cut at the end of a line, TOML is still valid. A required last line would catch every cut, but would refuse every file that
somebody writes from memory. So only a file that begins like an export needs the mark of its end. For the others, `--prune`
covers only the sections that are there, and refuses to take more than three entries and more than half of a kind. A file
without the marks that loses less than that cannot be told from an edit.

## Times

These are single runs with 2,000 deployments and three controllers, on four cores of a loaded host. They show proportions
only. `python -m bench.api.apply` gives the first four rows. The others are variations on it.

| Case | Seconds | Calls |
|---|---|---|
| Create all, and wait for 200 replicas | 4.4 | 2,005 |
| Apply the same file again | 0.22 | 2 |
| Export | 0.14 | 4 |
| Change one | 0.22 | 4 |
| Write all, 1 at a time | 16.5 | 2,004 |
| Write all, 16 at a time (chosen) | 4.1 | 2,003 |
| Write all, 64 at a time | 2.7 | 2,003 |
| Write all while the leader is killed. None was left for a second run | 5.3 | 2,004 |
| Write all and wait for 200 replicas, one deployment after another | 56.3 | 2,203 |
| The same, reading the list again after each wait (chosen) | 4.8 | 2,005 |
| Export, if every deployment has an attachment | 2.1 | 2,004 |

The wait was the worst gap, since each deployment cost one poll's pause even if it had long since settled. 64 writes at a
time would save another 1.4 s, but more writes are under way when one is refused.
Attachments are listed by deployment, which a list for the whole fleet would mend.

## `scale --restart`

| Option | Result |
|---|---|
| A counter in the release, as Kubernetes has it | Not built. `rollback` would go to the same release before the restart, every `PUT` would have to carry the counter, and agents of 0.8.0 would drop it from what they keep for a restore |
| Mark each replica, and treat it as drained | 12 of 200 simulated seeds failed with "a stop made no room". A drained replica is stopped within `max_unavailable` whether or not that frees room for its replacement |
| Mark each replica, and treat it as one of an old release (chosen) | None of 400 seeds failed |

The marks did not last, and have since been replaced: see [restart-editions.md](restart-editions.md).
