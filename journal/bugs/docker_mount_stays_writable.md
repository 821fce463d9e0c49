# A container's mount of a copy stayed writable

**Found by** a model that tested the agent. Script: `docker_mount_stays_writable`.

**How it showed.** `docker run -vPATH` and `-iv PATH` got no `:ro`.

**Cause.** Only three exact flags were known.

**Fix.** Attached values, clusters of short flags, keys in any case and a later `ro=false` are read as the client reads them. `docker container run` and the client's own options before `run` are recognised too.

**Test.** `test_a_container_gets_its_copies_read_only_however_the_option_is_spelt` in `tests/unit/agent/test_commands.py`. No real container was run.

**Cost.** Such a runtime's digest changes, so its deployments no longer count their replicas as up to date.
