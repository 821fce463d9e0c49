# The console raised false alarms, and missed a true one

**Found by** a model that used the console in a browser.

**How it showed.** A reloading server made its machine red and was "not answering". Failures that a deployment had made good came back as a red burst at its next roll or its deletion. Another team's fetch was "Warming ahead". A deployment whose attachment had failed kept its green bar.

**Cause.** Any reason on a running replica was taken for a fault. Failures were hidden only while their deployment was settled. Other teams' waiting starts left no trace, and deployments were ranked before their attachments were read.

**Fix.** A reload is shown as one, and a replica that is to be preempted counts as running. A failure leaves the bursts once a later replica of its version has run, or its deployment is changed or deleted. A halt keeps its failures through a change of the count. A fetch says "For others". A deployment with a failed attachment is red and comes first.

**Test.** `tests/system/console/test_alarms.py`, and `test_a_replicas_failure_counts_until_it_is_replaced_or_its_deployment_changes` in `tests/unit/controller/api/test_summaries.py`.

**Cost.** Each snapshot sums up the attachments of every deployment, and no longer only of the first 100. If ten replicas fail, the first replacement that runs clears all ten from the bursts.
