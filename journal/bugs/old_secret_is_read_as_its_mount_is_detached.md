# A server read the old secret as its mount was taken away

**Found by** a model that tried to break the agent's fixes. Script: `old_secret_is_read_as_its_mount_is_detached`.

**How it showed.** A hidden file was a mount, and its source was replaced. A root server that polled read the old secret once.

**Cause.** Its opening waited for the keeper, whose other thread took that mount away meanwhile. The file's path then read as `/`, which was not hidden.

**Fix.** A file with that path is refused.

**Test.** The second case of `test_the_old_secret_stays_out_of_reach_when_its_cover_goes` in `tests/agent/test_replaced_secrets.py`.

**Cost.** None.
