# Checks that were replaced

| Script | What changed | Replacing test |
|---|---|---|
| `upgrade_hands_out_refused_origin_token` | It upgrades from 0.4.0, and an upgrade now begins at 0.6.0, whose origin takes machines' tokens | `tests/system/install/test_upgrade.py::test_nodes_of_an_earlier_release_are_refused_by_name` |
| `new_cluster_locks_out_machines` | It restores another cluster's backup, which now needs `--take-over` | `tests/system/catalog/test_restoring.py::test_a_new_cluster_takes_over_the_machines_of_a_lost_one_with_their_servers` |
| `pip_upgrade_fails_starts` | It installs this release under an agent of 0.3.0, which is now refused | `tests/system/install/test_upgrade.py::test_an_old_agent_starts_servers_between_the_install_and_its_restart`, from 0.6.0 |
| `upgrade_moves_etcd_too_early` | It upgrades from 0.4.0 unless it is given `--from=4b9c9a41` | `tests/unit/etcd/test_programs.py::test_the_first_to_leave_the_old_series_hears_all_five` |
| `rotation_leaves_the_origin_write_token` | It looks for the token's name only in the pages directly under `docs/`, and the runbook is now in a folder | `tests/contract/install/test_withdrawn_tokens.py::test_the_manual_rotates_every_token_file_of_a_controller` |
| `crash_at_launch_fails_placed_start`, `docker_mount_stays_writable`, `early_server_loses_its_folder_on_xfs`, `hung_server_offered_when_agent_returns`, `outgoing_connection_takes_servers_port`, `resident_copy_on_rotten_disk`, `stuck_worker_is_never_replaced` | Their servers make files directly in the folder of the runtimes file, which is [now refused](bugs/replaced_folder_stays_open.md). Copies that use a subfolder, with the same checks, each passed once | Those that their entries in `bugs/` name |
| `publisher_deletes_another_teams_files` | It finds the files by a listing, which [a team's pass no longer gets](what-a-pass-may-read.md) | Those that [its entry](bugs/publisher_deletes_another_teams_files.md) names |
| `token_of_a_fast_clock_outlasts_its_revocation` | It revokes a token in a site that is cut off from the origin, which takes effect but is now answered with 503. A copy that accepts that answer passed once | The one that [its entry](bugs/token_of_a_fast_clock_outlasts_its_revocation.md) names |

## The older scripts on 0.9.0

Each script that had shown a bug of an earlier release ran once, on 7cbd4946 or d89c3710 and on a busy host. Their controls did not run. Of 476, 449 passed unchanged. Those that could not start a thread while the host had run out of them ran again. The table above covers 14 of the other 27, and the adapted copies that it names passed again. These are the other 13. A model that had not adapted them read each copy that ran, but for that of `token_of_a_fast_clock_outlasts_its_revocation`.

| Script | What changed | Replacement |
|---|---|---|
| `damaged_copy_returns_after_restart`, `relisted_damage_costs_the_sound_copy` | A server on a damaged copy is now stopped | Copies whose starts say `keep_if_damaged` passed |
| `rotten_record_loses_a_version_at_a_restore` | It expects one folder at the origin, which now has two | A copy with `--mirror none` passed |
| `interrupted_save_blocks_purge` | The daily sweep, and no longer a purge, deletes what an interrupted publish left | A copy that lets midnight pass saw the files go. **It is weaker:** the space comes back up to a day later |
| `forced_purge_deletes_an_absent_sites_file`, `takeover_locks_other_sites_out` | See their entries in `bugs/` | A copy with the sites swapped passed, as did one that follows today's runbook |
| `drain_never_ends_beside_a_holder_in_memory` | It wants the whole file on the disk, where a base and a delta suffice. It says the same of 0.8.0 | A copy that reboots the machine and starts the version passed |
| `kept_release_is_lost_at_a_reboot` | An idle release is now evicted with its base, so its set-up fails | `test_a_release_that_no_disk_has_room_for_cannot_be_kept` |
| `relaunch_waits_for_a_whole_read` | [No agent can meet it](bugs/relaunch_waits_for_a_whole_read.md) | The test that its entry names |
| `old_agent_cannot_assemble_parts`, `old_agent_drops_a_starts_team`, `old_client_cannot_back_up`, `priority_on_old_agents_ends_replacement` | They run programs of releases before 0.8.0, which are no longer supported | `test_nodes_of_an_earlier_release_are_refused_by_name` |

## Tests of the catalog and the scheduler that changed in 0.9.0

A model that wrote none of these changes checked each against its promise.

| Test | What changed | Verdict |
|---|---|---|
| `commit_checker.check_group` | A group's survivors may drain beside a lost server | It was too loose, since it allowed that for any server with a reprieve. It now asks for one that is draining or that an operator has given up. Asking only for the first failed on seed 43 of the groups, where the leader had yet to learn whether that machine was heard, and so rightly drained |
| `test_returns`, `test_group_life` | A group drains if a member that is heard is declared dead | They hold. The group must stop serving at once, and a silent member still gets no drain |
| `test_exact_clones` | A physical machine's reboot gives `lost` | It holds, by promise 3.10. A new case keeps `failed` for the same boot |
| `test_ordering` | A later rule of 0.7.0 no longer replaces another | It holds, since the safer rule stays and no program of 0.7.0 can run |
| The story of a cordon while the origin is away | The cordon is asked for once the origin is back | It holds, since it also asks that nothing starts until then |
| `test_uncounted` | A node that shows no GPUs counts as the widest | It is stricter |
| `test_departures` and its fixture | Holders are custodians that nobody can relieve | It holds. That is the state in which a drain makes these checks, and one test covers holders outside custody |
| `test_slow_holders`, `test_warming`, `test_parts`, `test_chart_upgrade` | They lost the cases of 0.6.0 and 0.7.0 | They hold, since those programs are refused. A rollback of the chart to 0.8.0 is still tested |
| `test_the_scrub_finds_rot_that_no_machine_has_met` | It tested the audit's own scrub, which [the fleet's](mirrors.md) replaced. That left no check of a scrub without a mirror | `the_scrub_finds_rot_with_no_mirror_and_no_holder` in `tests/support/simulation/store_stories.py`, which needs no holder either |
| The simulation of memberships | A start in a cut was charged with the time that its agent needed to return from the step before, so each step now waits for the agent | The same, which gives that return 4 s. The longest in 18 seeds took 2.8 s |

