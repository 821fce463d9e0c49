# Custody in place of a proof before each eviction

## The problem

0.6.0 gave up no copy until another holder had read its own, or the origin had been read. That is right, but it happened in front of a start.
Our benchmarks hid it, since their disks read at the speed of memory and all machines evicted the same versions. With disks as fast as links and different
contents, a burst took 2.1 to 3.1 floors and read about 30 copies. If every victim was a version's only copy, it took 5.6 floors and 19 copies from the origin.
With the origin away, a start could wait for five minutes on a machine that could not make room, beside idle ones that could.

The agents also traded promises that expired, with a rule to break circles, although a consensus catalog was at hand. A kept copy rested on advice, and a restarted agent evicted one.

## What was chosen

The leader commits custody on three copies, and marks the others. Three facts make that safe.

1. A custodian counts only once it has answered the order that made it one. By then it has dropped its own mark, so there are no circles, however late a message is.
2. A mark counts for 10 s after the sending of a heartbeat that a current controller has echoed. Timing it from the arrival of orders would let a paused agent act on what waited in its socket.
3. A read of the origin is safe whatever others do. So everything unusual, such as leftovers, unknown versions and old controllers, falls back on that one rule.

Each machine names its next victims in its report. The leader ends their custody ahead of need, and placement knows whose room is ready.

## Options

Only the options with figures were built. The others were rejected on paper.

| Question | Option | Result |
|---|---|---|
| Room ahead | Evict ahead of need | A trial on 0.6.0 gave 1.03 to 1.08 floors, but loses hits, and deletes sole copies for a start that may never come |
| | Mark ahead, and evict at need | Chosen |
| Records | A `Lease` for each custodian | 210,000 records at 70,000 versions, and the marks need a fact about the whole version anyway |
| | One `Custody` for each version | Chosen. Other leases are few, and have records of their own |
| Who reads the origin | The leader | Every sole copy would pass through one controller's link. An agent must be able to do it anyway, when others fill its disk and no controller answers |
| | The agent; a controller only for `drain` and `forget`, whose machines may be off | Chosen |
| A sole copy after that read | A mark for good | The origin could lose the file a week later, and the copy would go unasked |
| | The read counts as before, 1 s for 10 MB | For a version of 32 MB that is 3 s, so 18 machines would need eleven times the lab's origin to stay ready |
| | The same, or 100 times as long as the read took, and a quick look at the eviction | Chosen. It is a longer window for unseen rot than 0.6.0 had, where the origin is slower than 1 GB/s |
| Last copies | Always last | With a release every five minutes, old versions would in the end fill every disk |
| | Last until idle for an hour, or retired | Chosen. Its effect on hits in mixed traffic has not been measured |
| A purged copy with no controller | Compare the other names' records at the origin | Written and removed again. An origin that has lost a shared file may have lost that record too |

## Figures

Single runs on four cores of a host whose load was about 40, so they are rough. 0.6.0's figures are from earlier runs of the same workloads.

| Case | 0.6.0 | Now |
|---|---|---|
| Mixed victims, disks at the link's rate, p99 in floors | 2.1 to 3.1 | 1.08, 1.12 |
| The same, copies read from disks | 26 to 35 | 0 to 0.44 |
| Disks at half of it, over a floor that allows for that | 1.7 to 1.9, worked out from 3.3 to 3.8 over the link's floor | 1.04 |
| Three such bursts in a row | Not run | 1.11, with 0.8 copies read |
| Sole victims after a quiet spell | 5.6, with 19 origin copies | 1.14, 1.18, 1.20, with 1.02. The quiet spell needs 37 s and 18 origin copies |
| The origin away, 18 starts on 40 machines of which half cannot make room | Some still wait after 45 s | All run within 8.4 s, where a fetch takes 2 s |

What each change gives alone was not separated, except for these.

