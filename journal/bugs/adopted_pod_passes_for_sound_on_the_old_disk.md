# After a disk swap, a Pod on the old disk was adopted as sound

**Found by.** A model that tested Kubernetes.

**How it showed.** A Pod's copy was damaged, and the store's disk was replaced. Another Pod fetched the version to the new disk. The first Pod then counted as
sound, and read its wrong bytes for good.

**Cause.** The mark of damage went with the pin file, and an adopted Pod was judged by whichever copy the store had then.

**Fix.** With each sweep, each adoption and each container's check, the driver sends the device and inode that every target shows. The agent marks a Pod
as damaged if one of them is not its own copy's folder. That also covers a store that was copied to a new disk with its pin files.

**Tried and dropped.** At first the driver compared the folders itself, before a container's start only. That kept the container back, but evicted nothing.

**Test.** `test_an_adopted_pod_is_evicted_if_its_mount_is_not_the_stores_copy`.

**Cost.** A few `stat` calls for each volume every 5 s. A Pod on a replaced disk is evicted even if its bytes are right, since nothing can verify them.

**Scripts.** `adopted_pod_passes_for_sound_on_the_old_disk`, also with `--wipe`.
