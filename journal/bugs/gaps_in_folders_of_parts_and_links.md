# Parts in rsync's own folder, and deletions through a link, were overlooked

**Found by.** A model that tested the fixes to publishing, as leads.

**How it showed.** A folder whose weights were only in `.rsync-partial/` was saved without them. An image's file that a later layer
had deleted through a linked folder was saved all the same.

**Cause.** Only ModelScope's folder of parts was known, and only at the top. A whiteout under a link was ignored, although a file
under a link is refused as unclear.

**Fix.** Folders of parts are recognised at any depth, with rsync's two among them. A whiteout under a link follows the rule for files.

**Fixed later.** The same leads named [cut pieces and missing metadata](pieces_are_not_added_up.md).

**Tried and dropped.** Looking among the listed files, which do not include what a hidden folder holds.

**Test.** `tests/publish`. The fixes were not tried with the real rsync or a real registry.

**Cost.** None measured.

**Scripts.** None.
