# A machine that rebooted with a new address, store or order of cards was refused

**Found by** models that read the manual's limits and the agent's code.

**How it showed.** A machine with servers was taken for a clone of itself until it was declared dead.

**Cause.** The proof of a reboot was the address, the first card that Linux had found, and the store's inode.

**Fix.** The agent also states hashes of its boot, its board's UUID and the set of its cards' own addresses. A new boot with the same cards is a reboot if the board is the same too, or, where that is not known, the address. The old proof still counts.

**Test.** `tests/unit/agent/test_reboots.py`, on made-up files of sysfs. It replaces two expected failures, which asked that the old id alone should do. No real machine was rebooted.

**Cost.** A virtual machine that is cloned with its UUID and its cards' addresses was then taken for a reboot at any address, which [a later fix](vm_clone_passes_for_a_reboot.md) ended. A machine with a new board or first card still waits, since nothing tells it from a clone.

**Considered.** Accepting any one card that both have. Some boards' management cards, and the default cards of some hypervisors, all have one address.

**Scripts.** None; the tests show it.