- Two looks at the origin before a proved copy's eviction gave 1.19 and 1.22. One gives the figures above. It still takes 0.2 to 0.5 s when 18 agents and the origin share four cores, which is why sole victims miss 1.15 in two runs of three.
- In the last row, eight starts first went to machines whose last copies had been read ahead, and lost 5 s on the look. Placement now prefers machines that need no last copy at all.

At 10,000 machines, 70,000 versions and 500,000 copies, in processor time of the leader alone: giving every version its custodians takes 4 s in steps of at most 32 ms, a new leader's review takes 1.3 to 2 s in steps of
at most 14 ms, and 400 machines that fall silent take 0.2 s. The marks make a machine's orders 890 bytes in place of 240, and 0.5 µs slower to encode. They are worked out again only when its copies or their custody change, in 0.1 ms.

With 1,500 light machines, 5,000 versions and three controllers on four cores, `bench/control_plane` placed 3,516 and 3,465 starts a second with custody, and 2,952 in one run without. So the host's noise is larger than any cost.
In `bench/planner_scale.py` a placement takes 172 and 183 µs, against 175 and 188 just before custody, with each pair of runs sharing a core.

## What failed

- Freeing evicted blocks beside the fetch on a link with no cap, as is done on capped links. A start that evicts 1 GB took 1.26 s in place of 1.37 on tmpfs, but 1.13 s in place of 0.99 on ext4 (medians of seven, on a noisy host).
  A likely cause is that a fetch does not allocate its file ahead while blocks are being freed. It was taken out again. The code is in commit 2e94dcb4.
- The first choice of custodians ranked all holders. For a version on 10,000 machines one step took 1.3 s, which would have cost the lead. It now compares 24.
- A custodian that was reading for the others was also told to read the origin, to save time. It finished first and left, and so did the next: three reads of the origin where one would do.
- The first seeded simulation only checked that lost files survive, and noticed none of five deliberate breakages, since the dangerous races rarely meet a loss. It now also checks that no file's last bytes go without a read, and what would
  follow if every machine acted on its marks at once. That notices a custodian that counts too early and an eviction with no read. It still misses a mark that never lapses and a drain that relies on the wrong holder, which have tests of their own.

## What an independent check found

| Find | Options | Choice |
|---|---|---|
| With the origin away, a start stayed on a machine with sole copies, although another could make room by a handover. Room is ready only up to half a disk, so a larger version found none. A start also left a holder's read for a machine that had read the origin ahead, and stuck there | Try the machines in turn, which costs 2 s each; or report the room that needs no origin | The report, `shared_bytes`. The leader says which copies have no other holder |
| A start that had to evict 800 sole copies of 100 kB never ran. Each answer cost a step over all copies, so the agent fell silent, took itself for paused, and asked again | | Answers share steps, 128 questions are out at once, and small urgent reads run side by side. It was still queued after 200 s, and now runs after 9 to 10 s (one run each, two machines on a loaded host). What each part gives alone was not measured |
| A custodian whose copy could not be read, or looked changed, counted again after a minute or a restart, unread | Keep the doubt in the agent, which a restart loses; or commit it | The leader commits it as not sound, and the agent forgets its earlier reads |
| Each heartbeat that an unfit controller skipped aged the agent's orders by 0.5 s for as long as the connection lasted. Past 10 s no mark counted, and nothing fell back on the origin | Number the heartbeats, which the proxies tell by their bytes; or echo the skipped ones later | Echoes that say they are stale |
| What a broken-off fetch had left of a purged version stayed | Count it among `remains`, for which a drain would read the origin; or list it apart | `Inventory.begun` |
| Calling off a proof dropped a listing in mid-request. obstore then panicked, in 10 of 20 tries, and the next request failed | | The request is left to finish |

## Tests that changed

`tests/support/simulation/losses.py` replaces two seeded tests whose controller was played by hand. It runs the real leader, and allows one thing more: a copy may go while a custodian's has rotted unseen.
The tests of vouching between agents became stories in `tests/unit/policy/test_custody.py`. A purged copy may now go on any list of the origin's other versions that was made for this catalog, where it needed one made after its purge.

