# A refusal named an allowed param too

**Found by.** A model that tried the product as a new user.

**How it showed.** With one allowed and one unknown param, the message named both.

**Cause.** It listed all that the start gave.

**Fix.** It names those that no suitable machine allows, and all only if the combination is what fails.

**Test.** `test_a_refusal_names_only_the_params_that_are_not_allowed`.
