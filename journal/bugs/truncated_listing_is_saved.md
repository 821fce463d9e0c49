# Only the first page of a source bucket was saved

**Found by.** An independent test of connectors, by a model.

**How it showed.** A server continued its listing with `NextMarker`. The version had 1,000 of 1,200 files, and its name was taken for good.

**Cause.** obstore takes any reply without a continuation token for the last page. A gateway's page ended a listing in the same way, and a 404 on a later page emptied it.

**Fix.** Sources in S3 and Google Cloud Storage are listed by our own requests, which follow either kind of continuation, and refuse a reply that is no listing or does not move on. A test shows that obstore already refuses a gateway's page from Azure. Asking once more for what follows the last key would not have done, since such a server ignores `start-after`.

**Test.** `tests/contract/publish/test_whole_listings.py`.

**Cost.** The first page is asked for twice, once through obstore, whose errors name wrong settings and credentials.
