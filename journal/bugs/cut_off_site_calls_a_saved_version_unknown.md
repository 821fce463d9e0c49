# A site that was cut off told a Pod to publish a saved version

**Found by** an independent test of Pods, by a model.

**How it showed.** The gated Pod's condition said `UnknownVersion` throughout the cut.

**Cause.** A batch of Pods swallowed the failure of an import, and the leader then found no such version.

**Fix.** The API answers such a Pod with the import's reason, and passes only the others to the leader.

**Test.** `test_a_version_of_which_no_site_can_tell_is_not_called_unknown` in `tests/unit/controller/api/test_steering.py`.

**Cost.** A name that really is unknown is looked up twice for each try.
