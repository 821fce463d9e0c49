# A holder whose disk read under 100 MB/s could never vouch

**Found by.** A model that tested agents.

**How it showed.** The origin was down, and the other holder read 15 MB/s. `drain --wait` had not returned after 120 s, although that holder had answered six times that its copy was sound. A start that needed the room stayed queued.

**Cause.** The controller gave a holder 10 s and the time to read at 100 MB/s, even while it saw the read advance. The next question needed a new read.

**Fix.** A holder that has yet to answer gets 10 s more whenever it gets further. An evicting machine reads the origin meanwhile.
A drain asks the origin only afterwards, so it waits that long only for a version that the origin has lost or failed to confirm.

**Tried and dropped.** On paper, waiting like that in every drain. One crawling disk would hold it up for hours beside a sound origin.

**Test.** `tests/contract/origin/test_slow_holders.py`.

**Cost.** A drain wastes the first read, and is refused once before it waits. Any read on the holder counts as progress, so a hung one beside others is awaited for up to four hours.

**Scripts.** `slow_holder_never_vouches`, also with `--evict`.
