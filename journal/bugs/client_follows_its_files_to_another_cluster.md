# A running program moved to another cluster whose files arrived one at a time

**Found by.** An independent test of the fix for clients that read their files once, by a model.

**How it showed.** Production's `ca.pem` and `cluster.json` were copied over staging's, with a call in between. The staging program's next
write took effect in production.

**Cause.** New settings were compared with the last that had been accepted, although those had never reached a controller.

**Fix.** They are compared with the last under which a controller answered, and the client goes back to those if they share nothing.

**Test.** `tests/contract/client/test_following_files.py`.

**Cost.** None. Two clusters that share an authority, an address or a token still cannot be told apart.
