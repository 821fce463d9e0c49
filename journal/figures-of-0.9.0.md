# The figures of 0.9.0

These are the runs behind [the manual's page](../docs/reference/performance.md). Live runs had a virtual machine of 32 AMD EPYC cores that ran nothing else, though its host had other tenants.
Unless a row says otherwise, the command is `bursts.releases WORKLOAD --seed N`, and the figure is the p99 wait in floors.

## One site

| Workload | Commit | Seed | Figure | Conditions |
|---|---|---|---|---|
| `standard-burst` | `7cbd4946` | 9520 to 9522 | 1.16, 1.18, 1.16 | Agents on 11 cores |
| | `86706088` | The same, in turn | 1.31, 1.19, 1.17 | Agents on 19 cores. The first run was disturbed |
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

## Sites

| Workload | Commit | Seed | Figure | Conditions |
|---|---|---|---|---|
| `sites-burst`; `sites-one-dies`, among the others; `sites-one-gateway` | `0a834fb2` | 9620 | 1.200; 1.345; 1.970 | Side by side on 8 to 12 cores each, with 10 to 12 of 32 busy. The origin sent 1.03, 1.79 and 1.36 copies |
| `release-stream` | `0a834fb2` | 9620 | p99 of 1.6, 2.0, 2.9 and 2.7 s | The sites took in 0.438, 0.475, 0.474 and 0.471 copies |

## Runs that gave no figure

- `release-stream` at `eccce5f4` moved up to 30 whole copies into a site, and updates waited 197 s. The benchmark was at fault, since it published each release without its base.
  That run and one of `deep-disks-in-a-row --mirror` had first passed a limit of 270 s, while the benchmark started a process to publish each of 450 versions. Both faults are fixed.
- `agent.resident_start` passed a limit of 80 s, `transfer.origin start` one of 25 s three times, and `kubernetes.pods standard-burst` one of 220 s. Each limit included the set-up.
- The third seed of `world` passed the limit of 25 minutes for all three, on a loaded host.
