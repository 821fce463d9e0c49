# A harmless note from Prometheus stopped all scaling

**Found by** an independent test of stock programs, by a model.

**How it showed.** An answer with a note on a counter's name was thrown away, so the count never rose.

**Cause.** Prometheus 2.53 puts such notes among its warnings, and any warning meant a partial answer.

**Fix.** Warnings that begin with `PromQL info` are ignored. All others still hold the count.

**Test.** `test_a_series_with_no_deployment_is_added_and_a_note_is_no_warning` in `tests/contract/bridge/test_scaler.py`.

**Scripts.** `note_from_prometheus_stops_scaling`
