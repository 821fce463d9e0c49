# `--in-place` failed if the origin's options used an alias

**Found by.** A model that tested the connectors.

**How it showed.** With `aws_region` in the options, the publish failed with "Duplicate key".

**Cause.** A link's `region` and `endpoint` were merged over the options by spelling. Several spellings of the variables, and
several schemes, were not remembered in the link at all.

**Fix.** `origin/providers.py` knows each setting's spellings, for both the link and the merge.

**Test.** `tests/publish`.

**Cost.** None.

**Scripts.** `in_place_clashes_with_option_aliases`.
