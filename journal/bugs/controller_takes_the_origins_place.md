# A new controller could be given the origin's address or name

**Found by** a model that tested the operator's tools, as a lead. Another showed it on a real cluster.

**How it showed.** `catalog add` accepted the own origin's address, where the controller can never start. It also accepted `--name origin`, and replacing the authorities then wrote both nodes' certificates into `update/origin`.

**Cause.** Addresses were compared only with other controllers', and names with the folders in `setup`, from which the origin's has been moved.

**Fix.** `catalog add` and `catalog replace` refuse both before they make the folder.

**Tried and dropped.** Nothing.

**Test.** `test_a_new_controller_takes_neither_the_own_origins_address_nor_its_name` in `tests/contract/install/test_init.py`.

**Cost.** None. Another name for the origin's host is not recognised.

**Scripts.** None.
