# Healthy machines were called silent when a whole fleet joined or came back

**Found by** a model that loaded one site with 70,000 versions and 2,000 machines.

**How it showed.** Hundreds of machines were silent for some seconds after a mass join, and after a restore.

**Cause.** Settling custody sent each machine hundreds of orders. After a restore, agents also queued to register for longer than their four seconds.

**Fix.** Orders that can wait take turns, and each machine that shows up after an outage gives the others more time. See [full-site](../full-site.md).

A first join of 10,000 [had a further cause](machines_in_line_are_called_silent.md).

**Test.** `tests/unit/controller/test_custody_orders.py` and `tests/unit/policy/test_telemetry.py`.

**Cost.** After an outage of a large site, a machine that has really gone is called silent up to 3 s after the last of the crowd has come back, and at most 12 s after the outage.
