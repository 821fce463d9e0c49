# A purged version's manifest stayed in the controller's memory

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** a controller grew by 4.6 to 5.0 MB for each version of 10,000 files that was saved and purged, against a promised 2.5 kB. The sweep and the scrub filled the same memory in a site that purged nothing, up to 4.7 GB.
- **Cause:** the last 512 manifests that had been read stayed in a cache, packed and unpacked, whatever their size and whether or not their record still existed.
- **Fix:** the unpacked manifest hangs on its record, and goes with it. A list of weak references bounds those of live records to 512 and to 64 MiB, and lets all go when either is reached.
  An order of use would need a lock, since threads read manifests too, and unpacking a busy one again costs 20 µs.
- **Test:** the last two in `tests/unit/records/test_packed_manifests.py`.
