# A promoted mirror takes versions that are bound to another region

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** after the promotion of a mirror in one site, a publish with `--only-in` another site put its bytes there.
- **Cause:** a store's region was checked only while it was a mirror.
- **Fix:** such a publish is refused before its upload and at its save, and no repair copies such a version there. A mirror with no region takes every version once it is the origin, as the first origin did.
- **Test:** `a_promoted_mirror_takes_no_version_of_another_region`, in `tests/support/simulation/promotion_stories.py`.
