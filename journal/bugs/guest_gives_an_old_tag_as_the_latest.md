# A guest gave an old tag as a name's newest

**Found by** an independent test of sites, by a model.

**How it showed.** With `latest=true`, a guest gave `m:v1` although it listed `m:v2`, and said that another name had no tag.

**Cause.** The call went by the names that the site had heard of, and a guest is told none. A trusted site that was cut off, or had yet to catch up, answered from old knowledge in the same way.

**Fix.** A guest asks a trusted site for the newest tag that admits it. A trusted site first compares its names with a majority, of which one has voted on every save, and answers 503 if it cannot. Such a site could not publish either.

**Cost.** `publish --base latest` waits for one more round trip among sites. A guest's call is refused until a trusted site has been upgraded.

**Test.** The last two stories of `tests/support/simulation/guest_stories.py`.