## Servers on damaged copies, and denied objects

A model that wrote none of these changes checked them.

| Check | Verdict |
|---|---|
| The simulation's referee and the fault suite's `ended_without_cause` excuse the stop of a plain start on wrong bytes | Right, but neither demanded it. The fake agent now does at every report, and so does `kept_on_damage` |
| The fleet's `due_restarts` leaves out replicas with attachments | Right, but its own test still allowed their restart. `restarted_without_attachments` now forbids it |
| The fake agent's loss of power no longer heals rot | Right. Without the change, both failing seeds blame a launch on a file whose bytes are sound |
| `test_random_lives` lets a millisecond pass before a start | Right. Without it, the failing seed has the disk's check, the rot and the start at one instant |
| A bare denial of an object in place is no longer a loss | Right. The test now also demands that the check before an eviction fails |
| `test_none_comes_with_a_path_that_is_named` | Two of its paths now [fail the start](bugs/output_under_a_dot_folder_vanishes.md). A new test has a script try them, and makes the same search for secrets |
## Tests of evictions and evidence that changed in 0.9.0

A model that wrote none of these changes read each against its promise.

| Test | What changed | Verdict |
|---|---|---|
| `test_custody`, on a custodian that leaves another | It needs a look, and the other's read only if the origin is away | It holds for promise 2.5, and a loss beside a rotten custodian is still tested. It asks less than 0.8.0 did: rot at the origin beside a rotten custodian is now among [the limits](../docs/concepts/last-copies.md#limits) |
| `test_custody` on reading ahead, `test_shared_proofs`, `test_turns`, the turns in `test_shared_names` | Deleted with that code | They hold. `test_reserve` shows that no proof outlasts its eviction, and `test_confirming` that no look counts where a read has found rot |
| `test_old_evidence` | Rot that follows a read must be found by the next question | It is stricter, and was an xfail |
| `test_resumed_proofs`, `test_slow_proofs`, `test_proof_traffic` | They run against an origin that does not hash | They hold for stores that are read whole. No test resumes a broken hash at the own origin |
| `test_mirrors`, `test_disk_faults` | They ask the agents' own evidence, and both kinds of read | They hold, or are stricter |
| `test_last_copies` | A start that awaits its victim is fetching | It holds, since it also asks that the victim stays |
| The simulation of losses | Every holder counts for custody, and it has head starts, crashes and pinned victims | It is stricter. Its new check of the reserve excuses the copies that the manual spares, and takes the agent's word for marked ones |
| `test_rebuilding`, `test_costs` | Caps leave room for the reserve, and waits follow the table of evidence | They hold. The rebuilds still need an eviction |
| `test_in_memory` | A base goes only with its release, so a release without one comes from a purge or from 0.8.0 | They hold. The deleted xfail can still happen after damage to a base, or on a disk that 0.8.0 left |
| `test_regression`, on refusals | Its allowance over the rival rose from 0.3% to 0.4% of the starts | It is looser, and was raised because its one seed failed. Seeds 1 to 4 show no regression: 171 refusals in all, against 170 in 0.8.0 and the rival's 177 |
| `test_custody`, on the order of victims | A start may take a long idle last copy before a marked one | It is the test of 0.8.0 again, which needed a read ahead for that. The evidence is the same. No unit test has a disk whose reserve holds any version |
| The judge of retention | A tag whose publish was repeated in another site displaces none | It holds, since the rule is that of 0.8.0 and the check of what must stay is unchanged. It takes the catalog's word for which tags those are |
| The simulation of memberships | The agent has 4 s to return, before a start has its 2.5 s | It is looser than one limit for both, but each is bounded, and no promise names a time for that return |
| The simulation of deadlines | An agent that was away at its deadline has the 10 s that the manual gives it to hear of orders. Seeds 123 and 245 failed without that | It holds, since the wait ends with the first orders. It also excused a deadline that was set on the machine itself, for which no agent waits, and no longer does |
| `test_warm_starts` | Its server states the length of its answer, so one that SIGTERM cuts short is no answer. It used to count as a wrong hash: 12 runs gave nine empty answers and no other wrong one | The inference holds. The one wrong answer of the failed run ended 3 ms after the copy was withdrawn and 3 ms before its server's end, and those of the second before were right. The change also hid a server that cannot read its file, which counts as a wrong answer again |
| `test_logs` | Lines may be dropped in several gaps | It holds. Every line must still be kept in order or counted, and some must be dropped |
| `test_changing_machines`, `test_stalled_watch` | A listener takes its port on every address, and the gate controller may watch PersistentVolumes, as in the chart | They hold, with the same assertions |
| `test_chart_upgrade` | The test of plain mounts deletes the CSIDriver before its upgrade | It holds, since the test of a rollback still upgrades without that step |
| `test_teams` | `spans` and `made_for` name nothing, and `read_cache` is not logged | It holds. `made_for` is only compared, and the start that is read is checked against the team |
| `test_cancelled_mounts`, `test_buckets`, `test_real_kubelet`, `test_hooks` | A stub has one more argument, and the others have more cases | They hold |
| `test_hub_cache` | A reload's hook finds the old copy under no name | It is stricter, and was changed by the model that checked it |
| The scripted fleet of reloads | A standby's hook needs no drain | It holds, since the judge of standbys times the drain before a replica becomes one |
| The judge of standbys, in the networked worlds | An activation may be of the release before its commit, since a commit can hold a higher count and then a new release | It was looser than it had to be, and passed an old release in the very commit of a change. Now the activation's stamp must precede the deployment's revision |

