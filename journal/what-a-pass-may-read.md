# What a team's pass may read

**Problem.** A pass could list and read everything under `files/`, `data/` and `versions/`. A publisher needs some of that: it looks for copies of its own files, reads them before it relies on them, and reads the base of a delta. Clients of 0.7.0 do all three, and must keep working.

| Option | Outcome |
|---|---|
| Refuse all reads | No deltas and no reuse, and clients of 0.7.0 fail |
| An index at the origin from each hash to its teams | It must be rebuilt from every claim. A team could still save a version that names a hash from a listing, and then read that |
| Make each save prove that the team had each file | A link in place cannot prove it |
| Keep the hashes secret | Chosen. The other options need it anyway, and with it they add nothing |

A team's pass can list only under a hash that it names, and read a copy's data only after that. It gets a claim only if its team may use the version, and only its own hints. All else is reported as absent, so an old client uploads its own copy instead of failing. The pass's format is unchanged, since an origin of 0.7.0 must parse it. The controller leaves the holder's team and a mark for each team at the origin instead.

**Cost.** A publisher with a pass sends one listing for each file, where over 48 were looked up together. A client of 0.7.0 uploads such small files again. If the origin restarts during a publish, the delta may be left out. None of this was measured.

**Later, the hash stopped being enough,** since model cards and signatures publish checksums. The index of holds had come meanwhile, so the second option needed no rebuild. A pass now sees a copy only if its team uploaded that, or if the index leads to a claim that the team may use and that has the same SHA-256 and digest. The digest matters because a link can state any SHA-256, but must come with the chunk list. A controller checks a team's save by looking for the files with a pass of that team, so the rule is in one place. That costs a team's save about twice the requests, each upload one more marker, and two teams a copy each of a common file. None of this was timed.

**What remains.** Whoever has a file's whole chunk list can still get the file, through a link. At a bucket, the publisher holds the bucket's credentials, and nothing of ours stands between them. There a hint is sealed with its publisher's token, since a false one gave a remote file other bytes with no read. A publisher with those credentials can still forge the record of a copy.
