# Checks that were replaced

| Script | What changed | Replacing test |
|---|---|---|
| `upgrade_hands_out_refused_origin_token` | It upgrades from 0.4.0, and an upgrade now begins at 0.6.0, whose origin takes machines' tokens | `tests/install/test_upgrade.py::test_nodes_of_an_earlier_release_are_refused_by_name` |