## Tests of restores, rolls and write-back that changed in 0.9.0

A model that wrote none of these changes checked each against its promise.

| Test | What changed | Verdict |
|---|---|---|
| The judge of rolls | It left restarted replicas out of the canary's count and the retry's | It did not hold for canaries, and hid [a bug](bugs/restart_doubles_a_canary.md), so they count again. It holds for a halt, where no promise bounds a retry that is being replaced |
| `test_mirrors` of an installation | It expects the refusal of a promotion, and then forces it | It is stricter. The refusal must name no lacking version, which is what the unforced call showed |
| The simulation of promotions | It waits for the promoter's records before it saves | It holds. The runbook says that nothing is saved until then, the wait is bounded, and the other callers still save during it |
| The breakages in `test_promotions` and `test_disasters` | One also switches off the reading of mirrors' lists, and one has a new argument | They hold. Each must still be noticed as the same violation |
| `test_heartbeats` | It supplies the proxies' echoes where four or more machines are gone | It holds, but the lagging controller never got an echo. It now has an old one |
| `test_drills` | It waits for a new cluster's last list before it counts the drill's writes | It holds, since it still compares every byte while production runs. It saw only the origin's first folder, and now also looks for the drill's lists in the second |
| `test_store`, on a member without a quorum | It waits until the others' threads have stopped | It holds. That only makes sure of the fault |
| `commit_checker.check_group`, as it now stands | Any reprieve counts on a machine that an operator gave up | It holds. Each survivor must still have a time to stop, and the group must be out of the endpoints. `test_returns` tells heard members from silent ones |
| `test_write_back`, on a disk as fast as the link | It allows no pause at all, where it allowed short ones | It is stricter. It now lets the first rest begin before it times that, which a busy host could have reversed |
| `slow_return` of the fault suite | After a restore, starts are excused while a fault at the origin lasts and the catalog says that it awaits the origin | Not yet checked by another. In the run of seed 902 that failed, the origin trickled for 22 s from before the restore's end, and a start was served 0.7 s after that |

