# A virtual machine's unexplained reboot loses its starts

**Problem.** An exact clone of a virtual machine has its key, address, board, cards and disk, and a new boot. So has the machine itself after a crash. No message can tell them apart, and three promises then conflict: that `failed` means gone, that `lost` takes `dead_after_s`, and that no clone ends a start.

**Options.**

- Refusing every such boot until the machine is declared dead keeps all three. But each crash of a virtual machine then idles it for five minutes, and a power cut idles a whole cloud fleet for fifteen. The starts end as `lost` all the same, only later. This was not built.
- A counter on the disk shows only a clone of an old snapshot. This was not built.
- Letting the machine in, and calling those starts `lost`, says just what is known: their servers may still run. This was chosen, and promises 3.9 and 3.10 now state the condition.

A server whose end is on record, as after a clean shutdown, is still `failed`. So is any on a physical machine.
