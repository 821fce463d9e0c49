# A refusal of the nodes' rights was reported as a lost file

**Found by** a model that put release 0.8.0 behind the faults of real buckets and networks.

**How it showed.** While the nodes could not use the KMS key of a bucket with a version in place, `verify` failed with `origin_changed`, marked the file, and advised a purge.

**Cause.** Every `AccessDenied` for an object in place [counted as a loss](archived_file_counts_as_present.md), since S3 answers so for a missing object to those who may not list the bucket.

**Fix.** A denial is a loss only with evidence. Either it names `s3:ListBucket`, or it names no right, the listing is denied too, and the bucket serves another object that is in place. Any other denial leaves the file unknown, with the bucket's message.

**Test.** `test_a_lack_of_rights_to_an_object_in_place_is_no_loss` in `tests/contract/origin/test_known_damage.py`.

**Cost.** If a bucket that may not be listed names no right and loses every object in place, the version is not flagged, so it is not copied to three machines. Its last copy still stays, since an unknown file passes no check. A single object whose own access list shuts the nodes out of such a bucket still counts as lost, since nothing tells the two apart.

**Scripts.** `denied_key_is_called_a_loss`.
