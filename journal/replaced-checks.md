# Checks that were replaced

| Script | What changed | Replacing test |
|---|---|---|
| `upgrade_hands_out_refused_origin_token` | It upgrades from 0.4.0, and an upgrade now begins at 0.6.0, whose origin takes machines' tokens | `tests/install/test_upgrade.py::test_nodes_of_an_earlier_release_are_refused_by_name` |
| `new_cluster_locks_out_machines` | It restores another cluster's backup, which now needs `--take-over` | `tests/catalog/test_restoring.py::test_a_new_cluster_takes_over_the_machines_of_a_lost_one_with_their_servers` |
