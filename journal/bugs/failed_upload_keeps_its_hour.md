# An upload that had filled a disk could keep it full for an hour

**Found by** `test_an_upload_that_was_given_up_on_a_full_disk_does_not_keep_it_full`, in 1 of 12 runs under load.

**How it showed.** The draft was still there a minute after its publisher had given up.

**Cause.** A failed write shortened the upload's life to 30 s, but the beginning of any later part or retry gave it the hour back. The publisher then hung up before that one failed too.

**Fix.** The life stays short until the bytes that failed have been written. Each block renews it, so a slow retry is not cut off.

**Test.** `test_no_later_part_gives_such_an_upload_its_hour_back_until_the_failed_one_is_written`.

**Cost.** None.
