# One lost reply failed an upload to Azure

**Found by.** A model that tested the connectors.

**How it showed.** The reply to Put Block List was lost, and the publish failed with 400.

**Cause.** obstore repeats the request, whose blocks are committed by then. Azure's code for that was not among those after which
a file is sent again.

**Fix.** `InvalidBlockList` is such a code now.

**Tried and dropped.** Adding it to the list of S3's codes passed a first test but not the script, since that list applies only to a
request that obstore has not repeated. The test now has the repeat.

**Test.** `tests/publish`.

**Cost.** The first object stays until a purge a week later.

**Scripts.** `azure_upload_fails_on_one_lost_reply`.