## Tests of retirements and purges that changed in 0.9.0

A model that wrote none of these changes checked each, except the last.

| Test | What changed | Verdict |
|---|---|---|
| `_promote_and_retire` of the stores' stories | It tries a retirement up to three times | It holds. Only `not_yet_lasting` is retried, as that answer asks, and the stories still begin from an acknowledged retirement |
| `a_restore_on_an_emptied_origin_learns_from_the_mirror` | It expects the wait for an operator, and then forces it | It is stricter. The retirement must be known before the force, and every earlier assertion stays |
| `test_retention` among sites | The absent site may be named for each tag, and not only in the rule's problem | It holds. That site saved one tag and started the other, so either answer is right, and it now also asserts that nothing was purged |
| `play` of the simulations | It ignores a logged error with `GeneratorExit` anywhere in its chain, and not only as its direct context | It is a little looser, since a live generator's cleanup can log such an error too. No judge's assertion goes that way, and the first error of such a chain was ignored already |
| The simulation of names | It retries a forced retirement that was told that it holds only in its own site | It holds. Release 0.8.0 gave that answer too, nothing was acknowledged, and the retry comes once, after the faults |
| The simulation of attachments | It repeats an attach once the only replica that refused the new version has gone | It is looser. The scheduler of 0.8.0 waited there too, but the manual says so only since this change. The case is narrow: the refusal is shown, and every other replica still serves the old version |
| The simulation of mirrors | Its publisher no longer counts on a copy whose bytes have rotted | A real one reads the copy first. It marks nothing, so the product must still find and mend the rot. Not yet checked by another |

## Tests of forgotten machines that changed in 0.9.0

A model that wrote none of these changes checked each against its promise.

