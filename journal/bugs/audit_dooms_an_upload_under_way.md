# The audit took an upload that was under way for a lost copy

**Found by** a full run of CI, in which `test_verify_reads_the_origin_and_only_a_repair_clears_its_finding` found two sound copies of one file.

**How it showed.** In 4 of 162 runs under load, a repair's fresh copy got the mark of a damaged one. The publisher noticed and uploaded it again. By reading, a mark that came a little later would have been left on a saved version's only copy.

**Cause.** A file of a few megabytes had its bytes and its record written at once. An examination that came between the two found a record with no bytes.

**Fix.** The bytes are written first, as they always were for larger files. The test then passed 200 of 200 runs, unchanged.

**Test.** `tests/publish`.

**Cost.** One more round trip to the origin for each such file, which was not timed. A client of 0.5.0 still writes both at once.

**Scripts.** None; the tests show it.
