# An old disk carried out a refused retirement or purge

**Found by** a reading of the code, by a model.

**How it showed.** The asker's disks were put back to a time when the request stood. The site that had refused no longer needed the version, and consented.

**Cause.** Only the asker's catalog had the refusal, unless its release had reached a site. A purge's refusal was recorded nowhere else at all.

**Fix.** A site commits its own refusal, to a purge too, and never consents to that number. The asker keeps the refusal among its lasting facts, and reads those at the origin before it decides after a restart. A new proposal is numbered after the last that is known to have ended.

**Test.** The stories `an_old_disk_...` in `tests/support/simulation/request_stories.py`.
