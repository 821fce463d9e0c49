# The judge of rules missed a removed site's note

**Found by** seed 3 of `--retention`, after an unrelated change had shifted its schedule: "a rule leaves old releases".

**Cause.** A site had read a claim for one that was cut off, which leaves the reader's own note at the origin. It was removed later, without ever having imported the version. The purge spared the files for it, rightly,
since a removed site can still import each name that it has heard of. The judge excused only versions in a removed site's catalog.

**Fix.** The judge also excuses a version of which the removed site has both heard and left a note. The product is unchanged.
