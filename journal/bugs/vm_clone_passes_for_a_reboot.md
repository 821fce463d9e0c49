# A virtual machine's clone passed for its reboot

**Found by** the model that wrote [the fix which caused it](reboot_with_a_new_address_is_refused.md), as a doubt. Another then reproduced it with real agents in namespaces, on made-up files of sysfs.

**How it showed.** A machine with a server was cut off, and a copy with the same board UUID and cards booted at another address. The copy got the name. The start became `failed` with `machine_restarted` while its server still answered.

**Cause.** The same UUID and cards under a new boot counted as proof of a reboot at any address. A hypervisor can copy both.

**Fix.** They prove that only on a physical machine, which is one whose processor lists its flags and has no `hypervisor` among them. Any other must keep its address, as in 0.5.0.

**Test.** The cases with `VIRTUAL` and `ARM` in `tests/unit/agent/test_reboots.py`.

**Cost.** A virtual or ARM machine that reboots with servers and a new address waits for `dead_after_s` or `declare-dead`. No fix is possible there, since it sends exactly what its clone would. For the same reason a clone still passes if it also has the original's address, or if its hypervisor hides itself.

**Considered.** Requiring the same address everywhere. That makes physical machines on DHCP wait too, for no gain.

**Scripts.** `vm_clone_passes_for_a_reboot`
