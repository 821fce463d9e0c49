# An adapter that did its harm late kept a whole deployment down

**Found by** a model that tested the known issues.

**How it showed.** An adapter with `--replicas 1` crashed its server at its first request, over 30 s after `attach`. It moved from replica to replica, and ended 18 servers in 40 s.

**Cause.** Trust was final, and nothing kept an attachment from the last replica that served.

**Fix.** A crash puts trusted attachments under watch, and a second makes them suspects. One serving replica is kept free of suspects, and an attachment for some replicas does not move from a crashed or hung server to the last one without it. A crash for which an adapter is convicted no longer pauses the deployment's replacements. See [the decision](../sparing-a-replica.md).

**Test.** `tests/unit/policy/scheduler/test_bad_adapters.py`.

**Cost.** In a deployment of two, a sound adapter with `--replicas 1` whose server crashes or hangs is unserved until a second replica serves again.

**Scripts.** `bad_adapter_ends_every_replica`
