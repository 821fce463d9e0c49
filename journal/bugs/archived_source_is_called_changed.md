# An archived object in a source was said to have changed

**Found by** a model that tested the clients, as a lead. Another showed it on Azure's emulator.

**How it showed.** `publish` refused it with `changed while it was being published; publish again once it is complete`, which never helps.

**Cause.** A bucket reports an archived object as gone, and a source took every such object for a changed one.

**Fix.** The refusal says that the object is in an archive tier and must be restored. That holds for S3 too.

**Tried and dropped.** Nothing.

**Test.** `test_an_archived_object_is_refused_as_such` in `tests/system/publish/test_azure.py`.

**Cost.** None.

**Scripts.** None.
