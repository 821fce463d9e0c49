# A promotion that failed comes alive, and undoes a later one

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** a paused mirror's promotion failed, and another mirror was promoted. The first then carried out the write of its mark, became the origin, and a newer version stopped starting.
- **Cause:** the mark was the decision, both marks had the epoch 1, and the higher id won.
- **Fix:** a [vote](../voted-promotions.md) decides, and the mark comes last. A mirror must take a write before the vote begins. A mark of 0.9.0 wins no tie.
- **Test:** `a_promotion_that_failed_never_comes_alive`, `a_rival_is_refused_while_a_vote_stands` and `a_mark_of_release_0_9_0_is_followed_but_wins_no_tie`, in `tests/support/simulation/promotion_stories.py`.
