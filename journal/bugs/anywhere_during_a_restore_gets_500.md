# A start with `anywhere` that spanned a restore got 500

**Found by** the independent record of clients' calls, by a model, once. Release 0.8.0 has the same line.

**How it showed.** The call got `internal`. Nothing had started, and its retry got the right 503.

**Cause.** It read its version from the catalog after it had waited for its own site's offer, and a restore had taken the version away meanwhile.

**Fix.** It then answers that the catalog is recovering.

**Test.** `tests/unit/controller/api/test_offers.py`.

**Cost.** None.
