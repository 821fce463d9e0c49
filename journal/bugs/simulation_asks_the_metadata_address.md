# The simulation of promotions asked the cloud's metadata address

**Found by** a model that traced why a seed did not repeat.

**How it showed.** Two runs of one seed parted at a purge, with an error about credentials for `s3://mirror`.

**Cause.** Once that was the origin, a purge listed its unfinished uploads with a real client, which had no keys. A set of names in the audit was a second cause of differences.

**Fix.** The simulation stands in for that listing, and any use of a real client fails the run. The audit sorts its names.

**Test.** `test_a_seed_of_sites_repeats_exactly[--promotions]`.

**Cost.** None.
