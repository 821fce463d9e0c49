# Looking up a neighbour's tag made `retain` purge the fleet's own

**Found by** an independent test of an operator's tools, by a model.

**How it showed.** A separate cluster saved a later tag. A `read` token looked it up in the fleet, whose rule then purged the only tag that the fleet had published.

**Cause.** Any call imports the version that it names, and the rule counted it among the last.

**Fix.** Only tags that some site has published, or has as its own claim, displace others.

**Test.** `a_neighbours_tag_that_is_only_read_displaces_none` in `tests/support/simulation/purge_stories.py`.

**Cost.** A fleet that only uses a neighbour's tags purges none by a rule. Nor do a removed site's tags count among the last.
