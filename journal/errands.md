# What a silent machine may have fetched

## The problem
A machine that does not answer may have fetched more than its last inventory lists, and that may be a last copy. So `forget` checked every version that
no other machine holds. A model that measured upkeep at size saw it read all 800 such versions for a machine with one copy. Among 70,000 that is 1.2 PB.

## Options
| Option | Why not |
|---|---|
| Check the inventory and the last report only | A fetch can begin and end while reports are lost |
| Keep the leader's memory of its guidance | It goes with the leader, which may be cut off together with the machine |
| Record each order, and drop it after ten minutes of hearing the machine | It needs no change to agents, but the simulation of losses lets any message be late by any time |
| Have reports acknowledge guidance | A further report for each plan of a burst, and a report can be ahead of the inventory |
| **Record each order, and let inventories say which they account for** | Chosen. Inventories are sent and committed anyway |

## The design
An `Errands` record has the copies that guidance has named, and those of starts and attachments that left the machine before it had pinned them. An inventory
has the positions of the newest orders and guidance, and what is `coming`. An errand is closed by a later inventory that does not have it coming. The record is
pruned when the next errand is added, so a fetch costs one small write. Open errands are checked exactly as listed copies are, which covers the files that a
purged version shares.

Guidance used to leave before its step's commit. In a step that adds an errand it now waits for the commit, and so arrives with the start's orders.
An inventory that differs only in its positions is not committed, or every agent that changes controllers would cost a write.

An agent of 0.8.0 says nothing of positions, and a catalog of format 4 records nothing, so there the old check stays.

## What it gains
Forgetting the machine above reads nothing at the origin. `tests/simulation/test_errands.py` checks after every step of the simulation of losses that each
copy on a disk is listed or on record, and fails if errands are not recorded or are closed early.
