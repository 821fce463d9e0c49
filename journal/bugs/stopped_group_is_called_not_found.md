# A group that was stopped during its adoption said that its server was not found

**Found by** the independent record of clients' calls, by a model, once.

**How it showed.** A drain stopped a group just after a restore, before one member's machine had been heard. The group ended `lost` because that server "was not found", although it ran and was then stopped.

**Cause.** A stop ends each member that has no record yet, so that its server is not adopted later. It used the text for a machine that has reported without the server.

**Fix.** Only the wording changed: the message says that the server had not been heard of, and the reference of `ended_before_restore` names this case. `lost` is right, since the server may still run.

**Test.** None, since no behaviour changed.
