# A chunk size that a publisher made up overran the buffer of a direct write

**Found by** an independent reading of the read-back, by a model.

**How it showed.** A direct write of a file with chunks of 8 MiB ended the process with a segmentation fault.

**Cause.** Each thread has 2 MiB for a chunk, which is the most that any release has used. But a file's chunk size comes from its key in the bucket, and only Weightline's own origin vets that.

**Fix.** Files with other chunk sizes than Weightline's are written through the page cache, and read before the pin.

**Test.** `test_chunks_of_a_size_that_a_publisher_made_up_are_not_written_directly` in `tests/contract/transfer/test_reading_back.py`.

**Cost.** None.
