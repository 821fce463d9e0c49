# A rule purged the newest tag when another site's clock was ahead

**Found by** an independent test of the known issues, by a model. Script: `rule_purges_the_newest_tag`.

**How it showed.** Two sites saved in turn while the other was down, and `--last 2` purged the last of three tags.

**Cause.** A tag was placed after only those of which its site had heard.

**Fix.** A save now needs a majority of the trusted sites, and first learns the name's latest tag from them. Two majorities overlap, so each tag is placed after all that were saved before it, whatever the clocks say.

**Test.** The step `saves_apart` of `python -m tests.simulation --upheavals`.

**Cost.** A site that cannot reach a majority saves nothing. Tags that two clusters saved before they joined are still ordered by their clocks, but they stay until the rule is set again.
