# Reads of the origin piled up in a busy agent

**Found by** the test of forty versions at once, whose peak was anywhere from 470 to 669 MiB against its limit of 653.

**How it showed.** On a link of 400 MB/s, up to 340 MiB of ranges had been asked for at once. With the client's own buffers they made a heap of up to 455 MiB.

**Cause.** We first blamed the client's threads that wait for the interpreter, but their number only follows the reads. Each stripe sized its window alone: by at least five chunks,
and by six of the usual answers' time, which grows when answers wait for this very process. The only bound on the sum was 1,200 MiB, whatever the link.

**Fix.** All reads together hold what the link brings in a quarter of a second, or in twelve of the quickest answers or two of the quickest ranges, and at least 64 MiB.
The one piece that every stripe is owed now counts too. The peak was 380 to 519 MiB in twenty runs, with up to twelve side by side on four cores. A link of unknown rate keeps the 1,200 MiB.

Our first fix went by the measured arrivals and six answers. It held less, but 2 GB from a far origin at 25 Gbit/s took 1.6 and 1.8 s instead of 1.2 and 1.5.
At 5 Gbit/s that start now takes 1.07 and 1.12 floors with a peak of about 345 MB, where it took 1.07 twice with about 480.

**Test.** `test_the_room_for_reads_is_what_the_link_needs_however_late_the_usual_answer` in `tests/contract/transfer/test_bounds.py`.
