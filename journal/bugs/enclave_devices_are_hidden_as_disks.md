# `/dev/sgx_enclave` was hidden as a disk

**Found by** a model that read the agent's code, and reproduced in a test by another.

**How it showed.** The devices of SGX were among those that a server finds empty.

**Cause.** Any character device whose name began with `sg`, `ng` or `nvme` was taken for a disk's.

**Fix.** A digit must follow, except in `nvme-fabrics`.

**Test.** `test_only_the_devices_of_disks_are_hidden` in `tests/agent/test_replaced_secrets.py`.

**Cost.** None.
