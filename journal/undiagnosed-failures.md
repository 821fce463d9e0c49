# Failures of tests that were never explained

Release 0.5.0 left thirteen. These are the ones that have been looked into since, on one host.

| Failure | Finding |
|---|---|
| Fault seed 5101 | Clean on 852a3fd, with `--hosts --machines 4 --seconds 150`. The options of the run that failed were never recorded |
| Fault seed 5102 | Clean with the same options, once [a crash of the suite itself](bugs/sabotages_missed_and_staging_loop.md) was mended. With eight machines on an overloaded host, it had [a late reason](bugs/placed_start_has_no_reason.md), which is fixed |
| A starved controller's silent machine was offered too long | Traced and fixed. A starved restart is still slow, as the README says |
| A ramp of Pods took 1.51 copies from the origin | A relay that had finished dropped the peers behind it. That is fixed, but was measured again only on 44 nodes |
| Pods were told that no node had room | A force-deleted Pod's GPUs counted as taken, which is the likely cause and is fixed |

The others were not repeated. Most needed a host with a load of over 100, or separate machines.

## Controllers under libfaketime

A controller that runs under libfaketime sometimes exits at once, with "cannot run etcd: Invalid argument". That library breaks
`time.sleep` in Python 3.11, and `subprocess` sleeps if `etcd --version` has closed its output but not yet ended. The call is unchanged
since 0.5.0, and no real clock does this, so it was left alone.
