# A param mounted another team's copy in a container

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** With `-v {model_dir}/{file}`, a start gave `../OTHER/weights.txt` and read it.

**Cause.** Mounts were judged before the params were filled in, and a daemon finds paths on the machine.

**Fix.** The filled command is judged. A param may only choose a name below the runtime's folder, and adds no `..` for any runtime with a daemon.

**Test.** `test_a_param_cannot_choose_what_else_is_mounted` in `tests/contract/agent/test_containers.py`.
