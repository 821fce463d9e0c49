# A secret behind a link that was turned stayed readable

**Found by** a model that tried to break the agent's fixes. Script: `secret_behind_a_turned_link_is_readable`. No release had it.

**How it showed.** A hidden link was turned to a key in another folder. Without root that key was never covered. Under root a server that polled the link read every new key.

**Cause.** The keeper shares the server's mounts, so it saw the frozen link for good. Under root the new target lay on a mount that was not vetted.

**Fix.** The keeper follows the hidden names through a descriptor of the machine's own root. A folder with a hidden link is frozen under root too.

**Test.** `test_a_link_that_is_turned_leads_no_server_to_the_new_secret_which_is_then_covered` in `tests/agent/test_replaced_secrets.py`.

**Cost.** A root agent's servers cannot add entries directly beside a hidden link.
