# Three sabotages were missed, and a fault run crashed on a link in `staging`

**Found by** the model that led the round, in runs of `tests.support.faults.sabotage` and of `tests.support.faults run --seed 5102 --hosts`. All four lay in the suite.

**`flip_arriving` crashed with ELOOP.** A commit swaps a staged folder with the link that stood in for it, so for an instant the link is in `staging` and leads to itself.
The suite expected only that a file might vanish. `unless_moved` in `tests/support/faults/local.py` now passes over both, there and in `copies_with` and `_plant`, and over no other error.

**`lasting-facts` never came up.** Its edit dropped three arguments, and `Lasting` has since gained fields after them, which slid into their places. It now empties the three sets.

**`namespace-check` was backed up** by the orders, which say for each mount whether it is allowed. That is now switched off too.
The run also had one `silent_pod`, "waiting for its turn at the disk". The same edit skips the check that the version exists, so a Pod that asks for `unpublished:v0` gets a start with no manifest.
With that version's share raised from 2% to 30% in a scratch copy, the old sabotage gave two such violations, both for Pods of that version, and the unchanged source gave none.
The first run's record was gone, so its Pod could not be looked up.

**`pin-check` ended because an agent had exited.** Its log was gone too, and three more runs did not repeat it, nor did 168 random lives of the sabotaged state machine.
One way was then found by reading, and shown on the state machine: a single step launches a server and evicts its copy, so `agent/process.py` looks up a copy that is not there.
The same events leave the copy in place in the unchanged source. The sabotaged agent now launches all the same. That this was the cause of that exit is likely, but not proven.
A missed sabotage now keeps its record and logs.

**Test.** `tests/unit/fault_checks/test_moving_files.py`, and the three sabotages. No limit, timing, workload or seed has changed.

**Cost.** A missed sabotage leaves a folder behind.

**Left open.** One run of `--seed 5102 --seconds 150 --hosts` with eight machines, beside up to six other clusters on ten cores, reported `silent_start` for three starts, at 10.4 s.
Their machine was paused while the leader changed and another controller was killed, and it was called silent only after 11.1 s. The cause was not found, and no test shows it.

**A later miss.** `copy-check` was missed in one run. The load happened to purge a version, so etcd's leader read one of its own rotten values, stopped, and gave way to a sound copy.
That is a second safeguard doing its work. The sabotage now switches that off too, for a replica that is already trusted, and was then caught.