| Test | What changed | Verdict |
|---|---|---|
| `test_proofs`, on a guest's silent machine | The machine is given a start that it cannot fetch, where a `warm` followed its silence | It holds, with the same refusal. A silent machine is told of no `warm`, so that copy could not be there. The old check is still tested in `test_departures`, on inventories of 0.8.0 |
| The simulations' `FakeTrust` | Its proofs have the form of real ones | It holds. Another authority's proof is still refused, and a malformed one still raises `ValueError` |
| `test_departures`, `test_machine_tokens`, the stories of restores | They only gained cases | They hold, but missed [deltas](bugs/errands_leave_out_deltas.md) and [publishers' tokens](bugs/put_back_origin_keeps_a_revoked_token.md), which now have cases |
| The simulation of ageing | Its lines were wrapped | It is the same |

## Tests that changed with failed hardware

| Test | What changed | Verdict |
|---|---|---|
| `test_at_most_a_third_of_the_live_machines_are_set_aside` | Its witness stays alive, and keeps coming up | It holds, and still fails if the limit does not follow a fleet that shrinks. It was the only test of a witness that has died, which now has its own |
| The judge of standbys, on cordons | In a batch, the machine may have been active only before the commit | It is looser, and must be, since a commit does not show whether the cordon or the activation came first. `test_none_is_activated_past_a_cordon_of_the_same_commit` covers the order that it would now miss |
| `test_disk_contract` | `RemoveSpare` must raise where it keeps the file | It is stricter. The link that follows still shows that the file stayed |
| `test_a_machine_whose_only_free_gpu_is_bad_stays_in_use` | The GPU goes bad after the others have started, and is set aside only at a failure that follows the success elsewhere | Not yet checked by another. The old order of events was also that of an outage, and the machine must still stay in use |
| The breakage in `test_hardware` | It switches off `_is_proven`, since the witnesses are now only a part of the proof | Not yet checked by another. It must still be noticed as the same violation |

## Tests that changed last before 0.9.0

A model that wrote none of these changes checked each one. Changes that only add cases or follow a new name are left out.

| Test | What changed | Verdict |
|---|---|---|
| The judge of storms | A replica on a rotten copy is excused only once an agent has stopped it for that | It is stricter. The referee still requires wrong bytes for such a stop |
| The judge of mirrors | A file that the mirror had to clear is no longer excused | It is stricter |
| The simulations' clock | Listings pause by the simulated clock | It holds. Pauses by the real clock came only on a busy host, and kept a seed from repeating |
| `a_mark_puts_no_round_trip_before_a_first_use` | The network has no rare delays, and the limit falls from 1.2 s to 0.7 s | It is stricter. A second round trip to the store still takes 1.2 s |
| The simulation of hardware | Two models fail on the bad GPU, and a machine may be closed to the bad model alone | It follows the new rule, and so allows more for the bad model. It is stricter for all others, since two new bad models imitate bad hardware |
| The breakage in `test_hardware` | It switches off `common_models`, and no longer `_is_proven` | It holds, now that the unit tests of the next row guard `_is_proven` again |
| The tests in `test_bad_gpus` that expect nothing to be set aside | Nothing, but one model's failures can no longer set a GPU aside | **They had become looser.** Without `_is_proven`, 1 failed where 12 had, and without `LEAST_ODDS` or `_setup` none did. They now also require that no GPU is named, and 13, 1 and 1 fail. The checker made this change |
| The tests in `test_bad_gpus` that expect a GPU to be set aside | Two models take turns. Under one deployment the GPU is only named | They follow the new rule, which does less for a fleet with one model. In 400 s a deployment that filled its fleet lost 71 servers on that GPU, where it had lost 3 |
| The fault suites of reloads and standbys | They share their command line | They are the same, with the same defaults and judges |
| The judge of storms, while the catalog is away | Each replica on sound bytes must have a server again, where the count had to be the same | The old check failed seeds 7004 and 8006, in which a copy had rotted. No server may be launched on that, as `test_none_runs_on_a_copy_that_was_damaged_since` requires. The checker made this change, and the next section has another's verdict |
| `test_steps_are_put_off_for_longer_only_while_nothing_but_a_line_waits` | It was deleted | It went with the longer rest that it tested, which no promise needs |
| `test_departures`, on the list of other versions | It waits for any listing, and tells the list of a purge as the catalog would | It holds. The answers that it asserts are the same |
| The simulation of ageing | A site's set of unlisted purged names may grow | It is looser by one name for each purged version, as for the other lists of such names. A cluster that is no site is no longer checked for that growth |
| The simulation of rules | A version's files may stay if a removed site has left its note at the claim | It is looser, but only in what may stay. That site can still import the version, so its files must be spared |
| `test_an_origin_that_is_put_back_soon_regains_its_newest_revocation` | It deletes the revocation before the mark of the last comparison | It is as strict, since the same keys go and the same one must come back. The old order let the controller write the mark again between the two deletions. No snapshot has that state, but a file-by-file backup or a restore during a comparison can, which is now a known issue |
| The stories' processes | They end without finalising | It holds. A story that fails raises before that, and its process still exits with an error |
| `test_a_replica_on_a_rotten_copy_is_judged_until_its_agent_finds_the_rot` | It rots the copies itself, with the same seed and assertion | It had relied on that seed's rot, which a later change of the schedule took away. It still fails with the old excuse. The checker made this change, and the next section has another's verdict |

## A second check of the last changes

A further model, which wrote none of these four changes, read each against its promise and broke what it judges.

| Test | What changed | Verdict |
|---|---|---|
| The judge of storms, while the catalog is away | Each replica on sound bytes must have a server again, and there may be no more than before | It is right. For sound replicas it is stricter, since it now goes by name. It is looser for a replica on a rotten copy, and must be, since the old check demanded a launch that the first promise forbids. With no restarts allowed, it fails three of four seeds |
| `test_a_replica_on_a_rotten_copy_is_judged_until_its_agent_finds_the_rot` | It rots the copies itself | It still fails if rotten replicas are excused from the start. **But it also passed with its breakage taken out,** since the judge then raises the same error 25 s later, as the next paragraph explains. The error must now come within a second. This checker added that condition |
| `test_a_refusal_after_the_claim_leaves_the_outcome_unknown` | It has an empty `CatalogState` instead of a mock | It holds. The path and both assertions are the same |
| The stories' processes | They leave by `os._exit(0)` once the story has returned | It holds. `play` raises every failure before that, and the story's folder is removed first. A story that raises still exits with 1 and its traceback. Only errors during finalisation are lost, and those never set the status, except by a crash |

The judge of storms is too strict in one case. If a cut heals and an agent finds rot under a `lost` replica before that is adopted, it rightly stops the server. The referee counts the server as one that was
told to stop, so the judge does not excuse it. That can raise a false alarm on a new seed, but hides no fault, so it was left alone.

## Scripts that were replaced after 0.9.0

A model that wrote none of the replacements read each one.

| Script | What changed | Replacement |
|---|---|---|
| `backlog_stops_retain_while_a_site_is_away` | It demands a purge while a site is away, and a purge now [waits for every site](standing-consents.md) | `a_rule_takes_a_backlog_although_some_site_is_always_away`. **It is weaker:** it has 150 tags and no mirror, where the script has 300 and a mirror. The script itself purged all once the cut was healed |
| `far_site_never_purges_beside_an_absent_site` | The same | `a_purge_stands_until_the_last_site_has_been_heard`. **It is weaker,** since no site in it is far from the stores. The script passed with a heal added |
| `refused_join_blocks_purges_beside_an_absent_site` | The same | `a_retirement_stands_and_acts_wherever_it_is_heard`. **It is weaker,** since it has no refused join. The script passed with a heal added |
| `seaweedfs_looks_rolled_back_to_every_site` | The same | That story, and the listing's case in `test_bucket_contract.py`. Together they are as strict |
| The control of `save_during_a_promotion_stays_in_the_old_origin` | It promotes while a site reaches the origin, which is [now refused](voted-promotions.md) | Four stories in which the origin returns at each step of the vote. They are stricter |
| `unkillable_server` | Its runtime names a file on a dead FUSE mount, so the launch waits | A copy that lists the mount under `expose` passed. Not yet checked by another |

## Tests that changed after 0.9.0

Three models that wrote none of these changes read them. Those that only add cases or follow a new name are left out.

| Test | What changed | Verdict |
|---|---|---|
| `test_priorities`, on a small fleet | Its limit rose from 1.15 to 1.65 floors, and it has a new case for stores that are read whole | It was looser, and fitted to the cost of [evicting on no look](no-eviction-on-a-look.md). Since [starts come first](start-first.md), the limit is 1.15 again for every kind of store |
| `test_costs`, `test_custody` | A copy beside a custodian needs a proof, and no longer a look | They hold, since the look was the bug |
| `test_bounds`, on memory | Nothing, but a holder now admits 3,072 connections | **It proves less,** since it opens 96 |
| `test_allow_list`, `test_ordinary_runtimes` | A mount is exposed, and a script's write became a read | They follow [the new rule](only-settings-give.md) |
| `test_gpu_names`, `test_direct_reads` | GPUs are numbered as Docker does, and the ring is uvloop's | They hold |
| `test_page_locks`, on moved pages | It holds the pages, and no longer trusts the kernel to keep them | It holds. The lock and the check for rot are the same |
| `test_chart_upgrade`, on plain mounts | It was deleted with those mounts | It alone showed that an earlier Pod is kept from rot, which a new test now shows |
| The stories of absences | Those about usage markers went | **They were weaker in two places.** A retirement after a consent has its story now. No story has a promotion while a request stands |
| The simulations of losses and promotions | They excuse less | They are stricter |
| `test_drills`, `test_damage`, `test_store`, the simulation of setbacks | They wait for more of the set-up, or spoil other bytes | They are as strict |
| The download of etcd | Any later patch of 3.5 passes | It is looser on purpose, since users get Debian's newest |
| The judge of rollouts | A second rollback must undo the first, even if that release has not served | Not yet checked by another |
| `test_restoring`, on a replaced release | It waits for the rolls before it stops their machine | Not yet checked by another. Otherwise the second machine could rightly finish a roll before the restore |
| `test_https` | It holds its ports until the controller has them | Not yet checked by another. No assertion changed |
| `RealCluster.await_ready` | Its client waits as long as the helper does, and no longer 9 s | Not yet checked by another. Two tests of the kubelet call it as a controller's process starts, and on a busy host each once ran out of a time that is shorter than the promised 15 s |
| `test_operator_slips`, on a replacement that was cut short | It expects a sole controller in `cluster.json` beside its successor | Not yet checked by another. It had demanded [the bug](bugs/replacing_a_sole_controller_cuts_off_its_operator.md) |

## Tests that changed with the work on speed

Nobody but their authors has read these yet.

| Test | What changed |
|---|---|
| The referee of the simulations | It excuses only a start that a fault has struck, and a bare `stalled` only within 5 s of a fault. It is stricter |
| `test_costs`, `test_head_start`, `test_departures`, `test_proofs`, and one of `test_damage` | They are of starts that wait for their victims, so their agents now have too little memory to start from. `test_costs` also demands one fetch's time with memory |
| `test_damage`, on a last copy; `test_real_disk` | They wait for the eviction or the write, which may now follow the start |
| `FakeDisk`; the policy tests' `Cluster` | A rename may replace a link into memory, as on a real disk. Orders have format 6 |
| `a_neighbour_that_is_merely_down_delays_nothing` | It demanded [a loss](asking-the-neighbours.md), and became `a_neighbour_that_is_down_delays_only_older_versions`. Five older stories run with the question turned off, so that they still test the records |
| `a_consent_ends_once_its_asker_is_removed` | It demanded [a lost request](bugs/standing_request_is_lost_with_its_asker.md), and is now only of a rule's consent |
| `test_a_teams_pass_uploads_no_file_that_is_there` | It demanded the reuse of another team's file, and now that of the team's own |
| The sabotage of absences | Its eight seeds run four at a time |
| The sabotage of storms, `fewer replicas serve` | **It was changed after it failed.** One seed in eight had noticed it, and that seed shifted. It now has a scene that all four seeds notice, and a control |
| The sabotage `awaited-briefly` | It follows a line that moved |
| `test_large_fleets` | A start among 2,000 registrations must be taken in the next step, and no longer within 10 s |
| `test_false_listings` | Its gateway also spoils the origin's call that lists many files, and each test runs with and without that call |
| `test_sessions`, `test_progress`, `test_open_long_calls`, `test_overload` | Their stand-ins send inventories, echoes, beats and reports as real nodes do |
| `test_packed_manifests`; the census of ageing | They no longer read a library's counters. The census lists the cache of unpacked manifests as capped, and, **after it failed,** a new cache of releases' hashes that `MAX_RELEASES` caps |
| The simulated surroundings | Two more modules of the origin get the simulated clock, without which a seed did not repeat |
| `test_stored_data`, for 0.9.0 | **It was changed after it failed.** It removes the backup's mirror, which is gone, as the runbook says. A random address had decided whether the restore waited for that mirror, which is an open bug with its own test |
| `test_shielded_servers` | It finds its server by the address too. In one run, a second process of the host had that start's id |
| `test_missed_changes` | It waits until a stopped controller counts as absent before it restores without it |
| `test_upgrade`, on refused nodes; `test_provenance` | Controllers of 0.8.0 get their publish from their own client, and the test of the fallback for them went with it. A web source is recorded by its host |
| The stand-in kubelets; `release-stream` | They mount all Pods at once, and ask again after `EAGAIN`. Its origin hashes more slowly |
