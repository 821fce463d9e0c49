# After a restore from before a guest's join, a retry ran replicas twice

**Found by** an independent test of an operator's tools, by a model. Script: `restore_doubles_a_guests_replicas`.

**How it showed.** The restored site knew neither of two starts in the guest, and a retry under their key left four servers.

**Cause.** The secret that seals a guest's shares was only in the catalog, so the restored site took true shares for forged ones.

**Fix.** The secret is a lasting fact. Shares are dropped only once the origin's lists have been read and none has their secret.

**Test.** `a_site_that_is_restored_from_before_a_guests_join_recalls_its_keys` in `tests/simulation/test_asking_stories.py`.

**Cost.** If the controllers' own lists are lost too, requests that could go to that guest get 503 until the origin answers.
