# A container that kept /etc/hosts open ended the hold for its Pod

**Found by.** A model that tested the check before each container's start.

**How it showed.** One container ran `exec 3>>/etc/hosts`. Another restarted on a damaged copy and read wrong bytes.

**Cause.** No read lease can be taken on a file that is open for writing.

**Fix.** If the file is still open a second after a check, the driver puts a copy at its path and leases that. The kubelet empties the file before it writes,
so if it is empty, the copy gets what it held before the check.

**Test.** `test_no_container_restarts_on_damaged_bytes_while_another_keeps_etc_hosts_open` on a real kubelet, and `test_a_start_is_held_while_a_container_keeps_the_file_open`.

**Cost.** Containers that start later do not see that container's changes to the file. One that starts within that second is not held, and is checked after its start.

**Scripts.** `open_hosts_file_ends_the_hold`.
