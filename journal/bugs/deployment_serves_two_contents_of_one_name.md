# One deployment served two contents under one name

**Found by** an independent test of the operator's tools, by a model. Script: `deployment_serves_two_contents_of_one_name`.

**How it showed.** The catalog and the origin were both put back to before a version that was serving. Other bytes were accepted under its name, and the deployment's two endpoints answered from different files.

**Cause.** A save looked only at the catalog and at the origin. An agent compared a copy with the saved manifest only until its server was launched.

**Fix.** A save asks [two more witnesses](../witnesses-of-a-name.md): the controller's own note, and else the machines that hold a copy. The same bytes are accepted. An agent also compares the copies under running servers, and treats one that differs as damaged.

**Test.** `tests/system/catalog/test_lost_names.py`, and `test_a_server_is_not_trusted_once_its_name_is_saved_with_other_bytes` in `tests/unit/policy/agent/test_integrity.py`.

**Cost.** After a save, each controller writes about 100 bytes for each live version, in the background and at most once a second. Just after a restore, a save waits up to 5 s for the machines' inventories.
