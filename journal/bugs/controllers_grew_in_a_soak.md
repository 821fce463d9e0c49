# Controllers grew by over 1 MB a minute in a soak

- **Found by:** an independent test of limits, by a model, in a soak of 15 minutes.
- **How it showed:** each controller grew by 1.1 to 1.8 MB a minute, with 70 starts, 40 changes of a count and 13 publishes a minute.
- **Cause:** the same load under `tracemalloc` showed no leak. A follower kept 0.7 MB a minute in the log of events, where each event is a decoded record of its own. About 0.3 MB a minute was
  cyclic garbage, which waits for the collector's threshold of 50,000 objects and was freed in the sixth minute. The indexes of ended starts, which expire, took most of the remaining 0.2.
  But the log was bounded only by its 100,000 events. With a listener's encodings they took 230 MB, and with a hundred params each 1.6 GB.
- **Fix:** all but the newest 10,000 events are kept as MessagePack and without their encoding, so the same plain events take 54 MB. Packing added no time that could be measured.
  A bound in bytes would have broken the promise that a stream can resume from 100,000 events.
- **Test:** `test_older_events_take_little_more_than_their_records_do_in_the_catalog` in `tests/unit/controller/api/test_eventlog.py`.
