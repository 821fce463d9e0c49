# An adapter that crashed a server in its hook went to the next with no pause

**Found by** a model that used the product as its manual describes.

**How it showed.** `attach --replicas 1` ended both servers of a deployment within a second.

**Cause.** The first pause came to 0 s, and no try waited for the ended server's replacement.

**Fix.** The pauses are 5, 15, 75 and then 300 s. However long servers take to start, a suspect is not tried on the last replica that serves.

**Test.** `test_the_first_end_in_a_hook_is_followed_by_a_pause` in `tests/unit/policy/scheduler/test_bad_adapters.py`.

**Cost.** The second try comes at least 5 s later.

**Scripts.** `fatal_adapter_ends_two_servers_at_once`
