# `bench` could not publish its own files

**Found by** an independent test of slow starts, by a model.

**How it showed.** A workload with many files named `generation_config.json` ended with `bad_source` before its first event.

**Cause.** About one random file in 128 begins as JSON does, and `publish` then takes it for a broken one.

**Fix.** The benchmarks accept every finding about the bytes that they have made.

**Test.** `test_files_of_any_name_are_played_although_their_bytes_are_random` in `tests/system/lab/test_playing.py`.
