# The figures of 0.9.0

These are the runs behind [the manual's page](../docs/reference/performance.md). Live runs had a virtual machine of 32 AMD EPYC cores that ran nothing else, though its host had other tenants.
Unless a row says otherwise, the command is `bursts.releases WORKLOAD --seed N`, and the figure is the p99 wait in floors.

## One site

| Workload | Commit | Seed | Figure | Conditions |
|---|---|---|---|---|
| `standard-burst` | `7cbd4946` | 9520 to 9522 | 1.16, 1.18, 1.16 | Agents on 11 cores |
| | `86706088` | The same, in turn | 1.31, 1.19, 1.17 | Agents on 19 cores. The first run was disturbed |
| `standard-burst` | `f8e982b3` | 9650 to 9652 | 1.166, 1.163, 1.168 | 14.7, 14.9 and 14.3 cores busy, with agents on 11. They read 0.3 to 0.4 copies from the disks |
| | `86706088` | The same, in turn | 1.207, 1.179, 1.176 | 24.1, 23.6 and 23.1 cores, with agents on 20. They read 2.3 to 2.5 copies |
| | `a256489c` | The same, in turn | 1.950, 2.077, 2.126 | The origin sent 1.10, 1.45 and 1.37 copies |
| `sole-victims --mirror`; `deep-disks` | `f8e982b3` | 9660 to 9662 | 1.146, 1.124, 1.157; 1.150, 1.119, 1.143 | Four cores each, beside the next row and `sites-burst`. [Earlier commits](where-the-time-goes.md) took 1.07 to 1.10. We did not find out whether the code or the neighbours make the difference |
| `sole-victims` | `f8e982b3`; `86706088` | The same | 5.24, 5.09, 5.33; 4.72, 4.62, 4.74 | Both releases at once, on four cores each |
| `slow-machines` | `eccce5f4` | 9611 | 1.178 | 14.6 cores busy |
| `killed-halfway` | `eccce5f4` | 9612 | 1.2002 | 15.0 cores |
| `three-bursts` | `eccce5f4` | 9613 | 1.1696 | 14.2 cores |
| `narrow-racks` | `eccce5f4` | 9614 | 1.1745 | 16.3 cores |
| `bf16-burst` | `0a834fb2` | 9621 | 1.186 | 16.4 cores |
| `parts-burst` | `0a834fb2` | 9623 | 1.114 | On 24 cores, beside `agent.resident_start` |
| `sole-victims --mirror`; `deep-disks` | `eccce5f4` | 9610 | 1.163; 1.124 | Four cores each, while others' set-ups kept over half of the host busy |
| `deep-disks-large`; with `--mirror`; `deep-disks-origin-away` | `eccce5f4` | 9610 | 4.64; 1.184; 1.171 | The same |
| `deep-disks-in-a-row --mirror` | `eccce5f4` | 9610 | 1.097 | Eight cores, beside `release-stream` |
| `deep-disks-large --mirror`; `deep-disks-origin-away` | `0a834fb2` | 9620 | 1.203; 1.160 | Four and eight cores, beside the runs among sites |
| The same two | `603f1085` | 9632, 9634 | 1.109, 1.111; 1.140, 1.155 | Six cores each, with under 3 of 32 busy |

## Sites

| Workload | Commit | Seed | Figure | Conditions |
|---|---|---|---|---|
| `sites-burst`; `sites-one-dies`, among the others; `sites-one-gateway` | `0a834fb2` | 9620 | 1.200; 1.345; 1.970 | Side by side on 8 to 12 cores each, with 10 to 12 of 32 busy. The origin sent 1.03, 1.79 and 1.36 copies |
| `sites-burst` | `f8e982b3`; `86706088` | 9660 to 9662 | 1.154, 1.187, 1.234; 1.647, 1.738, 1.939 | In turn on 16 cores. The origin sent 1.01, 1.08, 1.08; 2.11, 1.69, 1.93 copies |
| `release-stream` | `0a834fb2` | 9620 | p99 of 1.6, 2.0, 2.9 and 2.7 s | The sites took in 0.438, 0.475, 0.474 and 0.471 copies |
| `sites-one-dies`; `sites-one-gateway` | `603f1085` | 9630 | 1.695; 1.371 | The hypervisor withheld 10 to 14 cores |
| The same | `603f1085` | 9632, 9634 | 1.274, 1.194; 1.188, 1.110 | 12 and 8 cores, with 10 to 12 of 32 busy. The origin sent 1.19, 1.15; 1.15, 1.00 copies |

The site that dies took 56 to 65 s.

## Other benchmarks

| Command | Commit | Result |
|---|---|---|
| `agent.many_versions --runs 1` | `eccce5f4` | 8.83, 9.97, 8.79 s |
| | The code of `691ad886`, in a later series | 6.17, 6.16, 6.06 s |
| With `--count 3000` | `4aebdf58` | 52.7 s, of which asking took 28.8 |
| `transfer.relay --gib 4`, bare loop and encrypted, on 8 cores; on 16 | `0a834fb2` | 5.00 and 4.44; 4.69 and 4.48 GB/s, as medians of three. The bare loop had eight threads in both |
| | The code of `691ad886` | 5.31 and 5.12; 3.88 and 5.07 GB/s |
| `transfer.origin start` | `603f1085` | 3.47 s on 3.47 cores, with 1.0 origin copies |
| `transfer.cold_start --gbit 50 --touch --no-verify`, with a near origin, on ext4 and four loaded cores | About `691ad886` | 1.04 core-seconds for each GB with 4.3 GB, and 0.86 with 10 GB |
| `publishing.publish standard`, 128 MiB, without a mirror; with one | `eccce5f4` | 0.23, 0.26, 0.25; 0.38, 0.39, 0.35 s |
| `control_plane.load balance peak` | `0a834fb2`; `603f1085`; `4aebdf58` | 3,559; 2,929; 2,450 a second, with 0, 18 and 430 calls that failed. The hypervisor withheld 1, 10 and 254 core-seconds |
| `slow` | `eccce5f4`; `603f1085` | The longest answer took 3.79; 3.20 s. In the first run 86 machines were called silent, and none dead |

The simulations had seeds 9601 to 9603, and that of standbys 9601.

## Runs that gave no figure

- `release-stream` at `eccce5f4` moved up to 30 whole copies into a site, and updates waited 197 s. The benchmark was at fault, since it published each release without its base.
  That run and one of `deep-disks-in-a-row --mirror` had first passed a limit of 270 s, while the benchmark started a process to publish each of 450 versions. Both faults are fixed.
- `agent.resident_start` passed a limit of 80 s, `transfer.origin start` one of 25 s three times, and `kubernetes.pods standard-burst` one of 220 s. Each limit included the set-up.
- The Pods passed limits of 330 and 350 s too, while the hypervisor withheld about 1,000 core-seconds each time.
  At `f8e982b3`, with 58 withheld, they began to play after 116 s and had not ended at 330 s. With 11 machines on two loaded cores all ten Pods mounted the right bytes, in 2.09 floors.
  The same on 0.8.0, with seed 5 and beside a run of the test suite, took 3.05 floors and 3.48 origin copies.
- With seed 9630, the same disturbance took `deep-disks-large --mirror` and `deep-disks-origin-away` past a limit of 170 s. 3,000 versions passed one of 130 s, and `cold` after the disturbed `peak` one of 140 s.
- The third seed of `world` passed the limit of 25 minutes for all three, on a loaded host, and was run again.
