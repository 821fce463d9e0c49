# A cut-off controller's metrics hid true alerts and raised false ones

**Found by** a model that tested deployments.

**How it showed.** `WeightlineDeploymentShort` stayed quiet and `WeightlineRollHalted` fired, both from one controller's frozen view.

**Cause.** It served the fleet's gauges whatever their age, and the rules take the `max` or `min` over all controllers.

**Fix.** The fleet's gauges are served only after a barrier. A controller's own are always served.

**Test.** `tests/system/monitoring/test_cut_off.py`.

**Cost.** A scrape of a cut-off controller takes 3 s, and while the catalog is closed the fleet's gauges have a gap.

**Scripts.** `cut_off_controller_hides_alerts`
