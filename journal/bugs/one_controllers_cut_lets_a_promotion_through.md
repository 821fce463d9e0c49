# One controller's bad link lets a promotion through

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** one of three controllers could not reach the origin, and accepted a promotion while the origin answered everybody else.
- **Cause:** only the controller that was asked looked.
- **Fix:** every controller of every site that answers looks, and any that reaches the origin refuses. Silent ones are passed over, since a promotion is made in a disaster.
- **Test:** `any_controller_that_reaches_the_origin_refuses`, in `tests/support/simulation/promotion_stories.py`.
