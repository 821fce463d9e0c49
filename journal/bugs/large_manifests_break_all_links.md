# Legal requests made a message of over 64 MiB

**Found by** a model that tested the catalog, and one that followed up leads.

**How it showed.** A start of 15 versions with 20,000 files each, or 32,000 queued starts with 2 kB of params, left the machine without orders, and the controllers' proxies kept exiting.

**Cause.** All the manifests that an agent lacked went in one message, and nothing limited the starts on a machine, which its orders carry whole.

**Fix.** Manifests go about 4 MiB for each of the agent's heartbeats, and the orders or guidance follow the last. A machine whose live starts take 24 MiB gets no more, and the refusal says so. Controllers pass reports on in messages of about 10,000 starts and copies.

**Test.** `test_manifests_that_would_not_fit_in_one_message_are_sent_in_parts_before_the_orders` and `test_the_reports_of_crowded_machines_are_introduced_in_messages_that_fit` in `tests/unit/controller/test_bounded_work.py`, and `test_a_machine_takes_no_more_starts_than_its_orders_can_carry` in `tests/unit/policy/scheduler/test_bounds.py`.

**Cost.** A machine's orders wait half a second for each 4 MiB of new manifests after the first. An agent keeps an unnamed manifest for a minute, so this works up to about 480 MiB at once.

**Scripts.** `large_manifests_break_all_links`, `many_queued_starts_break_the_orders`
