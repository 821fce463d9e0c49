# The store passed its cap when a resumed copy could not link to a shared file

**Found by** the seeded simulation of carried checks.

**How it showed.** An unfinished copy had a sound file of its own, and another copy's file with the same digest had rotted unnoticed. When the first was resumed, the store passed its cap by that file's size.

**Cause.** The account took the file to be replaced by a link, and gave its room away. The disk rightly kept it, but said so only by failing the later link, which stops nobody else's work.

**Fix.** The removal itself fails. As after any failed removal, the work behind it is skipped and the disk is surveyed again. All resumed copies then keep their own files, so one survey is enough for any number of them.

**Test.** `test_the_room_of_a_leftovers_file_goes_to_nobody_if_its_twin_is_rotten`.
