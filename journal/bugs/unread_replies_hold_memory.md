# Callers that did not read a long list filled a controller's memory

**Found by** a model that tested the guards.

**How it showed.** Readers that left 384 MiB of lists unread grew the controller by 748 MiB.

**Cause.** A reply was handed whole to the connection, which copied it, and nothing counted it after the handler had returned.

**Fix.** A reply of over 256 KiB is sent piece by piece, and all such share a budget of 128 MiB (`controller/api/replies.py`). Beyond it, callers that have read nothing for 2 s are hung up on, and a read that still finds no room gets 429.

**Test.** `tests/system/api/test_unread_replies.py`. It replaces an expected failure whose readers would fit in that budget.

**Cost.** A large read can get 429 while others are slow to take theirs.

**Scripts.** None; the tests show it.

**Later.** A second reading found that the test which replaced the expected failure allowed 192 MiB, where that had allowed five replies. Equal replies now share their memory, and the first test is back beside it: 30 stalled readers hold 1 to 2 replies' worth, against 28.
