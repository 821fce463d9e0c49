# A takeover ignores the mirror's records

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** on an origin that was put back, a revoked token worked and a retired version returned.
- **Cause:** a predecessor's lists were read only at the origin. So were a drill's, and those of a controller on an old folder.
- **Fix:** all three merge the lists of every store. A mirror that is silent at the takeover is read before anything starts.
- **Test:** `tests/system/catalog/test_facts_in_mirrors.py`.
