# An exact clone of a virtual machine

## The problem

A virtual machine with servers is cut off, and a clone boots with its key, address, board UUID and cards. The catalog takes that for a reboot and fails the starts, although the original's servers still run.
The second option below was [chosen later](reboot-or-clone.md).

## Why it was first left open

The controllers receive the same bytes from that clone as from the original after a power cut, and in both cases nothing more from the earlier process. So any rule treats the two alike.

| Option | Why not |
|---|---|
| Make every virtual machine that had servers wait for `dead_after_s` after a boot | After a power cut a whole site would start nothing for many minutes, against promise 11.6 |
| Call those starts `lost` instead of `failed` | Promise 3.10 allows that only after `dead_after_s` of silence, and routers would keep servers that are almost always gone |
| Read the hypervisor's generation id, which changes with a clone | As far as we know Linux does not show it to programs, and a copied disk and definition would not change it |

None of these was built then. The original can get no traffic through the address that the clone has taken, and its agent is refused if it returns.
