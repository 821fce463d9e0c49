# An early server's weights were emptied

**Found by** an independent test of stored bytes, by a model.

**How it showed.** A server with mounts of its own first read the published bytes, and after the write-back read none.

It is the same bug as [files_are_emptied_under_a_wrapped_server](files_are_emptied_under_a_wrapped_server.md), which has the cause, the fix, the test and the cost.
