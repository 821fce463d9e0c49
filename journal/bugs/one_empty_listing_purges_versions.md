# A gateway's page made a restore drop or purge saved versions

**Found by.** Models that followed leads and compared the product with others' specifications.

**How it showed.** A version saved after the backup came back purged for good, or not at all. A start failed with `origin_changed`
though the origin had every file.

**Cause.** The same false empty listing as in `purge_believes_an_empty_listing.md`. Also, a purge was inferred from a missing
hold, and a record that came as a page or a 404 was passed over.

**Fix.** Recovery and the look for a file's copies use the listings of `origin/listing.py`. Controllers keep an object,
`v1/witness`, that sorts last, so even the last folder has a later key. With no later key, an end is believed only if the origin
answers 404 for the witness, so an emptied bucket still counts as damage. A purge now leaves `versions/HASH.purged`. With neither
that nor a hold, a version counts as purged only if a file of it is gone, or if the controllers' own list says so.

**Test.** `tests/contract/origin/test_false_listings.py`: the tests of recoveries, of lost holds and of readers.

**Cost.** One more listing when a file is missing, and two new kinds of empty object, which 0.5.0 passes over. Publishers skip the
proof, since a false absence only costs them an upload.

**Scripts.** `one_empty_listing_purges_versions`, `web_page_counts_as_empty_bucket`.
