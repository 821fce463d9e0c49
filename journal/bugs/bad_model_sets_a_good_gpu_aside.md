# A bad model got a good GPU set aside

**Found by** a model that ran flaky models against the rule for strikes.

**How it showed.** In 5 of 288 simulated runs a good GPU was out of service for a day, and in some a good machine for ten minutes.

**Cause.** The rule weighed one release's failures here against its successes elsewhere. A bad model can leave the very history that bad hardware does.

**Fix.** Hardware closes for all only on the strikes of two models. See [failed-hardware](../failed-hardware.md#one-models-word).

**Test.** `test_however_one_model_fails_another_can_have_every_gpu`, and `tests/simulation/test_hardware.py`.

**Cost.** A bad GPU that only one model uses is named and used last, but not set aside. A broken machine fails three starts of a second model before it closes for all.
