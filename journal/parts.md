# Parts

## Problem

A replica of 16 machines fetched 16 whole copies, although each rank loads a sixteenth. The wait was that of the whole version, and a version had to fit
every disk. A copy, its leases, its custody and its trees all assumed that it has every file of its manifest, and about 200 lines of code look one up by name.

## Options

| Option | Outcome |
|---|---|
| A copy with a set of files that it has | Not built. Each of those places would have to ask "which files?", and one that forgot would take a part for the whole: a loss |
| A stored version for each rank | Not built. A save, a retirement, a purge and a restore would each be K commits and K claims at the origin, which can disagree |
| **A derived version**, named `big:v1~3` | Chosen. Only `Terms.parts` is stored. Code that has never heard of parts sees another name, so at worst it finds no record |

The store needed nothing new. It already links files that two versions share, so a part beside the whole costs no room, and the whole fetches only what parts lack.
A member with the whole version still gets a part's folder, so what a server sees does not depend on where it lands.

## Files that several ranks need

With one set of trees for each part, the origin sends common files K times. If they are a fifth of each of 16 parts, that is 1.23 copies by arithmetic.

- A further hidden copy of the common files would have needed its own custody, and would have kept their room after the part had gone.
- Fetching them first puts a round trip to the leader between the two fetches, and a peer that has yet to begin the second looks as if it lacked the file.
- Chosen: the files are grouped by the set of ranks that needs them. Each large group is a *share*, with trees over all those ranks' machines, and the agent
  runs one transfer for each beside the part's own. The transfer code is unchanged.

The same mechanism gathers a whole copy from the parts' holders: it joins every part's trees. That takes K transfers at once, so it is used only while no machine has the whole.

## Measurements

`weightline workload parts-burst --seed 1`, or smaller forms of it. Each live figure is one run, on four cores of a host whose load was 40 to 130.

| Case | p99 over one part's floor | Origin copies |
|---|---|---|
| Simulated: 6 replicas of 16 | 1.03 | 1.00 |
| Simulated: 6 of 18, 1.6 TB, among 2,000 machines | 1.03 | 1.00 |
| Live: 6 of 2, nearly empty disks, next to nothing in common | 1.12 | 1.00 |
| Live: 2 of 16, nearly empty disks | 1.19 | 1.01 |
| Live: 6 of 4, nearly empty disks, beside another run | 1.48 | 1.01 |
| Live: 6 of 4, full disks, alone and beside another run | 1.71, 1.72 | 1.12, 1.03 |
| The same with next to nothing in common, beside another run | 1.73, 2.12 | 1.03, 1.12 |
| Live: 6 of 16, full disks. Its 104 agents saturate the cores | 2.69, one given up, 2.29, 2.46 | 1.11, 1.02, 1.03 |

## Wrong guesses and open questions

- The first guess for the slow runs was that two transfers on one link look like stragglers. Runs with no share were as slow.
- With 26 machines, half waited 4 s for custody to leave their victims, and then formed a later tier. That showed a bug: in a share's trees, a machine's room was judged
  by the share's size, so it stood high in them while it could fetch nothing. Of the live rows, only "2 of 16" and the last three of "6 of 16" came after that fix.
- With 16 parts, 34 machines read the origin at once, and some got nothing for about 30 s. Up to 717 connections were waiting for the own origin to accept them. It starts
  one thread at a time, which is probably slow on saturated cores. That is not fixed, and the case has yet to be timed on quiet cores.
- TensorRT-LLM checkpoints with context parallelism are not divided, since their settings do not say which process loads which file.

## Two changes to the fault suite

- Its last inspection compared every listed copy with all of its version's files. It now compares a part with exactly its rank's.
- A run ended with "every request is settled" unmet. Three starts had been made after a backup, which was then restored, and the suite's client waited 120 s for their
  events, against a limit of 90. It now looks such starts up. One that is unknown without a restore in its lifetime is a new violation, `start_forgotten`.
