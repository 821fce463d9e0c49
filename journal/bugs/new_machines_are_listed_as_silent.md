# New machines were listed as silent

- **Found by:** an independent test of a site of 2,000 real agents, by a model.
- **How it showed:** 1,391 of 2,000 machines were listed and counted as `silent` for a moment while they joined, and up to 434 at once.
- **Cause:** a machine is registered before its agent says what its disk holds. It is not `ready` until then, and `silent` was the only other state to give it.
- **Fix:** lists, the status, the metrics and the console leave a new machine out until its first inventory is committed, unless it really falls silent. A new state would break older clients, and `ready` would mislead whoever waits for it. A call that names the machine still gets `silent` meanwhile, as it does after a restart of its agent.
- **Test:** the scene `a_new_machine_is_listed_once_it_has_reported_or_fallen_silent`.
