# A long `verify` was sent to another controller each minute

- **Found by:** an independent test of a site of 2,000 real agents, by a model.
- **How it showed:** after 60 s one `verify` ran on two healthy controllers, and nearly all machines read their disks again.
- **Cause:** the client counted the time to its next copy of a call from the request, and ignored the beats by which the controller shows that it is still at work.
- **Fix:** every beat puts off the next copy. A controller that sends nothing for a minute is still passed over. This holds for every call that gets beats, such as `purge` and `retain`.
- **Test:** the two tests of a long `verify` in `tests/contract/client/test_open_long_calls.py`.