## Against 0.6.0 on quiet cores

The figures are in [performance.md](figures-of-0.7.0-and-0.8.0.md#bursts-onto-full-disks). The standard burst's p99 fell from 2.2 and 4.6 floors to 1.20 to 1.46, and the
small bursts' from between 2.4 and 6.8 to between 1.03 and 1.19. A later attempt to time the standard burst beside 0.5.0 gave nothing: its limit of 150 s cut off the first three runs
of either release on a host that was losing processor time, and their disks' files left no room for the rest. Allow 300 s a run. The only figures for 0.5.0 on these workloads are
single runs on busy cores: 1.11 for `bursts-in-a-row` and 1.22 for `sole-victims`.

## Small fleets in which nearly every copy must go

With 22 machines, a burst takes four fifths of 20 disks, and three copies of each old version no longer fit. A trace showed custody going round: a pressed custodian
handed it to a holder that was about to evict the same version, which then pressed in its turn. Most reads were called off before they ended.
These are simulated p99 waits of the standard burst, in floors, for seeds 1 to 3. Each row adds one change to the row above.

| Change | 11 machines | 22 machines |
|---|---|---|
| None | 3.26 to 3.52 | 3.01 to 3.18 |
| The simulator answers all of a machine's reads. It had lost all but the latest, so this is no gain in the product | 1.92 to 2.04 | 1.56 to 1.71 |
| A machine that waits for room evicts its marked victims at once, so only holders that stay can be given custody | 1.41 to 1.59 | 1.26 to 1.28 |
| The reader is the holder with the fewest urgent reads | 1.37 to 1.45 | 1.20 to 1.26 |

The third row costs those copies if the start then moves elsewhere. Three other ideas were tried and dropped:

- Making only the relieving read urgent changed nothing.
- Keeping room ready beyond half of the disk gave 1.03 in place of up to 1.12 on 44 machines, and little on fewer. On a disk that holds one model it thins every version's custody at rest.
- Remembering slow links for 15 minutes did not help `ramp-amid-traffic` on 33 or 110 machines, in six seeds each.

A burst that preempts on 22 machines still takes 2.1 to 2.4 floors. The losers' pinned copies take the room that was left, so last copies must go, and about two models' worth is read at the origin.

## When every holder will evict the same version

After a roll on disks that hold two releases, nobody could take over the old one's custody. So its custodians read a disk and then the origin in front of the next reload: 12.7 s in place of 3.8, at 64 MiB and 25 MB/s.

| Option | Verdict |
|---|---|
| Thin it to one custodian ahead of need, as for a rare version | It breaks the promise of three in custody |
| Let one custodian's read of the origin relieve the others | They would go with no look of their own at the origin |
| All three stay in custody, and share one read ahead. Each still looks at the origin before its eviction | Chosen. A custodian's room was then free 0.16 s after its orders, and the roll took 2.1 to 3.9 s on a loaded host |

Only sites shared such reads, so a lone cluster's leader now gives the turns too. In one live run there, three custodians made one read. Each release still costs that one read of the old one, unless `retain` purges it.

Three things went wrong first.

- Being told to read the origin made a copy rank as a last one, so its machine named another victim, and the two went in circles. The simulator's tests found it.
- With `retain`, the purge came in mid-read. The machine took the deleted files for lost, kept the copy for 30 s, and waited 10 s to evict a newer release. A purge now calls the question off, and a release that a rule will purge is not read ahead.
- The others' patience with the reader assumed 100 MB/s, so on a slower link each read for itself. Ahead of need it is now ten times as long.

We then tried to lose a last copy through the shared read (`test_shared_proofs.py`). An old read, an unfinished one, other files under the name, a deletion and an outage all keep the copy. Two ways did lose it, both before a controller has marked the rot at the origin:

- A machine found rot while it had no controller, and later took another's older read as proof. It now takes no other machine's read for files that it has found lost.
- A slow read, which had passed the block before it rotted, ended after another had found the rot, and counted for all again. A read that was under way at a failure now counts only for its reader.

Rot that nobody has seen, within the time for which a read counts, still loses the copy, as it does after a machine's own read.

Where one or two holders mean to keep the version, the other custodians still wait for a disk's read when the room is needed. Reading the origin ahead there too was left out, since its traffic was not measured.

That is the likely cause of the standard burst's tail on 44 machines. With seed 7 on four cores, its p99 was 1.58 and 1.40 floors, and 1.39 without these changes, where the simulator says 1.12 for both.
In the traced run, 12 of 40 machines had to ask for room. The last seven began their fetches 5.4 to 8.9 s late, and then took 21.7 to 21.9 s like the others.

## Two changes that are not shipped

On [separate machines](sites-on-real-machines.md), custody was still in front of bursts in small, full sites. We tried two changes. A disk that is over half full makes room ready for all of the largest version,
and a custodian that needs room has senior sites' custodians counted at once. These are their simulated p99s together, in floors, as the mean and range of six seeds that nothing was tuned on.

| Workload | Before | After |
|---|---|---|
| `sites-burst`, the worst site | 1.51 (1.31 to 1.76) | 1.32 (1.25 to 1.48) |
| The standard burst on 44 machines | 1.12 (1.08 to 1.14) | 1.08 (1.03 to 1.13) |
| `ramp-amid-traffic` on 33 machines | 1.46 (1.13 to 2.30) | 1.21 (1.03 to 1.76) |

No live run confirmed the gain, their cost at the origin is unmeasured, and the fault suite has not run on them, so they are left out.
One live standard burst on 77 machines did not support our guess that feeders wait for room. All machines lost 0.6 s before the fetch, 1.4 s in it and 2.1 s in launching on busy cores.
Custody made only the tail: 12 machines began 4 to 10 s late. Beginning a fetch in partial room is the likely cure, and is untried.

```diff
diff --git a/src/weightline/agent/store/confirming.py b/src/weightline/agent/store/confirming.py
index 119eb607..dd29871d 100644
--- a/src/weightline/agent/store/confirming.py
+++ b/src/weightline/agent/store/confirming.py
@@ -73,6 +73,9 @@ class Confirmations:
 
     async def _look(self, order: ConfirmElsewhere) -> LookedElsewhere:
         needed = await self._ask_controller(order)
+        if order.only_counting:
+            is_kept = needed and needed.may_rely and await self._other_sites_keep(order.version, False)
+            return LookedElsewhere(order.version, called_off=not is_kept)
         try:
             return await (self._read(order, needed) if needed else self._read_by_the_origins_records(order))
         except Exception as error:  # Nothing that the origin answers may stop the agent.
@@ -125,11 +128,9 @@ class Confirmations:
 
         if not files:
             return LookedElsewhere(version)
-        if needed.may_rely:
-            # A custodian's read counts only for a moment, so it is of no use ahead of need.
-            question = Proving(0, version, by="custody" if order.ahead or counts_s() else "reading")
-            if (await self._await_other_sites(question)).turn.counts_s is not None:
-                return LookedElsewhere(version, saved=needed.saved)
+        # A custodian's read counts only for a moment, so it is of no use ahead of need.
+        if needed.may_rely and await self._other_sites_keep(version, not (order.ahead or counts_s())):
+            return LookedElsewhere(version, saved=needed.saved)
         if needed.proved_by == "trusted_site":
             answer = await self._await_other_sites(Proving(0, version))
             if not (proof := answer.turn).lost and proof.counts_s is None:
@@ -149,6 +150,10 @@ class Confirmations:
             ).run()
         return LookedElsewhere(version, proof.lost, saved=needed.saved, counts_s=proof.counts_s or 0.0)
 
+    async def _other_sites_keep(self, version: str, may_read: bool) -> bool:
+        question = Proving(0, version, by="reading" if may_read else "custody")
+        return (await self._await_other_sites(question)).turn.counts_s is not None
+
     async def _await_other_sites(self, question: Proving) -> ProvingTurn:
         while isinstance(answer := await self._ask(replace(question, id=next(self._ids))), ProvingTurn):
             if not answer.turn.wait:
diff --git a/src/weightline/lab/simulator/cluster.py b/src/weightline/lab/simulator/cluster.py
index 884f7e79..929cb303 100644
--- a/src/weightline/lab/simulator/cluster.py
+++ b/src/weightline/lab/simulator/cluster.py
@@ -135,7 +135,7 @@ class SimulatedCluster:
         self.served: set[int] = set()
         """The `id` of each event with `expect` of which a replica became ready."""
         verifies = not isinstance(settings, Baseline)
-        self._dispatcher = Dispatcher() if verifies else None
+        self._dispatcher = Dispatcher(bool(self.network.site)) if verifies else None
         reports_memory = verifies or isinstance(settings, Serverless)
         world = World(
             fleet,
diff --git a/src/weightline/lab/simulator/custody.py b/src/weightline/lab/simulator/custody.py
index fbf05446..176ab98e 100644
--- a/src/weightline/lab/simulator/custody.py
+++ b/src/weightline/lab/simulator/custody.py
@@ -4,6 +4,8 @@ import math
 from collections.abc import Callable, Iterable
 from functools import partial
 
+from msgspec.structs import replace
+
 from weightline.lab.simulator.clock import VirtualClock
 from weightline.lab.simulator.disk import Disk
 from weightline.lab.simulator.network import Flow, Network
@@ -25,6 +27,8 @@ from weightline.records.orders import Orders
 
 _LOOK_S = 0.05
 """A question to a controller, and a look at the origin's files."""
+_COUNT_S = 0.4
+"""To hear from the furthest site that there are too few custodians."""
 _ASK_AGAIN_S = 0.5
 """While another machine has the turn to read."""
 
@@ -32,7 +36,9 @@ _ASK_AGAIN_S = 0.5
 class Dispatcher:
     """Works out whose orders a commit has changed, as a controller does."""
 
-    def __init__(self) -> None:
+    def __init__(self, has_other_sites: bool) -> None:
+        """A simulated catalog has no records of sites."""
+        self._has_other_sites = has_other_sites
         self._state = CatalogState()
         self._largest = LargestVersion()
         self._custody: dict[str, CustodyOrders] = {}
@@ -49,7 +55,8 @@ class Dispatcher:
 
     def orders_for(self, name: str) -> Orders:
         if name not in self._custody:
-            self._custody[name] = custody_for(self._state, name, 0, self._largest.bytes)
+            custody = custody_for(self._state, name, 0, self._largest.bytes)
+            self._custody[name] = replace(custody, has_other_sites=self._has_other_sites)
         return orders_for(self._state, self._state.machines[name], 0, 0, self._custody[name])
 
 
@@ -141,13 +148,14 @@ class Proofs:
         done = partial(self._done, order, manifest, is_needed)
         flow = self._open[version] = Flow(self._machine, version, manifest.bytes * is_read, done, True)
         may_rely = is_needed and not self._network.is_lost(version)
-        if (
-            may_rely
-            and (took_s := self._shared.reliance_s(self._network.site, version, is_read and not order.ahead))
-            is not None
-        ):
+        may_read = is_read and not (order.ahead or order.only_counting)
+        took_s = self._shared.reliance_s(self._network.site, version, may_read) if may_rely else None
+        if took_s is not None:
             flow.turn = -1
             self._clock.after(_LOOK_S + took_s, self._done, order, manifest, False, flow)
+        elif order.only_counting:
+            flow.turn = -1
+            self._clock.after(_COUNT_S, self._found_too_few, flow)
         elif flow.size and version in self._reading and self._reading[version].turn >= 0:
             flow.turn = -1
             self._clock.after(_ASK_AGAIN_S, self._ask_again, flow, order, manifest)
@@ -158,6 +166,11 @@ class Proofs:
             flow.turn = -1
             self._clock.after(_LOOK_S, done, flow)
 
+    def _found_too_few(self, flow: Flow) -> None:
+        if self._open.get(flow.version) is flow:
+            self.call_off(flow.version)
+            self._wake()
+
     def _ask_again(self, waiting: Flow, order: ConfirmElsewhere, manifest: Manifest) -> None:
         if self._open.get(order.version) is waiting:
             self._tell(Confirming(order.version, int(self._reading[order.version].done)))
diff --git a/src/weightline/policy/agent/actions.py b/src/weightline/policy/agent/actions.py
index e57d49b9..086fbeff 100644
--- a/src/weightline/policy/agent/actions.py
+++ b/src/weightline/policy/agent/actions.py
@@ -233,6 +233,8 @@ class ConfirmElsewhere(Data):
     manifest: Manifest | None
     ahead: bool = False
     """No eviction waits for it."""
+    only_counting: bool = False
+    """Nothing is to be read. Unless other sites have enough custodians, it is answered as called off."""
 
 
 StoreAction = (
diff --git a/src/weightline/policy/agent/last_copies.py b/src/weightline/policy/agent/last_copies.py
index 4305d252..033cc5c1 100644
--- a/src/weightline/policy/agent/last_copies.py
+++ b/src/weightline/policy/agent/last_copies.py
@@ -93,12 +93,20 @@ class LastCopies:
         self._proved_until: dict[str, float] = {}
         """While such a read counts, a quick look at the origin is enough."""
         self._quick: set[str] = set()
+        self._counting: set[str] = set()
+        """The versions whose custodians in other sites are being counted."""
         self._resting: dict[str, float] = {}
         """Versions for which such a read has failed, and until when no other is asked for."""
         self._lost_files: dict[str, float] = {}
         """By SHA-256: when the origin was found to lack it."""
 
     def hear(self, news: LookedElsewhere | Confirming, now: float) -> None:
+        if news.version in self._counting:
+            if isinstance(news, LookedElsewhere):
+                self._counting.remove(news.version)
+                if not news.called_off and (check := _Check(now, news, now)).confirmed:
+                    self._checks[news.version] = check
+            return
         if news.version == self._ahead:
             if isinstance(news, LookedElsewhere):
                 self._read_ahead(news, now)
@@ -245,10 +253,14 @@ class LastCopies:
             self._pressed.update(self._pressing.keys() & doubtful.keys(), waiting)
         out = sum(now < c.asked_at + OVERDUE_S and c.answered_at == inf for c in self._checks.values())
         for version in waiting:
-            since = self._pressing.setdefault(version, now)
+            is_new, since = version not in self._pressing, self._pressing.setdefault(version, now)
             check, manifest = self._checks.get(version), doubtful[version]
+            if version in self._counting:
+                continue
             if not (alone or self._turns_to_origin(version, manifest, now - since)):
                 self._call_off(version)
+                if is_new and check is None and version != self._ahead:
+                    self._count_elsewhere(version, manifest)
             elif version == self._ahead:
                 self._checks[version], self._ahead = _Check(now), None
             elif out >= ASKED_AT_ONCE:
@@ -260,6 +272,14 @@ class LastCopies:
                 self._actions_due.add(ConfirmElsewhere(version, manifest))
         return waiting
 
+    def _count_elsewhere(self, version: str, manifest: Manifest | None) -> None:
+        """That takes a round trip, where being relieved within the site takes a holder's read."""
+        leases = self._leases
+        is_of_use = leases.orders.has_other_sites and leases.has_other_holder(version)
+        if is_of_use and len(self._counting) < ASKED_AT_ONCE:
+            self._counting.add(version)
+            self._actions_due.add(ConfirmElsewhere(version, manifest, only_counting=True))
+
     def _turns_to_origin(self, version: str, manifest: Manifest | None, waited_s: float) -> bool:
         if not self._leases.awaits_leader(version) or version in self._proved_until or version in self._quick:
             return True
@@ -284,7 +304,7 @@ class LastCopies:
         self._quick &= self._leases.custody
         self.spare = tuple(v for v in next_victims if v not in self._quick and v not in self._resting)
         unread = (v for v in self.spare if v not in self._proved_until and v not in self._checks)
-        due = [version for version in unread if self._leases.is_told_to_prove(version)]
+        due = [v for v in unread if self._leases.is_told_to_prove(v) and v not in self._counting]
         if self._ahead is None and due:
             self._ahead = due[0]
             self._actions_due.add(ConfirmElsewhere(due[0], next_victims[due[0]], ahead=True))
diff --git a/src/weightline/policy/agent/room.py b/src/weightline/policy/agent/room.py
index 0728aa6c..ef13978c 100644
--- a/src/weightline/policy/agent/room.py
+++ b/src/weightline/policy/agent/room.py
@@ -15,7 +15,8 @@ from weightline.policy.footprint import Room
 
 REVIEW_EVERY_S = 1.0
 READY_SHARE = 0.5
-"""Room is kept ready for the largest version, but for no more than this share of the disk."""
+"""A disk with this share free ends no custody ahead of need. A fuller one makes room ready for the largest
+version, or this share if that would not fit."""
 SETTLED_S = 5.0
 """A copy that was used more recently than this keeps its custody until the room is needed."""
 
@@ -65,6 +66,8 @@ class ReadyRoom:
 
         lack = Room(min(largest, int(READY_SHARE * usage.capacity_bytes)) - free)
         plan = usage.plan_eviction({}, victims, kept, lack)
+        if 0 < lack.bytes < largest - free:
+            plan = usage.plan_eviction({}, victims, kept, Room(largest - free)) or plan
         listed = (copy for copy in (plan.copies if plan else victims) if copy.stage is Stage.LISTED)
         going = [copy for copy in listed if leases.expects_starts or not copy.in_custody]
         settled = {copy.version: copy.manifest for copy in going if now >= copy.used_at + SETTLED_S}
diff --git a/src/weightline/policy/orders.py b/src/weightline/policy/orders.py
index ab49ae9c..aec39c71 100644
--- a/src/weightline/policy/orders.py
+++ b/src/weightline/policy/orders.py
@@ -12,6 +12,7 @@ from weightline.records.names import delta_name, is_delta, version_of
 from weightline.records.orders import Orders
 from weightline.records.parts import copy_names, parts_of
 from weightline.records.reports import UP, Phase, Report
+from weightline.records.sites import Site
 from weightline.records.starts import State
 from weightline.records.versions import Version
 
@@ -84,6 +85,7 @@ def custody_for(state: CatalogState, machine: str, generation: int, room_bytes:
         tuple(version.name for version in retired),
         (*(version.name for version in retired if version.purged), *spent),
         room_bytes,
+        len(state.sites) > 1,
     )
 
 
@@ -96,6 +98,8 @@ def leases_changed(state: CatalogState, transitions: Iterable[Transition]) -> di
             machines[record.name] = None
         elif isinstance(record, Lease):
             machines[record.machine] = None
+        elif isinstance(record, Site) and not (old and new):
+            machines |= dict.fromkeys(state.machines)
         elif isinstance(record, Version):
             concerns_all = record.retired or (isinstance(old, Version) and old.retired)
         elif isinstance(record, Custody):
diff --git a/src/weightline/records/custody.py b/src/weightline/records/custody.py
index 4b6eb2cc..21dfbd59 100644
--- a/src/weightline/records/custody.py
+++ b/src/weightline/records/custody.py
@@ -71,6 +71,8 @@ class CustodyOrders(Data):
     """These are to go as soon as they may."""
     room_bytes: int = 0
     """The size of the largest version that a start could ask for."""
+    has_other_sites: bool = False
+    """Their custodians may then relieve this machine sooner than its own site's can."""
 
 
 class CustodyReport(Data):
```
