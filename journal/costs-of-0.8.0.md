# What the fixes of 0.8.0 cost

[The manual](figures-of-0.7.0-and-0.8.0.md#what-the-fixes-of-080-cost) has the figures. Each ran in turn with `cb65bce4` on a virtual machine with 32 cores that ran nothing else.
The standard burst, the publish and the placements are of `759e5c75`, and the rest of `86493dc8`. Both came before the last fixes.

- The standard burst is 4 to 8% slower, and a publish among sites takes 0.4 s more, which is five round trips. Placements are within the noise.
- The first warm start of a series, and the first of three cold ones, took about 0.5 s more. Later starts did not. The cause was not traced.
- `sole-victims` takes 2.2 floors in both releases, with eight copies' worth read from the origin. The 1.13 to 1.19 that 0.7.0 published was of the earlier `2e5167ba`, so it was withdrawn.

## Runs that gave no figure

- The first series reached its limit of an hour, so 0.8.0 has only two runs of its cases.
- The first standard burst of 0.7.0 was stopped after 210 s, set-up included. The host took much of the processors' time in that run, and in the one that placed 2,064 starts a second.
- Limits of 90 s were too short for `sole-victims` and `agent.resident_start`, so the second series repeated them.
- `kubernetes.warm_pod --size 4GB` could not set up its cluster on that host with either release. A warm Pod is therefore not measured. By design it now waits for one read of its copy.
