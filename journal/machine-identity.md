# One key on two machines, and ends that stay final

Two wrong answers were seen on clusters of 0.3.0. A machine booted from an image of another took its name while the first
agent was being upgraded, and the first machine's start was reported `failed` while its server ran on. And a `lost` start ran again after
`forget` and a new enrolment. Both came from trusting an absence: the new agent found no server, or the catalog had no live record.

## Telling a clone from a restart
A clone has every file of the original, so no stored identifier can tell them apart.

| Option | Why not, or why |
|---|---|
| `/etc/machine-id`, or an id in the store | Copied with the image |
| The address alone | An agent may restart with a new address and still have its servers |
| The boot id alone | Every reboot would wait five minutes for its starts to be declared lost. Containers on one host share it |
| Refuse only while the first agent is heard, as 0.3.0 did | The clone wins whenever the first agent restarts |
| **Boot id, PID namespace and store path, with the address** | Chosen. The first three are the same exactly when the new process can see the old one's servers |

Another host is refused while the machine has placed starts, since nobody can know whether they run, unless it shows that it is the same machine after a reboot.
In 0.4.0 the same address was proof enough. But a clone has the original's configuration, and so often its address, and it then reported the original's servers as gone.

| Proof of a reboot | Why not, or why |
|---|---|
| None: always wait for the declared death | Right, but every unplanned reboot would idle a machine for five minutes |
| A counter that the agent keeps writing to its disk | An image taken while the agent is stopped has the latest count, and the servers still run |
| The board's UUID | Only root may read it, and a copy of the files on one host shares it |
| **The address, the board's UUID, the first card's permanent address and the store's inode number** | Chosen. An image changes the hardware, and a copy of the files changes the inode |

A missing proof costs up to `dead_after_s`, and never a wrong answer. A clone that shares all four is the same machine as far as any program on it can tell.
It is known once it has been refused for 4 s while the original was heard. One refusal is not enough, because a process that has just ended can count as heard for about 2 s.

## Keeping an end final
Adoption exists for servers that a restored catalog does not know. It could not tell those from servers whose end it had forgotten.

| Option | Covers | Misses |
|---|---|---|
| Keep the machine's lost starts in its enrolment | A return under the same name, at any age | A new name; a clone that cleared the list |
| Look the start up in the history before adopting | Any name | Ends older than the history; an end while the command travels |
| Remember the latest 10,000 ends in the scheduler | An end while the command travels | All else |
| Adopt only after a restore | Nearly all | A catalog that was restored once; a new catalog under running machines |

The first three are used together. A server is still stopped only on an explicit record, the machine's `lost` list.

## Removing the long dead
Removal does not revoke the key. Revoking would send a machine that returns from repair through enrolment again, and would grow the
list of revoked keys with every scale-in. The enrolment, about 200 bytes, therefore stays.
