# A restore trusted an origin that only a mirror had filled

**Found by** a model that checked [what no restore can know](../what-no-restore-can-know.md).

**How it showed.** A version was retired while the mirror was away. The catalog and the origin's files were then lost. A restore on an emptied origin, or in a second site after a promotion, started that version again and said nothing.

**Cause.** Only `mirror promote` asked whether the lists were a mirror's. A list at the origin proves nothing, since restored controllers write theirs at once.

**Fix.** The leader of an open catalog leaves an empty object, `clusters/ID/listed.EPOCH`, once the origin has its list. An emptied origin lacks it, and a promoted one has another epoch. Without it a restored catalog of which a mirror has a list starts nothing, and names the time of the mirror's last list. `--force` writes the object. A mirror's lists now have folders of their own, so that time outlasts the promotion.

**Test.** `a_restore_on_an_emptied_origin_says_what_it_may_undo` and `so_does_a_site_that_is_restored_after_a_promotion` in `tests/support/simulation/store_stories.py`.

**Cost.** Such a restore needs one more command, even if the mirror had missed nothing.
