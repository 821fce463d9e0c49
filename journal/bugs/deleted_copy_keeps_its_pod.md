# A Pod whose copy was deleted stayed ready on an empty folder

**Found by.** A model that tested Kubernetes, on a real kubelet.

**How it showed.** Another program removed a copy's folder under a running Pod and a running agent. After 90 s the Pod was ready with no files, and the catalog listed the copy.

**Cause.** The agent compares each mount with the store's folder at the driver's sweep. A missing folder proved nothing there, and nothing else was asked to look.

**Fix.** The verifier reads a mounted copy whose folder is missing, which withdraws it as having wrong bytes. The folder counts as missing only if `copies/` is there, on the mount's own device. A replaced disk is left to the survey, since its Pods' bytes may be sound.

**Tried and dropped.** Nothing.

**Test.** `test_a_copy_whose_folder_went_is_withdrawn_unless_it_is_back` and `test_a_copy_is_not_missing_just_because_another_disk_hides_it`.

**Cost.** One more `stat` for each mount and version at each sweep.

**Scripts.** `deleted_copy_keeps_its_pod`.
