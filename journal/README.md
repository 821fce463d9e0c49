# The journal

Each entry records one design decision: the problem, the options with their numbers, what was chosen, and what failed. The [manual](../docs) describes
the product as it is now, and [performance.md](../docs/reference/performance.md) has the current figures.

An entry's figures are those of its day. Older entries also use the file and class names of their day, many of which changed in commit `2a8d2fe`, and
may name benchmarks that have since been deleted. Commit `2a279bf`, which is release 0.3.0, has all of those.

## Starting points

| Entry | Subject | Superseded |
|---|---|---|
| [prior-art](prior-art.md) | What the design takes from other schedulers and caches | |
| [baseline](baseline.md) | Commit `a256489c4535317725ea675ea10a8e790be605fa`, the first that worked end to end | |

## Placement and caching

| Entry | Subject | Superseded |
|---|---|---|
| [warm-copies](warm-copies.md) | The planner, and the value of a copy | |
| [charging-the-checks](charging-the-checks.md) | Custody in the simulator, the circles that it found, and wasting less on bursts | |
| [custody](custody.md) | Leases, and evicting with no read in front of a start | Reading ahead, by [reserve](reserve.md) |
| [reserve](reserve.md) | Keeping room, beginning a fetch ahead of its victims, and what each gains | |
| [custody](custody.md) | Leases, and evicting with no read in front of a start | |
| [evidence](evidence.md) | What each kind of store must show before a last copy goes, and hashing at the origin | |
| [mirrors](mirrors.md) | A second store: who knows of it, which store a fetch reads, and what a purge clears | |
| [attachments](attachments.md) | Records for 10,000 adapters, handing them over in a roll, and what routers are told | |
| [groups](groups.md) | What stands for a replica of several machines, and how one is replaced | |
| [failed-hardware](failed-hardware.md) | Noticing a dead drive, and the evidence that sets a GPU aside | |
| [standby-replicas](standby-replicas.md) | Replicas that stand by: their activation, their drain, and what a restore makes of them | |
| [reloading-rolls](reloading-rolls.md) | Rolls that keep their processes, and the time from a publish until all serve it | |
| [shared-caches](shared-caches.md) | Giving a compile cache to later replicas without a roll | |
| [existing-programs](existing-programs.md) | A Hugging Face cache for servers and Pods, claims on PersistentVolumes, and `pull` | |
| [inherited-caches](inherited-caches.md) | Compile caches that outlive a release but no rollback | |
| [parts](parts.md) | A part as a derived version, and trees for the files that ranks share | |
| [rebuilding](rebuilding.md) | A delta as a derived copy, and machines that rebuild as holders | |
| [one-place-to-ask](one-place-to-ask.md) | Forwarding calls, estimates, and starts that run in any site but never twice | |
| [one-set-of-names](one-set-of-names.md) | Importing versions, consent to retiring, and last copies among sites | |
| [releases-in-memory](releases-in-memory.md) | Sparing the drives: where such copies lie, and what they lease | |
| [retention](retention.md) | A standing rule for older tags, their order, and last uses | |
| [bytes-between-sites](bytes-between-sites.md) | Gateways, many connections under one stream, and trees among uneven sites | |
| [trees-among-sites](trees-among-sites.md) | A hundred sites: the bound, shallow trees, late and uneven sites, rates, and turns at the origin | |
| [full-disks-among-sites](full-disks-among-sites.md) | Head starts, checks, spares and gateways, traced in bursts among sites | |
| [paced-crossings](paced-crossings.md) | Links that queue and drop: why gateways and the origin's reader keep to a site's rate | |
| [holding-back](holding-back.md) | Letting a machine empty for a large replica | Its whole machines, by one-queue |
| [one-queue](one-queue.md) | Reserving GPUs in turn, booking groups whole, and preemption | |
| [standby-shares](standby-shares.md) | How standbys give way, and how idle GPUs are shared among them | |
| [quotas](quotas.md) | Holding a team to its GPUs without stopping its rolls | |
| [rolls-without-verdicts](rolls-without-verdicts.md) | Retries in place of trials, canaries, and claims that count GPUs | |
| [drains-with-a-deadline](drains-with-a-deadline.md) | `drain --within` and `leave`: who keeps the time | |
| [deployment-state-machine](deployment-state-machine.md) | Counts, rolls and rollbacks | Its halts and claims, and every bug about trials, by rolls-without-verdicts |
| [placement-and-warming](placement-and-warming.md) | The first planner | By warm-copies, except its last three sections |
| [reserve](reserve.md) | Keeping machines idle for bursts | By warm-copies |
| [deployments-identity-and-wishes](deployments-identity-and-wishes.md) | A deployment's identity, and copying it from its machines after a restore | |
| [sparing-a-replica](sparing-a-replica.md) | Keeping the base model up beside an adapter that ends servers | |
| [stale-evidence](stale-evidence.md) | How long evidence of other copies counts | |
| [no-eviction-on-a-look](no-eviction-on-a-look.md) | Why no eviction rests on a look at a store | |
| [restart-editions](restart-editions.md) | A restart as a roll to a new edition, and what guards a roll with no way back | |
| [standbys-as-replicas](standbys-as-replicas.md) | Standbys that go through the replicas' placer, and move when they crowd | |
| [start-first](start-first.md) | Starting from memory while the victims are checked | |

## Transfers

| Entry | Subject | Superseded |
|---|---|---|
| [fan-out](fan-out.md) | Striped trees | Its repairs and numbers of stripes, by fan-out-at-scale |
| [fan-out-at-scale](fan-out-at-scale.md) | Repairs in place, and more stripes | Its repairs and windows, by fan-out-time-budget |
| [fan-out-time-budget](fan-out-time-budget.md) | Packets and windows that fit a slow link | |
| [fan-out-rivals](fan-out-rivals.md) | The trees against a swarm and libtorrent | |
| [real-machines](real-machines.md) | Links that are capped from outside | Its rebuilding of trees, by fan-out-at-scale |
| [sites-on-real-machines](sites-on-real-machines.md) | Eight sites on separate kernels, with loss, cuts and power cuts | |
| [at-scale-on-real-machines](at-scale-on-real-machines.md) | A thousand replicas and a hundred sites on separate machines, and where their time goes | Its hundred sites, by origin-among-many-sites |
| [origin-among-many-sites](origin-among-many-sites.md) | What each site asks of the origin, and a hundred sites on separate machines | |
| [first-hop](first-hop.md) | Why the origin's readers held up their trees | Its throttle, by origin-reader |
| [origin-reader](origin-reader.md) | Reading distant object storage | |
| [throttling](throttling.md) | Sharing a store that refuses requests | |
| [slow-sources](slow-sources.md) | Leaving a source that trickles or cannot be reached | |
| [codec](codec.md) | Packing floating-point weights | |
| [delta-codec](delta-codec.md) | Coding a release against the one before, and what that adds to publishing | |
| [peer-frames](peer-frames.md) | Encrypted frames in place of TLS records | |
| [fast-links](fast-links.md) | More stripes on fast links, and why the origin's buffers have no huge pages | |
| [fewer-wake-ups](fewer-wake-ups.md) | An agent's processor time in a slow fetch, and around a launch | |
| [native-runs](native-runs.md) | Moving a run of chunks in one native call, and the cipher that allows it | By native-threads, but for the cipher and the hash |
| [native-threads](native-threads.md) | Native threads for a whole fetch, forwarding frames, more connections, and the budget for each GB | |
| [fresh-pages](fresh-pages.md) | Huge pages in place of reused ones, and freeing a victim beside the fetch | |
| [relay](relay.md) | Forwarding from memory, and the limit on cores | By native-runs, but for the limit |
| [fast-tls](fast-tls.md) | A native loop for TLS | By peer-frames and relay |
| [bounds-of-the-origin](bounds-of-the-origin.md) | Connections, buffers and hung disks at Weightline's own origin | |
| [one-reader-of-the-stores](one-reader-of-the-stores.md) | Tracing wrong bytes to a store, and telling a lost history's backups | |
| [the-origins-folder](the-origins-folder.md) | Later objects of the own origin go into bins, and none is moved | |
| [upkeep-of-many-versions](upkeep-of-many-versions.md) | Filling, flagging and clearing 70,000 small versions | |

## The agent

| Entry | Subject | Superseded |
|---|---|---|
| [store-without-blobs](store-without-blobs.md) | The layout on the disk | |
| [verify-before-pin](verify-before-pin.md) | Re-reading a copy, or trusting it | Its rule of 60 s, by memory-tier |
| [memory-tier](memory-tier.md) | Proof that verified pages have stayed in memory | |
| [warm-starts](warm-starts.md) | Locked pages, and one shared read of the disk behind a launch | |
| [many-small-versions](many-small-versions.md) | Thousands of pins on one machine, and what a stalled start waits for | |
| [pin-before-write-back](pin-before-write-back.md) | Starting before the disk has the copy | |
| [pins-and-adoption](pins-and-adoption.md) | Keepers as the record of a pin | A keeper for each pin, by pin-book |
| [compile-once](compile-once.md) | Publishing a server's compile cache | |
| [server-namespaces](server-namespaces.md) | What a server can see | Its deny list, by allow-list |
| [allow-list](allow-list.md) | An empty root for each server, and mounting a copy into it later | |
| [hooks](hooks.md) | Attaching, reloading and prestarting on a machine, and in vLLM | |
| [hooks-under-test](hooks-under-test.md) | Bad adapters, the order of a group's hooks, caches after a reload, and releases in quick succession | |
| [held-direct-reads](held-direct-reads.md) | Keeping a server in the page cache until the disk has been read | |
| [pin-book](pin-book.md) | Thousands of pins in one process | |
| [read-only-copies](read-only-copies.md) | Ways to stop a server from changing its copy | Its mounts, by server-namespaces |
| [around-the-fetch](around-the-fetch.md) | The time that eviction, writing and launching add | |
| [agent-threads](agent-threads.md) | An agent's threads and memory | Its reading of the origin, by origin-reader |
| [giving-up-private-copies](giving-up-private-copies.md) | Freeing a server's private files without taking them from it | |
| [who-is-shielded](who-is-shielded.md) | Which readers may start before the disk is read | |
| [one-pass](one-pass.md) | One read of a large copy for each start, and reading a fetch back as it arrives | |
| [no-lock-outlasts-its-holders](no-lock-outlasts-its-holders.md) | Why the deaths of both page lockers stay a limit | |
| [caches-stay-shared](caches-stay-shared.md) | Which caches servers share, and why overlays were taken back | |
| [proving-what-vllm-loads](proving-what-vllm-loads.md) | Checking a reload or an adapter inside vLLM | |
| [writes-are-no-reads](writes-are-no-reads.md) | Why a fetch's writes are no read of the disk | |
| [only-settings-give](only-settings-give.md) | Only a runtime's settings give a folder or the right to write | |

## Kubernetes

| Entry | Subject | Superseded |
|---|---|---|
| [pods-pins](pods-pins.md) | When a Pod's pin may end | |
| [container-starts](container-starts.md) | Holding a container back until its copy has been checked: NRI against a link through FUSE | |
| [steering-pods](steering-pods.md) | Scheduling gates and nominations | |
| [kubernetes-credentials](kubernetes-credentials.md) | The gate's own token, and how nodes enrol without one | |
| [controllers-in-pods](controllers-in-pods.md) | Running the controllers as a StatefulSet | |
| [one-read-for-each-container](one-read-for-each-container.md) | Which read of the disk a container may rely on | |

## The catalog and the controllers

| Entry | Subject | Superseded |
|---|---|---|
| [single-writer](single-writer.md) | The fence, whole-state messages and request keys | |
| [ageing](ageing.md) | A year of replacements: packed revocations, supplements to the lasting facts, and a census of leaks | |
| [errands](errands.md) | Recording what machines are told to fetch, so that `forget` checks only that | |
| [safe-rejoin](safe-rejoin.md) | A catalog replica whose disk may be old | Partly, by [reopening](reopening.md) |
| [reopening](reopening.md) | Resuming a quorum after a restart of all, and the default etcd | |
| [catalog-failover](catalog-failover.md) | Not waiting on a dead etcd leader | |
| [catalog-sizes](catalog-sizes.md) | Very large commits, and a full catalog | |
| [slow-and-returning-members](slow-and-returning-members.md) | Moving the lead off a slow member | |
| [adoption-after-restore](adoption-after-restore.md) | Servers that ran on through a restore | |
| [many-failures](many-failures.md) | Long cuts, an absent catalog, vanishing machines and power cuts | |
| [drills-and-takeovers](drills-and-takeovers.md) | Restoring another cluster's backup, and clusters that share an origin | |
| [control-plane-scale](control-plane-scale.md) | 10,000 machines | |
| [full-site](full-site.md) | Packed manifests, paced orders and quick restores with 70,000 versions | |
| [free-leader](free-leader.md) | Spreading agents over the standbys | |
| [overload](overload.md) | Bounding the leader's steps, shedding reports and advice, and the cost of a placement | |
| [starvation](starvation.md) | A controller that is short of CPU | |
| [trust](trust.md) | Certificates, tokens and enrolment | |
| [machine-identity](machine-identity.md) | Clones, and ends that stay final | |
| [name-look-ups](name-look-ups.md) | Slow name servers | |
| [bounded-steps](bounded-steps.md) | Keeping one step from unseating every leader | |
| [revocations-that-last](revocations-that-last.md) | Revocations that rest on no clock, and outlast a restore | |
| [absent-sites](absent-sites.md) | How an absent site blocks only the versions that it has | By standing-consents |
| [what-no-restore-can-know](what-no-restore-can-know.md) | Four limits, and why no design removes them | |
| [regular-backups](regular-backups.md) | Where the leader's hourly backups lie, and which ones stay | |
| [standing-consents](standing-consents.md) | Consents that stand, in place of usage markers | |
| [voted-promotions](voted-promotions.md) | Why a promotion's vote stands until the bidder's catalog has decided | |
| [roll-of-clusters](roll-of-clusters.md) | Telling that a store has lost another cluster's records | |
| [asking-the-neighbours](asking-the-neighbours.md) | A purge asks the separate clusters | |
| [bursts-under-mass-faults](bursts-under-mass-faults.md) | Who waits for whom when most agents restart, and where the leader's time goes then | |
| [what-a-report-costs](what-a-report-costs.md) | What real agents send, where a controller's time goes, and the window on reports | |
| [what-a-start-costs](what-a-start-costs.md) | Trees that are built once, and the flat profile that keeps 1,000 starts a second out of reach | |
| [two-thousand-real-agents](two-thousand-real-agents.md) | Where the time goes on a site of 2,000 real agents, with its faults | |

## The API, clients and publishing

| Entry | Subject | Superseded |
|---|---|---|
| [api-events](api-events.md) | Events that resume on any controller | |
| [bridge](bridge.md) | Serving stock routers, waking from zero, and what Traefik and HAProxy did with it | |
| [teams](teams.md) | Owners, named tokens, and who changed what | |
| [api-lists](api-lists.md) | Lists that cost only their output | |
| [api-overload](api-overload.md) | Floods of calls | |
| [large-stops](large-stops.md) | Stopping tens of thousands of starts | |
| [client-failover](client-failover.md) | Asking a second controller | |
| [reconnect-storms](reconnect-storms.md) | Every client coming back at once | |
| [mistyped-input](mistyped-input.md) | Input that is wrong but valid | |
| [console](console.md) | The web console | |
| [publishing](publishing.md) | Uploads, and the origin's layout | |
| [layouts](layouts.md) | Telling whether a model is whole | |
| [replaced-checks](replaced-checks.md) | Reproductions that expect an earlier design, and the tests in their place | |
| [proxies](proxies.md) | Which requests go through a proxy, and one path for a bucket's requests | |
| [origin-damage](origin-damage.md) | Files that the origin has lost | |
| [proof-before-a-purge](proof-before-a-purge.md) | What must be shown before files go for good | |
| [witnesses-of-a-name](witnesses-of-a-name.md) | A name that the catalog and the origin have both lost | |
| [awaited_read_leaves_the_link_idle](bugs/awaited_read_leaves_the_link_idle.md) | A read that a start waited for began on one connection |
| [machines_left_each_other_a_last_copy_in_turn](bugs/machines_left_each_other_a_last_copy_in_turn.md) | Two machines left each other a last copy, in turn and without end |
| [old_releases_cross_the_link_whole](bugs/old_releases_cross_the_link_whole.md) | Each old release crossed a site's link whole before it was evicted |
| [passes-without-a-record](passes-without-a-record.md) | Ending the pass of a token that nobody knows | Passes [now last minutes](bugs/pass_outlives_a_revocation.md) |
| [indexes-at-the-origin](indexes-at-the-origin.md) | How a purge and a small site's restore avoid listing the origin | |
| [publishing-among-many-sites](publishing-among-many-sites.md) | Short looks at the origin, and shared writes of the register | |
| [fleet-in-a-file](fleet-in-a-file.md) | `apply` as a client, files that are cut short, its times, and restarts that make no release | |
| [provenance-and-signatures](provenance-and-signatures.md) | Where a version's source is kept, and hashing the bytes for a signature | |
| [apply-plans-its-purges](apply-plans-its-purges.md) | How `apply` finds the purges that a file causes | |

## Testing

| Entry | Subject | Superseded |
|---|---|---|
| [test-phases](test-phases.md) | The suite in phases, a quick gate, and five causes of chance failures | |
| [fault-testing](fault-testing.md) | The fault suite, and what it found | |
| [record-check](record-check.md) | Every promise, and one check of all features together in a fleet | |
| [record-check-of-0.9.0](record-check-of-0.9.0.md) | An independent record of mirrors, standbys, last copies, absent sites and the upgrade under faults | |
| [undiagnosed-failures](undiagnosed-failures.md) | Failures of tests that 0.5.0 left unexplained | |
| [fault-testing-pods](fault-testing-pods.md) | Pods under faults, and a review of the Kubernetes code | |
| [simulating-faults](simulating-faults.md) | The seeded simulation of real controllers | |
| [stand-ins](stand-ins.md) | Passing the world in, the fakes that remain, and the size of an install | |
| [honest-benchmarks](honest-benchmarks.md) | Full disks that are as slow as their links, for any release | |
| [where-the-time-goes](where-the-time-goes.md) | The phases of a burst in 0.8.0, and after each change | |
| [figures-of-0.5.0](figures-of-0.5.0.md) | Bursts of 0.5.0 on one host, and on 50 and 1,000 separate machines | |
| [lab-sites](lab-sites.md) | Narrow, long links between sites without root, and what a site costs | |
| [cutting-links](cutting-links.md) | Partitions and crashes without root | Where the nodes read the switch, by stand-ins |
| [manual-from-the-code](manual-from-the-code.md) | Generating the reference, and running the commands of the runbooks | |
| [suspected-faults](suspected-faults.md) | Faults that were read in the code, and have yet to be shown | |
| [mended-lab](mended-lab.md) | Figures of 0.9.0 and of later code, once the lab no longer flattered | |

## Faults of 0.7.0

| Entry | Subject | Superseded |
|---|---|---|
| [exact-clones](exact-clones.md) | An exact clone of a virtual machine | |
| [following-a-start-elsewhere](following-a-start-elsewhere.md) | Following a start elsewhere | |
| [links-between-sites](links-between-sites.md) | Links between sites | |
| [figures-of-0.7.0-and-0.8.0](figures-of-0.7.0-and-0.8.0.md) | The manual's figures before 0.9.0 | |
| [figures-of-0.9.0](figures-of-0.9.0.md) | Every run behind the manual's figures, and the runs that gave none | |
| [costs-of-0.8.0](costs-of-0.8.0.md) | What the fixes of 0.8.0 cost | |
| [one-model-of-room](one-model-of-room.md) | One model of room | |
| [sealed-caches](sealed-caches.md) | Sealed caches | |
| [signs-of-life](signs-of-life.md) | Telling a hung server from a busy one | |
| [what-stays-open-about-copies](what-stays-open-about-copies.md) | What stays open about copies, and why | |
| [quotas-after-a-restore](quotas-after-a-restore.md) | Quotas after a restore | |
| [reboot-or-clone](reboot-or-clone.md) | Why a virtual machine's unexplained reboot loses its starts | |
| [shares-of-limits](shares-of-limits.md) | How teams share each limit | |
| [what-a-pass-may-read](what-a-pass-may-read.md) | What a team's pass may read | |
| [which-catalog-is-current](which-catalog-is-current.md) | Which catalog is the current one | |

## Bugs

Each entry says who found a bug, how it showed, its cause, the fix, its test and its cost. [cost-of-correctness](cost-of-correctness.md) measures the fixes together.

| Entry | Bug |
|---|---|
| [a_cut_evicts_copies_on_the_healthy_side](bugs/a_cut_evicts_copies_on_the_healthy_side.md) | A cut of a third of a site made the rest evict copies |
| [absent_machine_cannot_renew_through_join](bugs/absent_machine_cannot_renew_through_join.md) | A machine that was off could not renew its certificate through `--join` |
| [accept_loss_cordons_machines_again](bugs/accept_loss_cordons_machines_again.md) | `accept-loss` cordoned machines again if a controller had been down during their uncordon |
| [accept_loss_of_all_disks_forgets_retirements](bugs/accept_loss_of_all_disks_forgets_retirements.md) | Accepting the loss of every disk forgot retirements and revocations |
| [accept_of_one_shard_waives_the_others](bugs/accept_of_one_shard_waives_the_others.md) | Accepting one missing shard waived the others |
| [activating_many_standbys_unseats_the_leader](bugs/activating_many_standbys_unseats_the_leader.md) | Activating thousands of standbys unseated the leader |
| [activations_pass_a_reservation](bugs/activations_pass_a_reservation.md) | Several activations took GPUs that were reserved |
| [adapter_change_waits_for_a_loading_replica](bugs/adapter_change_waits_for_a_loading_replica.md) | A change of an adapter waited for a replica that was loading |
| [adapter_ends_every_replica_twice](bugs/adapter_ends_every_replica_twice.md) | An adapter ended every replica twice before one was spared |
| [adapter_leaks_into_base_requests](bugs/adapter_leaks_into_base_requests.md) | An adapter of the embeddings changed the base model's answers |
| [adapter_on_trial_is_unloaded_with_no_drain](bugs/adapter_on_trial_is_unloaded_with_no_drain.md) | A try on one replica unloaded the old adapter with no drain |
| [adapter_with_a_nan_head_is_attached](bugs/adapter_with_a_nan_head_is_attached.md) | An adapter whose classification head was NaN was attached |
| [adapter_with_no_tensors_is_saved](bugs/adapter_with_no_tensors_is_saved.md) | An adapter with no tensors was saved as whole |
| [address_change_strands_a_deployment](bugs/address_change_strands_a_deployment.md) | A machine that lost its address kept getting replicas |
| [adopted_deployment_takes_its_canary](bugs/adopted_deployment_takes_its_canary.md) | A deployment that the backup lacked took its canary's release |
| [adopted_pod_passes_for_sound_on_the_old_disk](bugs/adopted_pod_passes_for_sound_on_the_old_disk.md) | After a disk swap, a Pod on the old disk was adopted as sound |
| [adopted_ring_reads_an_unverified_attachment](bugs/adopted_ring_reads_an_unverified_attachment.md) | A server of 0.9.0 read rot in an adapter through its io_uring |
| [adopted_server_answers_from_rot](bugs/adopted_server_answers_from_rot.md) | An adopted server answered from rot |
| [adoption_takes_back_a_deleted_pods_gpus](bugs/adoption_takes_back_a_deleted_pods_gpus.md) | A force-deleted Pod's start counted its GPUs again once it was adopted |
| [advised_repair_of_a_version_in_memory_fails](bugs/advised_repair_of_a_version_in_memory_fails.md) | The advised repair of a version in memory failed |
| [agent_cut_off_in_a_rotation_stays_locked_out](bugs/agent_cut_off_in_a_rotation_stays_locked_out.md) | An agent that was cut off during a rotation stayed locked out |
| [agent_deletes_a_folder_called_incoming](bugs/agent_deletes_a_folder_called_incoming.md) | An agent deleted another program's folder in its `cache_dir` |
| [agent_kills_a_contained_agents_servers](bugs/agent_kills_a_contained_agents_servers.md) | An agent killed the servers of a contained agent whose store has the same path |
| [agent_restart_after_a_swap_breaks_the_budget](bugs/agent_restart_after_a_swap_breaks_the_budget.md) | After a disk swap, an agent's restart got sound Pods deleted against their budget |
| [agent_restart_forgets_damage](bugs/agent_restart_forgets_damage.md) | A Pod stayed on a damaged copy |
| [agent_without_home_shows_its_users_keys](bugs/agent_without_home_shows_its_users_keys.md) | An agent with no `HOME` guarded no dot files |
| [allowance_change_lifts_refused_gates](bugs/allowance_change_lifts_refused_gates.md) | An unrelated change lifted refused Pods' gates |
| [alternating_proofs_never_end](bugs/alternating_proofs_never_end.md) | Two proofs that kept breaking off undid each other |
| [another_daemon_frees_an_orphans_gpus](bugs/another_daemon_frees_an_orphans_gpus.md) | Another daemon could free the GPUs of a container whose keeper had gone |
| [any_client_can_call_a_hook](bugs/any_client_can_call_a_hook.md) | Any client of a server's port could call its `http` hooks |
| [any_purge_deletes_another_sites_repaired_version](bugs/any_purge_deletes_another_sites_repaired_version.md) | Any purge deleted the files of another site's repaired version |
| [anywhere_burst_is_refused_beside_idle_sites](bugs/anywhere_burst_is_refused_beside_idle_sites.md) | A burst with `anywhere` was refused while other sites were idle |
| [anywhere_does_not_preempt_beside_another_request](bugs/anywhere_does_not_preempt_beside_another_request.md) | A high priority was refused if another request was on its way to the same site |
| [anywhere_during_a_restore_gets_500](bugs/anywhere_during_a_restore_gets_500.md) | A start with `anywhere` that spanned a restore got 500 |
| [anywhere_events_skip_a_state](bugs/anywhere_events_skip_a_state.md) | The events of a start of `anywhere` skipped `placed` |
| [anywhere_is_refused_while_a_site_imports](bugs/anywhere_is_refused_while_a_site_imports.md) | `anywhere` called a well site unreachable while that imported the version |
| [anywhere_key_conflicts_once_named](bugs/anywhere_key_conflicts_once_named.md) | A retry with `anywhere` got 409 once the cluster had a name |
| [anywhere_read_goes_back](bugs/anywhere_read_goes_back.md) | A start of `anywhere` read as `running` after its stop was acknowledged |
| [anywhere_says_too_large_during_a_cut](bugs/anywhere_says_too_large_during_a_cut.md) | `anywhere` said `model_too_large` of a version that fits a site that was cut off |
| [apply_after_a_restore_sets_nothing](bugs/apply_after_a_restore_sets_nothing.md) | `apply` left a restored deployment with no replica, and `--wait` never returned |
| [apply_after_a_restore_stops_running_replicas](bugs/apply_after_a_restore_stops_running_replicas.md) | `apply` after a restore set a running deployment's count to 0 |
| [apply_denies_a_change_that_it_made](bugs/apply_denies_a_change_that_it_made.md) | `apply` counted a write with no reply as not made |
| [apply_forgets_the_gpus_that_were_set](bugs/apply_forgets_the_gpus_that_were_set.md) | `export` and `apply` dropped a `gpus` that equalled the version's default |
| [apply_lets_a_former_rule_purge](bugs/apply_lets_a_former_rule_purge.md) | `apply` let a rule that the file had dropped or widened purge a version |
| [apply_purges_a_version_that_it_moves](bugs/apply_purges_a_version_that_it_moves.md) | A rule purged a version while `apply` moved it |
| [apply_refuses_to_revert_a_canary](bugs/apply_refuses_to_revert_a_canary.md) | `apply` refused the revert of a bad canary |
| [apply_restarts_servers_that_should_reload](bugs/apply_restarts_servers_that_should_reload.md) | `apply` ignored `reload` if `gpus` was the default of one of two versions |
| [apply_wait_succeeds_with_a_failed_adapter](bugs/apply_wait_succeeds_with_a_failed_adapter.md) | `apply --wait` judged by views from before its writes |
| [archived_file_counts_as_present](bugs/archived_file_counts_as_present.md) | An archived or denied object counted as present |
| [archived_source_is_called_changed](bugs/archived_source_is_called_changed.md) | An archived object in a source was said to have changed |
| [attach_after_an_upgrade_kills_the_server](bugs/attach_after_an_upgrade_kills_the_server.md) | An attachment killed a server whose agent's old installation was gone |
| [attach_calls_a_queued_start_ended](bugs/attach_calls_a_queued_start_ended.md) | `attach` said that a start had ended, while it was queued for another site |
| [attach_gets_the_old_model_dir](bugs/attach_gets_the_old_model_dir.md) | A hook that waited behind a reload got the old `model_dir` |
| [attach_wait_never_ends_on_a_failing_deployment](bugs/attach_wait_never_ends_on_a_failing_deployment.md) | `attach --wait` never ended on a deployment whose servers kept failing |
| [attach_wait_succeeds_for_anothers_version](bugs/attach_wait_succeeds_for_anothers_version.md) | `attach --wait` succeeded for another's version, or for none |
| [attached_adapter_is_not_applied](bugs/attached_adapter_is_not_applied.md) | An adapter was `attached` and had no effect |
| [attachment_comes_from_a_replaced_disk](bugs/attachment_comes_from_a_replaced_disk.md) | An attachment was verified on a new disk and mounted from the old |
| [attachments_break_a_machines_orders](bugs/attachments_break_a_machines_orders.md) | Attachments within all limits left a machine without orders |
| [audit_dooms_an_upload_under_way](bugs/audit_dooms_an_upload_under_way.md) | The audit took an upload that was under way for a lost copy |
| [autoscaler_after_restore_kills_all_replicas](bugs/autoscaler_after_restore_kills_all_replicas.md) | A count that was set just after a restore killed every serving replica, with no drain |
| [autoscaler_revives_a_deleted_deployment](bugs/autoscaler_revives_a_deleted_deployment.md) | After a restore, an autoscaler's count revived a deleted deployment |
| [autoscaler_revives_an_old_release](bugs/autoscaler_revives_an_old_release.md) | After a restore, an autoscaler's count brought the backup's release back |
| [autoscalers_take_each_others_demand](bugs/autoscalers_take_each_others_demand.md) | The example autoscalers erased each other's demand |
| [azure_upload_fails_on_one_lost_reply](bugs/azure_upload_fails_on_one_lost_reply.md) | One lost reply failed an upload to Azure |
| [backing_takes_a_crashed_replicas_room](bugs/backing_takes_a_crashed_replicas_room.md) | After one crash, a deployment stayed down because a version in memory had taken its copy's room |
| [backlog_stops_retain_while_a_site_is_away](bugs/backlog_stops_retain_while_a_site_is_away.md) | With hundreds of older tags, a rule purged nothing while a site was away |
| [backup_is_spliced_from_two_tries](bugs/backup_is_spliced_from_two_tries.md) | A backup was spliced from two tries |
| [backup_replaces_other_files](bugs/backup_replaces_other_files.md) | A backup replaced devices and links, and hung on a pipe |
| [backups_declare_dead_lets_a_purge_through](bugs/backups_declare_dead_lets_a_purge_through.md) | A purge deleted a serving version on a `declare-dead` that only the backup remembered |
| [backups_fields_win_over_a_late_machines](bugs/backups_fields_win_over_a_late_machines.md) | The backup's fields won over those of a machine that reported late |
| [bad_adapter_ends_every_replica](bugs/bad_adapter_ends_every_replica.md) | An adapter that did its harm late kept a whole deployment down |
| [bad_cache_outlives_rollback](bugs/bad_cache_outlives_rollback.md) | A bad cache outlived its rollback |
| [bad_group_sets_a_sound_machine_aside](bugs/bad_group_sets_a_sound_machine_aside.md) | A program that cannot run as a group got a sound machine set aside |
| [bad_model_sets_a_good_gpu_aside](bugs/bad_model_sets_a_good_gpu_aside.md) | A bad model got a good GPU set aside |
| [bad_release_at_zero_ends_the_standbys](bugs/bad_release_at_zero_ends_the_standbys.md) | At 0 replicas, a bad release ended the standbys |
| [bad_release_becomes_the_last_good](bugs/bad_release_becomes_the_last_good.md) | A rollback could end on a release that was bad too |
| [bad_release_blames_a_sound_adapter](bugs/bad_release_blames_a_sound_adapter.md) | A crashing release was rolled out, since a sound adapter took the blame |
| [bad_release_loses_a_rolls_room](bugs/bad_release_loses_a_rolls_room.md) | A roll lost its room when its first new server failed |
| [bad_release_returns_from_its_trial](bugs/bad_release_returns_from_its_trial.md) | A halted bad release came back after a moment of silence, a cordon or a count of 0 |
| [bad_sector_at_origin_is_never_flagged](bugs/bad_sector_at_origin_is_never_flagged.md) | A bad sector at the own origin looked like an outage |
| [base_and_delta_go_with_no_check_for_rot](bugs/base_and_delta_go_with_no_check_for_rot.md) | A base and a delta that were a version's last copy went with no check for rot |
| [bench_cannot_publish_its_own_files](bugs/bench_cannot_publish_its_own_files.md) | `bench` could not publish its own files |
| [black_hole_is_blamed_on_sound_peers](bugs/black_hole_is_blamed_on_sound_peers.md) | `status` named the sound machines when one link dropped large packets |
| [blocked_log_freezes_the_controllers](bugs/blocked_log_freezes_the_controllers.md) | A log that nobody read froze the controllers |
| [boot_trim_deletes_cache_in_use](bugs/boot_trim_deletes_cache_in_use.md) | The trim at start-up deleted a cache in use |
| [bridge_keeps_the_old_tokens_replicas](bugs/bridge_keeps_the_old_tokens_replicas.md) | A stream kept the token with which it began |
| [bridge_leaves_a_new_deployment_at_zero](bugs/bridge_leaves_a_new_deployment_at_zero.md) | The bridge left a new deployment at zero for good, below its `min` |
| [bridge_lists_a_replica_before_its_adapter](bugs/bridge_lists_a_replica_before_its_adapter.md) | The bridge sent an adapter's requests to a replica that lacked it |
| [bridge_lowers_the_count_after_a_restore](bugs/bridge_lowers_the_count_after_a_restore.md) | Raising the backup's count stopped running replicas |
| [broken_deployment_starves_an_equal](bugs/broken_deployment_starves_an_equal.md) | A deployment that never started kept idle GPUs from an equal |
| [broken_group_does_not_preempt](bugs/broken_group_does_not_preempt.md) | A group that lost a machine stayed down beside preemptible work |
| [broken_groups_hold_each_others_gpus](bugs/broken_groups_hold_each_others_gpus.md) | Two broken groups each kept the machine that the other's replacement needed |
| [broken_machine_rolls_back_a_smaller_release](bugs/broken_machine_rolls_back_a_smaller_release.md) | One broken machine rolled back a release that needs fewer GPUs, with no trial |
| [broken_machine_undoes_a_finished_roll](bugs/broken_machine_undoes_a_finished_roll.md) | A machine that broke after a roll got the good release rolled back |
| [broken_off_proof_outlives_a_whole_one](bugs/broken_off_proof_outlives_a_whole_one.md) | A proof that had broken off counted for longer than a whole one |
| [budget_broken_for_a_successor_that_cannot_start](bugs/budget_broken_for_a_successor_that_cannot_start.md) | Pods were deleted against their budget for a successor that could not start anyway |
| [budget_broken_for_an_unrelated_pod](bugs/budget_broken_for_an_unrelated_pod.md) | The gate controller deleted Pods against their budget although nothing waited for a repair |
| [budget_broken_while_a_successor_loads_elsewhere](bugs/budget_broken_while_a_successor_loads_elsewhere.md) | Budgets were broken without need or without use, and were not broken for Pods that had crashed |
| [budget_keeps_pods_on_a_damaged_part](bugs/budget_keeps_pods_on_a_damaged_part.md) | Pods kept serving on a damaged part |
| [budget_keeps_pods_on_rot_of_a_retired_version](bugs/budget_keeps_pods_on_rot_of_a_retired_version.md) | A budget kept Pods on wrong bytes if their version was retired |
| [burst_of_pods_never_ends](bugs/burst_of_pods_never_ends.md) | The benchmark of 300 Pods never ended |
| [burst_waits_for_hashes_of_its_victims](bugs/burst_waits_for_hashes_of_its_victims.md) | A burst onto disks full of last copies waited until the origin had hashed every victim |
| [bursts_flatter_the_product](bugs/bursts_flatter_the_product.md) | The benchmark of bursts hid most of a wait |
| [busy_disk_starves_verify](bugs/busy_disk_starves_verify.md) | Starts could hold up `verify` and a holder's vouching without end |
| [busy_holder_fails_starts_of_lost_versions](bugs/busy_holder_fails_starts_of_lost_versions.md) | Starts failed with `origin_changed` while a healthy holder was feeding them |
| [cache_changes_its_owner](bugs/cache_changes_its_owner.md) | A server that gave up root could not write to its own cache |
| [cache_for_a_runtime_without_one](bugs/cache_for_a_runtime_without_one.md) | `--with cache=` was accepted where no server would see it |
| [cache_hides_a_mounted_disk](bugs/cache_hides_a_mounted_disk.md) | A server read the files beneath a disk that was mounted in a cache |
| [cache_keeps_a_replaced_file](bugs/cache_keeps_a_replaced_file.md) | A server read a mix of old and new files from a cache |
| [cache_of_another_site_is_called_unknown](bugs/cache_of_another_site_is_called_unknown.md) | A cache that another site had saved was called unknown |
| [calls_without_a_body_ignore_one](bugs/calls_without_a_body_ignore_one.md) | Calls that take no body accepted any |
| [canary_grows_into_a_reservation](bugs/canary_grows_into_a_reservation.md) | A deployment with a canary grew into another's reservation |
| [canary_is_charged_for_every_new_replica](bugs/canary_is_charged_for_every_new_replica.md) | Beside a wide canary, replicas that fit the quota were refused |
| [canary_set_again_revives_the_backups_release](bugs/canary_set_again_revives_the_backups_release.md) | Setting a canary again revived the backup's release |
| [canary_undoes_a_rollback](bugs/canary_undoes_a_rollback.md) | A canary during a rollback brought the bad release back |
| [canarys_deployment_preempts_beside_free_gpus](bugs/canarys_deployment_preempts_beside_free_gpus.md) | Beside a canary, a higher count preempted although GPUs were free |
| [cancelled_task_runs_on](bugs/cancelled_task_runs_on.md) | A task that was cancelled could run on for ever |
| [catalog_leads](bugs/catalog_leads.md) | Four ways to hold up or mislead a controller |
| [change_of_user_forgets_servers](bugs/change_of_user_forgets_servers.md) | An agent under another user forgot its servers |
| [changes_has_no_detail_of_a_release](bugs/changes_has_no_detail_of_a_release.md) | `changes` had no detail for a new runtime, a new param or a rollback |
| [changes_leave_out_writes](bugs/changes_leave_out_writes.md) | `changes` left out a repair, and hid from a team an attachment to its replica |
| [chart_drops_a_controller_that_is_down](bugs/chart_drops_a_controller_that_is_down.md) | The chart dropped a controller that was down |
| [check_gets_symbolic_links](bugs/check_gets_symbolic_links.md) | `--check` got symbolic links |
| [checker_probes](bugs/checker_probes.md) | The fault suite's checker excused more than the promises do |
| [chmod_hides_an_unfinished_rsync](bugs/chmod_hides_an_unfinished_rsync.md) | After a `chmod`, an unfinished rsync was saved as a mix of two checkpoints |
| [claimed_gpus_escape_a_quota](bugs/claimed_gpus_escape_a_quota.md) | GPUs that a Pod claimed through DRA escaped its quota |
| [cleared_release_is_still_called_a_crash_loop](bugs/cleared_release_is_still_called_a_crash_loop.md) | A release that its trial had cleared was still called a crash loop |
| [client_follows_its_files_to_another_cluster](bugs/client_follows_its_files_to_another_cluster.md) | A running program moved to another cluster whose files arrived one at a time |
| [client_forgets_unanswered_sites](bugs/client_forgets_unanswered_sites.md) | The client forgot which sites had not answered |
| [clients_read_their_files_once](bugs/clients_read_their_files_once.md) | Running programs were cut off by new authorities, controllers and tokens |
| [clocks_order_the_records_of_0_7_0](bugs/clocks_order_the_records_of_0_7_0.md) | Clocks ordered the tokens, rules and quotas that 0.7.0 had made |
| [closed_port_is_healthy_after_a_restart](bugs/closed_port_is_healthy_after_a_restart.md) | After an agent's restart, a closed port counted as healthy |
| [closed_site_keeps_files_after_a_move](bugs/closed_site_keeps_files_after_a_move.md) | A site that had closed kept files for ever, once its fleet's last site had moved |
| [closed_subfolder_counts_as_damage](bugs/closed_subfolder_counts_as_damage.md) | A sound copy with a closed subfolder was called damaged |
| [cloud_debian_gets_old_etcd](bugs/cloud_debian_gets_old_etcd.md) | Debian with a list of mirrors got etcd 3.4 |
| [comment_in_origin_token_file](bugs/comment_in_origin_token_file.md) | Each word of a comment in `origin-read.token` was a token |
| [compaction_unlocks_a_warm_start](bugs/compaction_unlocks_a_warm_start.md) | A warm start could read rot on a host that lets compaction move locked pages |
| [compressed_npz_is_fetched_over_and_over](bugs/compressed_npz_is_fetched_over_and_over.md) | A compressed `.npz` was fetched over and over, and kept in memory |
| [conda_python_loses_etcd_keepalive](bugs/conda_python_loses_etcd_keepalive.md) | On conda's Python the keepalive thread died |
| [console-1](bugs/console-1.md) | The console drew a machine with failing servers as idle |
| [console-2](bugs/console-2.md) | A burst counted stopped replicas as ready, and hid what held it up |
| [console-3](bugs/console-3.md) | The console looked live while it showed old starts |
| [console-4](bugs/console-4.md) | A link to one machine's starts showed others' too |
| [console-5](bugs/console-5.md) | The console kept its map after a sign-out |
| [console-6](bugs/console-6.md) | The console's counts disagreed with its lists |
| [console_calls_a_takeover_a_roll](bugs/console_calls_a_takeover_a_roll.md) | The console said that the release which was taking over was being replaced |
| [console_calls_the_good_release_outgoing](bugs/console_calls_the_good_release_outgoing.md) | The console said that it was replacing the good release while a halt was on trial |
| [console_figures_disagree](bugs/console_figures_disagree.md) | The console's figures disagreed with each other and with `status` |
| [console_is_blank_under_a_proxys_path](bugs/console_is_blank_under_a_proxys_path.md) | The console was blank under a proxy's path |
| [console_misleads_a_team](bugs/console_misleads_a_team.md) | The console signed a team out, and showed it busy machines as idle |
| [console_misses_attachments](bugs/console_misses_attachments.md) | The console showed an adapter in use as unused, and a stuck one as loaded |
| [console_misses_progress_in_other_sites](bugs/console_misses_progress_in_other_sites.md) | The console left out the progress of replicas in other sites |
| [console_raises_false_alarms](bugs/console_raises_false_alarms.md) | The console raised false alarms, and missed a true one |
| [console_says_too_little_in_small_ways](bugs/console_says_too_little_in_small_ways.md) | The console confused in seven small ways |
| [container_and_server_get_one_of_unlike_cards](bugs/container_and_server_get_one_of_unlike_cards.md) | A container and a plain server got the same card |
| [container_gets_the_socket_with_its_folder](bugs/container_gets_the_socket_with_its_folder.md) | A container got its daemon's socket with the folder around it |
| [container_is_told_a_gpu_that_it_lacks](bugs/container_is_told_a_gpu_that_it_lacks.md) | `{gpu_devices}` told a container a GPU that it did not have |
| [container_outlives_killed_keeper](bugs/container_outlives_killed_keeper.md) | A container outlived its pin |
| [container_path_in_a_home_fails_every_start](bugs/container_path_in_a_home_fails_every_start.md) | A `docker run` that named a path under the container's `/root` failed every start |
| [container_relies_on_a_slow_check](bugs/container_relies_on_a_slow_check.md) | A container that relied on a slow check got no check of its own |
| [container_restarts_unchecked](bugs/container_restarts_unchecked.md) | A Pod's container started on a copy that had not been checked since its mount |
| [container_that_is_starting_outlives_its_start](bugs/container_that_is_starting_outlives_its_start.md) | A container that was still starting outlived its start |
| [container_with_ipc_host_changes_a_copy_in_memory](bugs/container_with_ipc_host_changes_a_copy_in_memory.md) | A container with `--ipc=host` changed a copy in memory |
| [containers_share_one_scratch_folder](bugs/containers_share_one_scratch_folder.md) | All containers shared one scratch folder |
| [controller_cannot_start_on_a_full_disk](bugs/controller_cannot_start_on_a_full_disk.md) | A controller could not start on a full disk |
| [controller_lost_in_a_rotation_cannot_be_replaced](bugs/controller_lost_in_a_rotation_cannot_be_replaced.md) | A controller that was lost between two steps of a rotation could not be replaced |
| [controller_takes_the_origins_place](bugs/controller_takes_the_origins_place.md) | A new controller could be given the origin's address or name |
| [controllers_cannot_be_scaled_to_zero](bugs/controllers_cannot_be_scaled_to_zero.md) | Scaling the controllers to zero left some of them running |
| [controllers_grew_in_a_soak](bugs/controllers_grew_in_a_soak.md) | Controllers grew by over 1 MB a minute in a soak |
| [controllers_open_a_generation_from_before_a_restore](bugs/controllers_open_a_generation_from_before_a_restore.md) | A lone controller opened a catalog from before a restore |
| [copies_are_evicted_for_a_start_that_fails](bugs/copies_are_evicted_for_a_start_that_fails.md) | A copy was evicted for a start that could not get enough room |
| [copies_from_before_a_takeover_undo_revocations](bugs/copies_from_before_a_takeover_undo_revocations.md) | Folder copies from before a takeover undid revocations |
| [copy_is_evicted_before_rot_is_found](bugs/copy_is_evicted_before_rot_is_found.md) | A copy was evicted for a start whose other victim then proved rotten at the origin |
| [copy_meets_rot_and_tells_nobody](bugs/copy_meets_rot_and_tells_nobody.md) | A version that no store had right stayed `saved` |
| [cordon_calls_off_a_spot_drain](bugs/cordon_calls_off_a_spot_drain.md) | `cordon` called off a spot machine's drain |
| [cordon_keeps_the_nodes_own_pod_off](bugs/cordon_keeps_the_nodes_own_pod_off.md) | A cordon kept Weightline's own Pod off its node |
| [count_keeps_only_the_rolled_back_release](bugs/count_keeps_only_the_rolled_back_release.md) | After a restore, a count kept only the release that had been rolled back |
| [count_never_falls_after_targets_are_dropped](bugs/count_never_falls_after_targets_are_dropped.md) | The guide's remedy for servers without metrics did not let the count fall |
| [count_of_zero_forgets_the_release_that_served](bugs/count_of_zero_forgets_the_release_that_served.md) | A count of 0 forgot which release had served |
| [crash_at_launch_fails_placed_start](bugs/crash_at_launch_fails_placed_start.md) | Two steps that should have been one |
| [crashed_replica_is_held_back_for_good](bugs/crashed_replica_is_held_back_for_good.md) | A crashed replica's GPUs were reserved for a replica that could not fit |
| [crashes_undo_a_rollback](bugs/crashes_undo_a_rollback.md) | Four crashes undid a `rollback` |
| [crashing_adapter_on_trial_takes_every_holder](bugs/crashing_adapter_on_trial_takes_every_holder.md) | A crashing adapter was tried on every holder of the old one |
| [crossed_bursts_wait_on_each_other](bugs/crossed_bursts_wait_on_each_other.md) | Two bursts that shared a file waited on each other |
| [ctrl_c_is_lost](bugs/ctrl_c_is_lost.md) | `weightline bench` could ignore a Ctrl-C |
| [custodian_vouches_for_a_release_whose_base_has_rotted](bugs/custodian_vouches_for_a_release_whose_base_has_rotted.md) | A custodian vouched from memory for a release whose base had rotted |
| [custodian_vouches_for_a_rotten_disk_from_memory](bugs/custodian_vouches_for_a_rotten_disk_from_memory.md) | A custodian vouched from memory for a copy that was rotten on its disk |
| [cut_off_controller_hides_alerts](bugs/cut_off_controller_hides_alerts.md) | A cut-off controller's metrics hid true alerts and raised false ones |
| [cut_off_site_blames_its_catalog](bugs/cut_off_site_blames_its_catalog.md) | In a site that was cut off, `retain` and `team` blamed the catalog |
| [cut_off_site_calls_a_saved_version_unknown](bugs/cut_off_site_calls_a_saved_version_unknown.md) | A site that was cut off told a Pod to publish a saved version |
| [cut_site_cannot_start_a_held_version](bugs/cut_site_cannot_start_a_held_version.md) | A site that was cut off could not start a version that it held, since its mark was missing |
| [cut_vocabulary_is_saved](bugs/cut_vocabulary_is_saved.md) | A vocabulary that was cut short was saved |
| [cut_weights_pass_by_their_first_bytes](bugs/cut_weights_pass_by_their_first_bytes.md) | Damaged weights passed because of their first bytes |
| [cut_weights_under_another_name](bugs/cut_weights_under_another_name.md) | Cut weights were saved under a name with no known suffix |
| [daemon_and_pin_read_rot](bugs/daemon_and_pin_read_rot.md) | A daemon's server and the user of a `pin` start read rot |
| [damage_between_pin_and_launch](bugs/damage_between_pin_and_launch.md) | A write that kept its time stamp reached a server |
| [damage_between_two_mounts](bugs/damage_between_two_mounts.md) | Damage between a Pod's two mounts kept the Pod and the repair waiting for each other |
| [damage_found_by_a_peer_is_forgotten](bugs/damage_found_by_a_peer_is_forgotten.md) | A read that was under way cleared a peer's complaint |
| [damaged_copy_on_a_full_overlay](bugs/damaged_copy_on_a_full_overlay.md) | A damaged copy on a full overlay was never repaired |
| [damaged_copy_returns_after_restart](bugs/damaged_copy_returns_after_restart.md) | A damaged copy was listed again after a restart |
| [damaged_deletion_mark_is_trusted](bugs/damaged_deletion_mark_is_trusted.md) | A damaged mark of a deletion brought the record back |
| [damaged_replica_keeps_its_traffic](bugs/damaged_replica_keeps_its_traffic.md) | A replica on a damaged copy kept its traffic |
| [damaged_safetensors_header_is_saved](bugs/damaged_safetensors_header_is_saved.md) | A damaged safetensors header was saved |
| [dead_driver_holds_nothing_back](bugs/dead_driver_holds_nothing_back.md) | A container restarted unchecked while the CSI driver was down |
| [dead_gateway_stalls_other_sites](bugs/dead_gateway_stalls_other_sites.md) | A gateway that died during a fetch was never replaced |
| [dead_mount_stalls_every_launch](bugs/dead_mount_stalls_every_launch.md) | A dead mount inside a hidden folder stalled every launch |
| [dead_plain_start_is_running_with_no_reason](bugs/dead_plain_start_is_running_with_no_reason.md) | After a power cut, a dead server outside a deployment was shown as well |
| [dead_replica_is_listed_while_workers_linger](bugs/dead_replica_is_listed_while_workers_linger.md) | A dead replica stayed among the endpoints while its workers lingered |
| [dead_server_is_running_with_no_reason](bugs/dead_server_is_running_with_no_reason.md) | After a power cut, a dead server was shown as `running` with no reason |
| [dead_trial_replica_counts_as_lasting](bugs/dead_trial_replica_counts_as_lasting.md) | A trial's replica that had ended unseen counted as having lasted |
| [deaf_standby_loses_the_fleet](bugs/deaf_standby_loses_the_fleet.md) | A standby that could not hear some machines declared them dead |
| [declare_dead_stops_a_group_with_no_drain](bugs/declare_dead_stops_a_group_with_no_drain.md) | `declare-dead` of a live member stopped its group with no drain |
| [declared_dead_machine_is_awaited_again](bugs/declared_dead_machine_is_awaited_again.md) | A machine that was declared dead after a takeover is awaited again |
| [deep_cache_ends_the_agent_again](bugs/deep_cache_ends_the_agent_again.md) | Sealing or inheriting a deep cache crashed the agent |
| [deep_cache_folder_kills_the_agent](bugs/deep_cache_folder_kills_the_agent.md) | Deep folders in a cache crashed the agent |
| [deep_version_stalls_every_controller](bugs/deep_version_stalls_every_controller.md) | Versions with very deep paths froze every controller |
| [delete_ignores_the_other_options](bugs/delete_ignores_the_other_options.md) | `scale --delete` ignored its other options |
| [deleted_copy_in_memory_stays_listed](bugs/deleted_copy_in_memory_stays_listed.md) | A copy in memory that was deleted under a Pod was not noticed |
| [deleted_copy_keeps_its_pod](bugs/deleted_copy_keeps_its_pod.md) | A Pod whose copy was deleted stayed ready on an empty folder |
| [deleted_deployment_returns_after_restore](bugs/deleted_deployment_returns_after_restore.md) | A deployment that was deleted after a restore came back |
| [deleted_deployments_lost_server_gets_a_short_drain](bugs/deleted_deployments_lost_server_gets_a_short_drain.md) | After a long cut, a deleted deployment's server drained for only 5 s |
| [deleted_deployments_server_is_adopted](bugs/deleted_deployments_server_is_adopted.md) | A deleted deployment's server got the traffic of a new one of that name |
| [deleted_file_reads_as_empty_to_a_root_server](bugs/deleted_file_reads_as_empty_to_a_root_server.md) | A root server read a deleted file in a frozen folder as empty |
| [deleted_node_keeps_its_key](bugs/deleted_node_keeps_its_key.md) | A deleted Node whose agent still ran kept its key |
| [deleted_pod_stays_terminating](bugs/deleted_pod_stays_terminating.md) | A waiting Pod stayed `Terminating` after the kubelet had restarted |
| [deleted_pods_gpus_count_as_taken](bugs/deleted_pods_gpus_count_as_taken.md) | A gated Pod was told that no node had room, although Kubernetes had freed the GPUs |
| [deletion_during_recovery_is_not_remembered](bugs/deletion_during_recovery_is_not_remembered.md) | A deletion during a recovery was not remembered |
| [delta_beside_a_sibling_is_evicted_with_no_look](bugs/delta_beside_a_sibling_is_evicted_with_no_look.md) | The last copy of a version in memory was evicted with no look |
| [demoted_token_keeps_its_stream](bugs/demoted_token_keeps_its_stream.md) | A demoted token kept its stream, and the gate's token relabelled plain machines |
| [denied_key_is_called_a_loss](bugs/denied_key_is_called_a_loss.md) | A refusal of the nodes' rights was reported as a lost file |
| [denied_versioning_hides_the_risks](bugs/denied_versioning_hides_the_risks.md) | A denied question about versioning hid the warning of a shared device |
| [dense_module_without_weights_is_saved](bugs/dense_module_without_weights_is_saved.md) | A Dense module with no weights was saved |
| [deployment_serves_two_contents_of_one_name](bugs/deployment_serves_two_contents_of_one_name.md) | One deployment served two contents under one name |
| [deployments_pass_the_queue_limit](bugs/deployments_pass_the_queue_limit.md) | Deployments queued more starts than the limit |
| [deployments_wait_for_gpus_is_invisible](bugs/deployments_wait_for_gpus_is_invisible.md) | A deployment's wait for GPUs was invisible |
| [describe_hides_why_a_pod_is_gated](bugs/describe_hides_why_a_pod_is_gated.md) | `kubectl describe` showed no reason for a gated Pod, and a false one after a reboot |
| [detach_is_undone_by_a_late_machine](bugs/detach_is_undone_by_a_late_machine.md) | After a restore, a late machine undid a detach |
| [detach_wait_fails_beside_one_dead_address](bugs/detach_wait_fails_beside_one_dead_address.md) | `detach --wait` failed after a detach that had worked, if half the listed addresses were down |
| [detach_wait_succeeds_while_a_lost_server_has_it](bugs/detach_wait_succeeds_while_a_lost_server_has_it.md) | `detach --wait` succeeded while a lost server still served the adapter |
| [direct_container_joins_an_older_check](bugs/direct_container_joins_an_older_check.md) | A container joined a check that had already passed the rot |
| [direct_container_starts_on_an_earlier_check](bugs/direct_container_starts_on_an_earlier_check.md) | A container started on the check of the one before it |
| [direct_io_false_holds_nothing](bugs/direct_io_false_holds_nothing.md) | `direct_io = false` let a direct loader read unchecked bytes |
| [direct_write_overruns_its_room](bugs/direct_write_overruns_its_room.md) | A chunk size that a publisher made up overran the buffer of a direct write |
| [disk_mounted_above_the_store_is_not_hidden](bugs/disk_mounted_above_the_store_is_not_hidden.md) | A disk that was mounted above the store was not hidden |
| [distcp_cut_between_archives](bugs/distcp_cut_between_archives.md) | A distributed checkpoint that was cut between two tensors was saved |
| [distributed_checkpoint_is_refused](bugs/distributed_checkpoint_is_refused.md) | A sound distributed checkpoint was refused |
| [dns_answers_from_another_address](bugs/dns_answers_from_another_address.md) | DNS answers came from another address than the one asked |
| [docker_mount_stays_writable](bugs/docker_mount_stays_writable.md) | A container's mount of a copy stayed writable |
| [double_star_exclude_publishes_the_files](bugs/double_star_exclude_publishes_the_files.md) | `--exclude '**/secrets/**'` published the secrets |
| [downgraded_neighbour_loses_its_files](bugs/downgraded_neighbour_loses_its_files.md) | A purge deleted the files of a cluster that had gone back to 0.8.0 |
| [download_into_an_empty_subfolder_is_unseen](bugs/download_into_an_empty_subfolder_is_unseen.md) | A stopped download into a subfolder was not seen before its first file had arrived |
| [downloaded_model_cannot_be_signed_and_published](bugs/downloaded_model_cannot_be_signed_and_published.md) | A downloaded model could not be signed and published |
| [drain_advises_a_stop_for_a_pod](bugs/drain_advises_a_stop_for_a_pod.md) | A drain advised `weightline stop` for a Pod |
| [drain_after_one_crash_drops_an_adapter](bugs/drain_after_one_crash_drops_an_adapter.md) | After one crash, a drain left a sound adapter on no replica |
| [drain_ends_a_commit_early](bugs/drain_ends_a_commit_early.md) | A drain could end one commit early |
| [drain_ignores_min_ready](bugs/drain_ignores_min_ready.md) | A machine's drain did not keep to `min_ready_s` |
| [drain_is_cut_for_gpus_that_nobody_can_use](bugs/drain_is_cut_for_gpus_that_nobody_can_use.md) | A drain was cut short for GPUs that no replica could use |
| [drain_loses_a_version_held_under_a_retired_tag](bugs/drain_loses_a_version_held_under_a_retired_tag.md) | A lost version was not rescued from the copy of a retired tag |
| [drain_never_ends_beside_a_holder_in_memory](bugs/drain_never_ends_beside_a_holder_in_memory.md) | A drain never ended beside holders in memory |
| [drain_omits_a_default_pin](bugs/drain_omits_a_default_pin.md) | `drain` did not name a replica whose runtime was `pin` by default |
| [drain_passes_an_unlistable_store](bugs/drain_passes_an_unlistable_store.md) | `drain --wait` and `forget` passed a machine that could not list its store |
| [drain_stacks_replicas](bugs/drain_stacks_replicas.md) | Replacements were stacked on one machine |
| [drain_stops_pin_replica](bugs/drain_stops_pin_replica.md) | A drain stopped a deployment's pin |
| [drain_wait_ends_at_a_short_outage](bugs/drain_wait_ends_at_a_short_outage.md) | `drain --wait` failed at a short outage |
| [drain_wait_leaves_last_copy](bugs/drain_wait_leaves_last_copy.md) | `drain --wait` and `forget` let the only copies go |
| [drained_group_loses_its_spare_machine](bugs/drained_group_loses_its_spare_machine.md) | A drain stopped a group without reserving the machine that it was to move to |
| [drained_node_takes_new_pods](bugs/drained_node_takes_new_pods.md) | A drained node took new Pods |
| [draining_group_loses_its_spare_machine](bugs/draining_group_loses_its_spare_machine.md) | A broken group lost its spare machine during its drain |
| [drill_forget_kills_production_machine](bugs/drill_forget_kills_production_machine.md) | A `forget` in a standby's drill killed that machine's servers in production |
| [drill_gives_out_lasting_origin_tokens](bugs/drill_gives_out_lasting_origin_tokens.md) | A drill gave out a token for production's origin that nothing ended |
| [drill_makes_production_take_its_keys_for_lost](bugs/drill_makes_production_take_its_keys_for_lost.md) | After a drill, production took its own backup for a lost cluster's |
| [drill_of_a_site_lacks_versions](bugs/drill_of_a_site_lacks_versions.md) | A site's drill lacked the other sites' versions |
| [drilled_standby_forgets_later_revocations](bugs/drilled_standby_forgets_later_revocations.md) | A drilled standby missed what production had done since |
| [drilled_standby_locks_out_the_fleet](bugs/drilled_standby_locks_out_the_fleet.md) | A standby that had had a drill locked every machine out at the real takeover |
| [drilled_standby_refuses_the_successors_backup](bugs/drilled_standby_refuses_the_successors_backup.md) | A drilled standby refuses the backup of production's successor |
| [driver_mounts_from_a_replaced_disk](bugs/driver_mounts_from_a_replaced_disk.md) | A Pod mounted unverified bytes from a replaced disk |
| [dropped_large_packets_stall_fetches](bugs/dropped_large_packets_stall_fetches.md) | Dropped large packets stalled fetches |
| [dry_run_hides_what_the_file_will_purge](bugs/dry_run_hides_what_the_file_will_purge.md) | A dry run did not list the purges that the file's other changes caused |
| [dry_run_passes_what_publish_refuses](bugs/dry_run_passes_what_publish_refuses.md) | A dry run passed terms that a publish refuses |
| [early_eviction_drops_a_shared_file](bugs/early_eviction_drops_a_shared_file.md) | An early eviction dropped a file that the newcomer shared |
| [early_server_loses_its_folder_on_xfs](bugs/early_server_loses_its_folder_on_xfs.md) | An early server lost its folder when XFS shut down |
| [early_server_meets_an_unread_shared_file](bugs/early_server_meets_an_unread_shared_file.md) | An early server could meet rot beneath a file that it shared with an older version |
| [early_servers_weights_are_emptied](bugs/early_servers_weights_are_emptied.md) | An early server's weights were emptied |
| [early_takeover_omits_later_machines](bugs/early_takeover_omits_later_machines.md) | A new cluster that had yet to open took a backup without the origin |
| [edited_runtime_unguards_a_direct_reader](bugs/edited_runtime_unguards_a_direct_reader.md) | After an edit of `direct_io`, an older server read an unchecked disk |
| [embedder_without_its_weights_is_saved](bugs/embedder_without_its_weights_is_saved.md) | An embedder was saved without its transformer's weights |
| [emptied_allowance_stays_in_force](bugs/emptied_allowance_stays_in_force.md) | A withdrawn allowance stayed in force |
| [emptied_mirror_stays_ready](bugs/emptied_mirror_stays_ready.md) | An emptied mirror stayed `ready` while the origin was away |
| [emptied_origin_hides_the_mirrors_backups](bugs/emptied_origin_hides_the_mirrors_backups.md) | An emptied origin hides the backups in the mirror |
| [emptied_store_keeps_pods_on_no_files](bugs/emptied_store_keeps_pods_on_no_files.md) | A budget kept Pods on an empty folder if the store was emptied under a running agent |
| [empty_deployment_takes_too_many_attachments](bugs/empty_deployment_takes_too_many_attachments.md) | A deployment without replicas accepted more attachments than a server takes |
| [enclave_devices_are_hidden_as_disks](bugs/enclave_devices_are_hidden_as_disks.md) | `/dev/sgx_enclave` was hidden as a disk |
| [endless_rehash_without_leases](bugs/endless_rehash_without_leases.md) | An idle agent hashed one copy for ever |
| [endpoints_404_after_restore](bugs/endpoints_404_after_restore.md) | A deployment made since the backup gave 404 |
| [engine_on_one_machine_gets_one_gpu](bugs/engine_on_one_machine_gets_one_gpu.md) | An engine of four ranks got one GPU |
| [enrolment_holds_memory_without_a_token](bugs/enrolment_holds_memory_without_a_token.md) | Unfinished enrolments exhausted a controller's memory |
| [errands_leave_out_deltas](bugs/errands_leave_out_deltas.md) | A silent machine was forgotten with the last way to rebuild a version |
| [error_page_is_saved_as_tokenizer](bugs/error_page_is_saved_as_tokenizer.md) | An error page was saved as a tokenizer's file |
| [error_text_as_settings_is_saved](bugs/error_text_as_settings_is_saved.md) | An error's text was saved as settings |
| [error_text_is_saved_as_weights](bugs/error_text_is_saved_as_weights.md) | A gateway's short error was saved as weights |
| [every_controller_reads_a_drained_copy](bugs/every_controller_reads_a_drained_copy.md) | Every controller read a drained machine's copies at the origin |
| [every_site_read_every_sites_list](bugs/every_site_read_every_sites_list.md) | Every site downloaded every site's list |
| [evicted_base_leaves_nothing_for_a_reboot](bugs/evicted_base_leaves_nothing_for_a_reboot.md) | A version in memory was never written once its base had gone |
| [eviction_trusts_a_rotten_custodian](bugs/eviction_trusts_a_rotten_custodian.md) | The only good copy was evicted in favour of a rotten custodian |
| [exact_clone_passes_for_a_reboot](bugs/exact_clone_passes_for_a_reboot.md) | An exact clone failed a start whose server still answered |
| [exclude_of_one_path_drops_its_namesakes](bugs/exclude_of_one_path_drops_its_namesakes.md) | Excluding one file by its path left out its namesakes |
| [expected_copy_is_looked_at_for_ever](bugs/expected_copy_is_looked_at_for_ever.md) | An agent looked at an expected copy without end |
| [explain_omits_the_read_of_a_victim](bugs/explain_omits_the_read_of_a_victim.md) | `explain` named no cause for a wait on the read of a victim |
| [exposed_folder_drops_writes](bugs/exposed_folder_drops_writes.md) | What a server wrote in an exposed `HOME` vanished |
| [exposed_link_keeps_its_old_target](bugs/exposed_link_keeps_its_old_target.md) | An exposed link kept its old target |
| [failed_backup_holds_up_compaction](bugs/failed_backup_holds_up_compaction.md) | A backup that the origin refused could go on holding up compaction |
| [failed_group_still_serves](bugs/failed_group_still_serves.md) | A group was `failed` while its rank 0 still answered |
| [failed_hub_download_is_saved](bugs/failed_hub_download_is_saved.md) | A Hugging Face download that had failed was saved |
| [failed_launch_gives_gpus_to_a_lower_priority](bugs/failed_launch_gives_gpus_to_a_lower_priority.md) | One failed launch gave a deployment's GPUs to a lower priority |
| [failed_launch_leaks_its_prestarted_process](bugs/failed_launch_leaks_its_prestarted_process.md) | A failed launch left its prestarted process on the GPUs |
| [failed_move_locks_the_disk_for_ten_minutes](bugs/failed_move_locks_the_disk_for_ten_minutes.md) | One failed move from memory kept an idle disk from all starts |
| [failed_promotion_undoes_a_later_one](bugs/failed_promotion_undoes_a_later_one.md) | A promotion that failed comes alive, and undoes a later one |
| [failed_publish_breaks_saved_version](bugs/failed_publish_breaks_saved_version.md) | A failed `--in-place` publish made another version unreadable |
| [failed_publish_takes_its_name](bugs/failed_publish_takes_its_name.md) | A failed publish left its name both taken and unknown |
| [failed_scrapes_scale_a_busy_deployment_down](bugs/failed_scrapes_scale_a_busy_deployment_down.md) | Failed scrapes scaled a busy deployment down |
| [failed_upload_keeps_its_hour](bugs/failed_upload_keeps_its_hour.md) | An upload that had filled a disk could keep it full for an hour |
| [failing_group_hoards_idle_gpus](bugs/failing_group_hoards_idle_gpus.md) | A group that never started kept idle GPUs from a higher priority |
| [failure_in_attachments_stops_every_leader](bugs/failure_in_attachments_stops_every_leader.md) | A failure in attachments, custody or guidance would stop each leader |
| [far_site_never_purges_beside_an_absent_site](bugs/far_site_never_purges_beside_an_absent_site.md) | A site far from the stores could never purge while another was away |
| [fast_site_that_comes_late_stays_under_slow_ones](bugs/fast_site_that_comes_late_stays_under_slow_ones.md) | A fast site that came late stayed under slow ones |
| [fatal_adapter_ends_two_servers_at_once](bugs/fatal_adapter_ends_two_servers_at_once.md) | An adapter that crashed a server in its hook went to the next with no pause |
| [fetch_crawls_beside_a_mirror_that_lacks_the_version](bugs/fetch_crawls_beside_a_mirror_that_lacks_the_version.md) | A fetch crawls when the origin is silent and the first mirror lacks the version |
| [fetch_never_tries_a_reachable_holder](bugs/fetch_never_tries_a_reachable_holder.md) | A fetch never tried the one holder that it could reach |
| [fewer_replicas_close_the_catalog_at_the_next_update](bugs/fewer_replicas_close_the_catalog_at_the_next_update.md) | The chart took fewer controllers, and the next update closed the catalog |
| [files_are_emptied_under_a_wrapped_server](bugs/files_are_emptied_under_a_wrapped_server.md) | A keeper emptied the weights of a server whose wrapper had private mounts |
| [finished_fetch_is_called_stalled](bugs/finished_fetch_is_called_stalled.md) | A start was called stalled just after a long fetch had ended |
| [finished_hub_download_is_refused](bugs/finished_hub_download_is_refused.md) | A small model from a repository of several sizes was refused as unfinished |
| [first_container_reads_rot_from_its_init](bugs/first_container_reads_rot_from_its_init.md) | A Pod's first container started on rot that came while its init container ran |
| [first_enrolment_as_root](bugs/first_enrolment_as_root.md) | A first run as root left an agent that its unit could not start |
| [first_quota_takes_replicas_from_a_roll](bugs/first_quota_takes_replicas_from_a_roll.md) | A first quota took away the replicas that a roll had just stopped |
| [flood_expires_keys](bugs/flood_expires_keys.md) | A flood made keys expire within their day |
| [flood_of_starts_expires_a_fresh_key](bugs/flood_of_starts_expires_a_fresh_key.md) | One team's flood of starts expired everybody's keys |
| [flood_poses_as_many_programs](bugs/flood_poses_as_many_programs.md) | A flood with a new `User-Agent` for each call crowded out other programs |
| [folder_name_that_is_not_text_kills_the_agent](bugs/folder_name_that_is_not_text_kills_the_agent.md) | A folder whose name is not UTF-8 killed the agent |
| [forced_purge_deletes_an_absent_sites_file](bugs/forced_purge_deletes_an_absent_sites_file.md) | A forced purge deleted a file that an absent site's version shared |
| [foreign_blobs_folder_deleted](bugs/foreign_blobs_folder_deleted.md) | Another program's `blobs/` was deleted |
| [forget_after_restore_trusts_the_backup](bugs/forget_after_restore_trusts_the_backup.md) | After a restore, `forget` trusted the backup's list of a machine's copies |
| [forget_and_eviction_rely_on_each_other](bugs/forget_and_eviction_rely_on_each_other.md) | `forget` and an eviction relied on each other's copy |
| [forget_gives_up_a_last_delta](bugs/forget_gives_up_a_last_delta.md) | `forget` passed a machine whose base and delta were all that was left |
| [forget_just_after_restore_revokes_nothing](bugs/forget_just_after_restore_revokes_nothing.md) | `forget` just after a restore revoked nothing |
| [forget_misses_a_copy_that_arrives_late](bugs/forget_misses_a_copy_that_arrives_late.md) | `forget` took a copy that had arrived during its check |
| [forget_only_looks_for_a_last_delta](bugs/forget_only_looks_for_a_last_delta.md) | `forget` gave up a base and a delta with no read of the origin |
| [forget_only_looks_for_a_silent_machine](bugs/forget_only_looks_for_a_silent_machine.md) | `forget` did not read the origin for what a silent machine may have fetched |
| [forget_overlooks_a_damaged_last_copy](bugs/forget_overlooks_a_damaged_last_copy.md) | `forget` and eviction overlooked what remained of a damaged copy |
| [forget_skips_a_copy_in_write_back](bugs/forget_skips_a_copy_in_write_back.md) | `forget` gave up a last copy that was being written back |
| [forget_skips_a_fetch_that_finished_unheard](bugs/forget_skips_a_fetch_that_finished_unheard.md) | `forget` gave up a copy that a cut-off machine could not report |
| [forget_skips_a_machine_that_timed_out](bugs/forget_skips_a_machine_that_timed_out.md) | `forget` gave up the last copy on a machine that had timed out |
| [forget_trusts_a_word_from_before_an_uncordon](bugs/forget_trusts_a_word_from_before_an_uncordon.md) | `forget` relied on a holder's word from before an `uncordon` |
| [forget_trusts_an_unread_custodian](bugs/forget_trusts_an_unread_custodian.md) | `forget` gave up the only sound copy on one unread custodian's word |
| [forgets_drain_lands_late](bugs/forgets_drain_lands_late.md) | The drain of a `forget` could land after its key was used up |
| [forgotten_machine_is_awaited_after_a_second_takeover](bugs/forgotten_machine_is_awaited_after_a_second_takeover.md) | A forgotten machine was awaited after a second takeover |
| [forgotten_machine_reads_the_second_folder](bugs/forgotten_machine_reads_the_second_folder.md) | A forgotten machine reads the origin's second folder after `mirror remove` |
| [forgotten_machine_returns_after_a_power_cut](bugs/forgotten_machine_returns_after_a_power_cut.md) | A forgotten machine came back after a power cut and a restore from old folders |
| [forgotten_machine_returns_in_new_cluster](bugs/forgotten_machine_returns_in_new_cluster.md) | A machine that a new cluster had forgotten came back at the next restore |
| [forked_client_gets_anothers_reply](bugs/forked_client_gets_anothers_reply.md) | Forked workers read each other's replies |
| [forked_client_hangs_over_https](bugs/forked_client_hangs_over_https.md) | A worker that was forked just after a call hung over HTTPS |
| [forked_worker_fails_after_its_parents_pull](bugs/forked_worker_fails_after_its_parents_pull.md) | A forked worker can neither pull nor publish once its parent has |
| [former_guest_revokes_the_fleets_token](bugs/former_guest_revokes_the_fleets_token.md) | A guest that became a trusted site revoked the fleet's token |
| [forwarded_start_passes_the_quota_in_a_guest](bugs/forwarded_start_passes_the_quota_in_a_guest.md) | A team passed its quota by naming a guest with `--site` |
| [founder_counts_its_damaged_copy](bugs/founder_counts_its_damaged_copy.md) | A founder replaced the count of keys before it had checked its copy |
| [founder_outgrows_its_memory_request](bugs/founder_outgrows_its_memory_request.md) | A controller that founded a large catalog used more memory than the chart requested |
| [founding_after_a_flood_takes_minutes](bugs/founding_after_a_flood_takes_minutes.md) | After a flood, founding the catalog anew took minutes |
| [fraction_is_rounded_to_zero](bugs/fraction_is_rounded_to_zero.md) | `--replicas 0.5` stopped every replica |
| [frozen_folder_keeps_deleted_files](bugs/frozen_folder_keeps_deleted_files.md) | A frozen folder kept the blocks of deleted files |
| [full_cache_disk_ends_a_reloading_server](bugs/full_cache_disk_ends_a_reloading_server.md) | A full disk under the caches made a reload stop the server |
| [full_disk_counts_as_empty](bugs/full_disk_counts_as_empty.md) | A full disk was taken for an empty one |
| [full_machine_ends_the_search_for_a_standby](bugs/full_machine_ends_the_search_for_a_standby.md) | One full machine ended the search for a standby |
| [full_mirror_is_retried_for_ever](bugs/full_mirror_is_retried_for_ever.md) | Every version that a full mirror lacked was read again every five minutes |
| [full_mirror_keeps_backups_from_the_others](bugs/full_mirror_keeps_backups_from_the_others.md) | A mirror that takes no writes keeps backups from the mirrors after it |
| [gaps_in_folders_of_parts_and_links](bugs/gaps_in_folders_of_parts_and_links.md) | Parts in rsync's own folder, and deletions through a link, were overlooked |
| [gate_deaf_after_api_server_power_cut](bugs/gate_deaf_after_api_server_power_cut.md) | The gate controllers were deaf for ten minutes after a power cut at the API server |
| [gate_ignores_an_added_rank_label](bugs/gate_ignores_an_added_rank_label.md) | A gated Pod stayed gated after it got its rank label |
| [gate_names_the_wrong_version](bugs/gate_names_the_wrong_version.md) | A gated Pod named the wrong version as being fetched |
| [gate_token_rules_other_sites](bugs/gate_token_rules_other_sites.md) | One site's gate token could change another site's Kubernetes settings |
| [gate_write_lands_late](bugs/gate_write_lands_late.md) | A write that the gate controller had given up could undo a later one |
| [gateway_404_flags_files_in_place](bugs/gateway_404_flags_files_in_place.md) | A gateway's 404 made an object in place count as lost |
| [gateways_404_is_called_a_loss](bugs/gateways_404_is_called_a_loss.md) | A gateway's own 404 was called a loss |
| [gateways_upload_is_booked_twice](bugs/gateways_upload_is_booked_twice.md) | A gateway's upload was booked twice |
| [given_up_forget_lands_late](bugs/given_up_forget_lands_late.md) | A forget that had timed out still landed, and a slow clock refused another |
| [given_up_start_undoes_a_stop](bugs/given_up_start_undoes_a_stop.md) | A start that was given up undid a later stop |
| [given_up_stop_lands_late](bugs/given_up_stop_lands_late.md) | A stop that was given up still stopped its server |
| [given_up_upload_keeps_a_mirror_full](bugs/given_up_upload_keeps_a_mirror_full.md) | An upload that was given up kept a mirror full |
| [gpu_renamed_is_given_twice](bugs/gpu_renamed_is_given_twice.md) | One GPU went to two servers under two names |
| [group_is_failed_while_a_member_may_run](bugs/group_is_failed_while_a_member_may_run.md) | A group was `failed` while a member could still answer |
| [group_meets_at_an_earlier_groups_port](bugs/group_meets_at_an_earlier_groups_port.md) | A group could meet at an earlier group's port |
| [group_preempts_two_groups_where_one_would_do](bugs/group_preempts_two_groups_where_one_would_do.md) | A group preempted two groups where one would do |
| [groups_stack_on_the_same_machines](bugs/groups_stack_on_the_same_machines.md) | All groups of a deployment went to the same machines |
| [guest_ends_a_standing_purge_on_one_sites_word](bugs/guest_ends_a_standing_purge_on_one_sites_word.md) | A guest ended a standing purge on the word of one site |
| [guest_fails_on_rot_beside_a_sound_mirror](bugs/guest_fails_on_rot_beside_a_sound_mirror.md) | A guest's start fails on rot at the origin, beside a sound mirror |
| [guest_from_before_its_join_takes_old_tokens](bugs/guest_from_before_its_join_takes_old_tokens.md) | A guest that was restored from before its join took revoked tokens |
| [guest_gives_an_old_tag_as_the_latest](bugs/guest_gives_an_old_tag_as_the_latest.md) | A guest gave an old tag as a name's newest |
| [guest_hangs_on_an_unreachable_peer](bugs/guest_hangs_on_an_unreachable_peer.md) | In a guest, a holder that peers could not reach stalled their fetches |
| [guest_hangs_on_one_closed_gateway](bugs/guest_hangs_on_one_closed_gateway.md) | One closed gateway stalled a guest's fetch |
| [guest_is_never_told_of_a_lost_file](bugs/guest_is_never_told_of_a_lost_file.md) | A guest's start waited five minutes for a file that the origin had lost |
| [guest_is_not_fed_by_a_site_with_no_gateway](bugs/guest_is_not_fed_by_a_site_with_no_gateway.md) | A guest could not get a version that only a site with no gateway still had |
| [guest_learns_all_teams_names](bugs/guest_learns_all_teams_names.md) | A guest learnt the names of all teams |
| [guest_misses_an_outside_purge](bugs/guest_misses_an_outside_purge.md) | A guest showed a deleted version as saved |
| [guest_restore_lets_retain_purge](bugs/guest_restore_lets_retain_purge.md) | After a guest's restore, `retain` purged what its servers used |
| [guest_restore_readmits_a_forgotten_machine](bugs/guest_restore_readmits_a_forgotten_machine.md) | A guest's restore let a forgotten machine in again |
| [guest_restore_revives_a_revoked_token](bugs/guest_restore_revives_a_revoked_token.md) | A guest's restore revived a revoked token |
| [guest_restore_undoes_its_join](bugs/guest_restore_undoes_its_join.md) | A restored guest lost its fleet |
| [guest_starts_a_retired_version](bugs/guest_starts_a_retired_version.md) | A guest that was cut off started a version after `retire` was acknowledged |
| [guest_that_was_off_never_finds_a_new_controller](bugs/guest_that_was_off_never_finds_a_new_controller.md) | A site that only dials out was cut off for good |
| [guest_trusts_old_folders](bugs/guest_trusts_old_folders.md) | A guest trusted folders from before its join, or before it grew |
| [guest_under_a_removed_name_voids_its_loans](bugs/guest_under_a_removed_name_voids_its_loans.md) | A guest under a removed site's name let a purge take an absent site's version |
| [guest_upgrade_loses_queued_starts](bugs/guest_upgrade_loses_queued_starts.md) | The upgrade of a guest of one controller lost queued starts and drains |
| [guest_upgraded_first_cannot_forget](bugs/guest_upgraded_first_cannot_forget.md) | A guest that was upgraded first failed every `forget` |
| [guests_apply_purges_a_moving_version](bugs/guests_apply_purges_a_moving_version.md) | In a guest, `apply` let the fleet's rule purge a version that it was moving |
| [guests_verify_trusts_an_old_read](bugs/guests_verify_trusts_an_old_read.md) | A guest's `verify` called an altered version sound |
| [guides_query_misses_short_requests](bugs/guides_query_misses_short_requests.md) | The guide's query scaled a deployment to zero under steady traffic |
| [half_adopted_group_is_never_replaced](bugs/half_adopted_group_is_never_replaced.md) | A half-adopted group was not replaced |
| [halt_goes_back_two_releases](bugs/halt_goes_back_two_releases.md) | A halt went back two releases if the deployment was short of its count |
| [halt_keeps_a_passing_reason](bugs/halt_keeps_a_passing_reason.md) | A leader of 0.5.0 could make a halt's passing trouble permanent |
| [halted_canary_goes_to_all_replicas](bugs/halted_canary_goes_to_all_replicas.md) | A halted canary got every replica once its retired good release had stopped |
| [halted_group_keeps_a_part_of_its_room](bugs/halted_group_keeps_a_part_of_its_room.md) | A halted deployment of groups kept idle GPUs for good |
| [haproxy_gets_no_server_of_a_large_deployment](bugs/haproxy_gets_no_server_of_a_large_deployment.md) | HAProxy got no server of a deployment with over 180 replicas |
| [haproxy_retries_only_dead_replicas](bugs/haproxy_retries_only_dead_replicas.md) | With the guide's settings, HAProxy failed requests for 20 s after a machine died |
| [hard_link_fails_a_publish](bugs/hard_link_fails_a_publish.md) | A new hard link failed a publish as a change |
| [head_passes_for_an_adapter](bugs/head_passes_for_an_adapter.md) | An adapter's folder with only an extra head, and settings with a stray comma, were saved |
| [head_start_keeps_a_delta_from_coming](bugs/head_start_keeps_a_delta_from_coming.md) | A rebuild that was given a head start fetched its release whole |
| [head_start_makes_folders_beyond_the_cap](bugs/head_start_makes_folders_beyond_the_cap.md) | A fetch that began ahead of its victims made folders beyond the cap |
| [healed_group_is_killed_with_no_drain](bugs/healed_group_is_killed_with_no_drain.md) | A group that was cut off whole was killed as the cut healed |
| [hedging_test_raced_the_clock](bugs/hedging_test_raced_the_clock.md) | A test of repeated requests failed now and then |
| [heirs_restore_takes_the_old_clusters_purge](bugs/heirs_restore_takes_the_old_clusters_purge.md) | An heir's restore took on what the old cluster did after its return |
| [held_back_machine_robs_a_roll](bugs/held_back_machine_robs_a_roll.md) | The room that a roll freed went to another deployment |
| [held_server_stays_frozen_on_a_damaged_copy](bugs/held_server_stays_frozen_on_a_damaged_copy.md) | A held or paused server outside a deployment stayed frozen once its copy was found damaged |
| [hidden_clone_passes_for_a_reboot](bugs/hidden_clone_passes_for_a_reboot.md) | A clone that did not look virtual passed for a reboot |
| [hidden_file_shows_once_replaced](bugs/hidden_file_shows_once_replaced.md) | A hidden file showed once it was replaced |
| [hiding_breaks_renames_beside_it](bugs/hiding_breaks_renames_beside_it.md) | Hiding a folder broke renames beside it |
| [higher_count_cuts_a_drain_after_a_healed_cut](bugs/higher_count_cuts_a_drain_after_a_healed_cut.md) | A higher count cut a drain short after a healed cut |
| [higher_priority_is_preempted_first](bugs/higher_priority_is_preempted_first.md) | A higher priority was preempted while lower ones would have done |
| [holder_in_write_back_feeds_nobody](bugs/holder_in_write_back_feeds_nobody.md) | A copy in write-back fed nobody |
| [holder_vouches_on_an_old_read](bugs/holder_vouches_on_an_old_read.md) | A holder vouched on a read that was hours old |
| [hook_output_ends_a_server](bugs/hook_output_ends_a_server.md) | A successful hook's output got its server stopped |
| [hooks_child_fills_memory_with_its_output](bugs/hooks_child_fills_memory_with_its_output.md) | The output of a hook's background process piled up in memory |
| [http_route_opens_the_machines_run_folder](bugs/http_route_opens_the_machines_run_folder.md) | An HTTP route opened the machine's `/run` |
| [hub_small_files_are_unchecked](bugs/hub_small_files_are_unchecked.md) | A gateway's page was saved as `config.json`, and a folder marker emptied a file |
| [hubs_tokenizer_refuses_own_weights](bugs/hubs_tokenizer_refuses_own_weights.md) | A checkpoint that took its tokenizer from the hub was refused |
| [huge_file_swells_the_copier](bugs/huge_file_swells_the_copier.md) | Copying a file of 1.6 TB to a mirror took the controller to 855 MB |
| [huge_number_in_a_pod_crashes_the_scheduler](bugs/huge_number_in_a_pod_crashes_the_scheduler.md) | A number beyond 64 bits made the scheduler fail on one leader after another |
| [hung_disk_keeps_catalog_closed](bugs/hung_disk_keeps_catalog_closed.md) | A hung disk kept the catalog closed, and nothing named it |
| [hung_disk_spares_a_server_its_deadline](bugs/hung_disk_spares_a_server_its_deadline.md) | On a disk that took no writes, a server outlived a drain's deadline |
| [hung_engine_stays_in_the_endpoints](bugs/hung_engine_stays_in_the_endpoints.md) | A vLLM whose engine hung stayed among the endpoints |
| [hung_second_disk_shuts_the_origin](bugs/hung_second_disk_shuts_the_origin.md) | A hung disk under one folder shut the whole origin |
| [hung_server_offered_when_agent_returns](bugs/hung_server_offered_when_agent_returns.md) | A hung server was offered when its agent returned |
| [identity_token_login_is_ignored](bugs/identity_token_login_is_ignored.md) | A login saved as an identity token was not used |
| [import_dir_with_a_relative_stalls_start](bugs/import_dir_with_a_relative_stalls_start.md) | An import hashed a relative's shards N times N times |
| [in_place_clashes_with_option_aliases](bugs/in_place_clashes_with_option_aliases.md) | `--in-place` failed if the origin's options used an alias |
| [include_of_one_hidden_file_takes_its_namesakes](bugs/include_of_one_hidden_file_takes_its_namesakes.md) | Including one hidden file by its path published its namesakes |
| [incomplete_models_pass](bugs/incomplete_models_pass.md) | Three kinds of model that lacked weights were saved |
| [inf_in_a_hook_keeps_the_agent_down](bugs/inf_in_a_hook_keeps_the_agent_down.md) | A hook with the number `inf` kept the agent from starting again |
| [intel_gpus_escape_a_quota](bugs/intel_gpus_escape_a_quota.md) | Intel's GPUs escaped a quota |
| [interrupted_accept_loss_drops_writes_silently](bugs/interrupted_accept_loss_drops_writes_silently.md) | An interrupted `accept-loss` dropped writes with no new generation |
| [interrupted_aoti_package_is_published](bugs/interrupted_aoti_package_is_published.md) | An interrupted package of AOTInductor's was saved as a version |
| [interrupted_cloudpickle_save_is_published](bugs/interrupted_cloudpickle_save_is_published.md) | An interrupted `torch.save` through cloudpickle was saved as a version |
| [interrupted_export_is_published](bugs/interrupted_export_is_published.md) | An interrupted `torch.export.save`, `torch.package` or `numpy.savez` was saved as a version |
| [interrupted_keras_shards_are_published](bugs/interrupted_keras_shards_are_published.md) | Keras' sharded save, stopped by Ctrl-C, was saved with its first few shards |
| [interrupted_npz_of_many_arrays_is_published](bugs/interrupted_npz_of_many_arrays_is_published.md) | An `.npz` file that had lost its last write was saved as a version |
| [interrupted_save_blocks_purge](bugs/interrupted_save_blocks_purge.md) | An interrupted publish kept `purge` from deleting files for ever |
| [interrupted_save_is_published](bugs/interrupted_save_is_published.md) | A checkpoint whose save was interrupted was saved as a version |
| [joiner_revokes_an_upgraded_fleets_token](bugs/joiner_revokes_an_upgraded_fleets_token.md) | A cluster that joined revoked a token from before the fleet's upgrade |
| [joiner_revokes_the_fleets_token](bugs/joiner_revokes_the_fleets_token.md) | A cluster that joined revoked the fleet's token of a name that it had once used |
| [joiners_own_purge_spreads_by_a_rule](bugs/joiners_own_purge_spreads_by_a_rule.md) | A rule purged for the whole fleet what one site had purged for itself |
| [joiners_rule_purges_older_tags](bugs/joiners_rule_purges_older_tags.md) | A joiner's rule purged the fleet's tags, if their saver had left |
| [judge_missed_a_removed_sites_note](bugs/judge_missed_a_removed_sites_note.md) | The judge of rules missed a removed site's note |
| [keep_calls_off_a_plain_warm](bugs/keep_calls_off_a_plain_warm.md) | `warm --keep` called off a plain `warm` |
| [keep_short_beside_cordons_is_silent](bugs/keep_short_beside_cordons_is_silent.md) | `warm --keep` stayed short beside cordons, with no notice |
| [keepalive_under_seccomp](bugs/keepalive_under_seccomp.md) | The chart's seccomp profile kept a controller from shortening etcd's keepalive |
| [kept_attachment_loses_its_files](bugs/kept_attachment_loses_its_files.md) | A detached copy that was still in use lost its other files |
| [kept_release_is_lost_at_a_reboot](bugs/kept_release_is_lost_at_a_reboot.md) | A version in memory was listed as kept and synced while no disk had it |
| [keras_shard_missing_is_published](bugs/keras_shard_missing_is_published.md) | Keras' sharded weights were saved with a shard missing |
| [key_gets_410_within_minutes](bugs/key_gets_410_within_minutes.md) | Another client's refused starts made a key expire |
| [key_that_a_guest_and_its_asker_have_lost](bugs/key_that_a_guest_and_its_asker_have_lost.md) | A retry of `--anywhere` started a guest's replicas twice |
| [key_that_two_restores_have_lost](bugs/key_that_two_restores_have_lost.md) | After two sites were restored at once, a retry of `--anywhere` started more replicas |
| [keys_keep_whole_deployments](bugs/keys_keep_whole_deployments.md) | The key of each deployment write kept the whole deployment |
| [killed_driver_bars_a_pod_after_a_rollback](bugs/killed_driver_bars_a_pod_after_a_rollback.md) | A Pod that a killed driver was holding stays barred after a rollback to 0.5.0 |
| [killed_prestart_leaves_a_torn_cache](bugs/killed_prestart_leaves_a_torn_cache.md) | A killed prestarted process left a torn cache |
| [known_clone_takes_idle_machines_name](bugs/known_clone_takes_idle_machines_name.md) | A clone that had been named took over while the original restarted |
| [kubelet_restart_leaves_pods_unguarded](bugs/kubelet_restart_leaves_pods_unguarded.md) | A kubelet's restart during a burst of mounts left Pods with no check at their containers' starts |
| [lab_hides_the_default_mirror](bugs/lab_hides_the_default_mirror.md) | The lab could not play the default installation |
| [lab_restart_resumes_a_paused_server](bugs/lab_restart_resumes_a_paused_server.md) | The lab resumed a server that its keeper had paused |
| [large_clusters_pass_the_cap](bugs/large_clusters_pass_the_cap.md) | On a file system with large allocation units, the store passed its cap |
| [large_fleet_call_applies_twice](bugs/large_fleet_call_applies_twice.md) | A large fleet call could apply twice beside 0.5.0 |
| [large_gpu_cordon_stays_half_done](bugs/large_gpu_cordon_stays_half_done.md) | `cordon --gpu` on over 100 machines stayed half done |
| [large_manifests_break_all_links](bugs/large_manifests_break_all_links.md) | Legal requests made a message of over 64 MiB |
| [large_rescue_takes_every_receiver](bugs/large_rescue_takes_every_receiver.md) | A large rescue took every receiver, and other last copies missed their deadline |
| [largest_anywhere_request_can_never_end](bugs/largest_anywhere_request_can_never_end.md) | The largest request that `anywhere` accepts could be neither placed nor stopped |
| [last_copy_evicted_beside_a_down_holder](bugs/last_copy_evicted_beside_a_down_holder.md) | The real last copy was evicted unasked |
| [last_copy_evicted_during_its_repair](bugs/last_copy_evicted_during_its_repair.md) | A last copy lost its protection once it was no longer listed |
| [last_copy_goes_after_the_bucket_is_restored](bugs/last_copy_goes_after_the_bucket_is_restored.md) | The only good copy went after a bucket was restored with one wrong object |
| [last_copy_goes_for_a_deleted_one](bugs/last_copy_goes_for_a_deleted_one.md) | The only copy went for a custodian whose copy was gone |
| [last_copy_goes_on_a_slow_look](bugs/last_copy_goes_on_a_slow_look.md) | A far site evicted a last copy 18 s after the origin's loss |
| [last_copy_goes_on_an_old_read](bugs/last_copy_goes_on_an_old_read.md) | A last copy was evicted on an old read of the origin |
| [last_copy_in_memory_is_dropped](bugs/last_copy_in_memory_is_dropped.md) | The last copy of a version in memory was dropped after the origin's loss |
| [last_copy_is_never_rescued](bugs/last_copy_is_never_rescued.md) | Rescues and kept copies found no room among shared files |
| [last_copy_without_a_record_is_never_used](bugs/last_copy_without_a_record_is_never_used.md) | A last copy whose record had rotted was kept, but never used |
| [last_delta_is_evicted_after_a_known_loss](bugs/last_delta_is_evicted_after_a_known_loss.md) | The delta that was all that was left of a version was evicted |
| [last_sound_copy_goes_unread](bugs/last_sound_copy_goes_unread.md) | The last sound copy went on the word of one rotten custodian |
| [late_call_undoes_another_clients](bugs/late_call_undoes_another_clients.md) | A call that one process had given up could undo another's |
| [late_copier_deletes_in_a_promoted_mirror](bugs/late_copier_deletes_in_a_promoted_mirror.md) | A late copier deleted files in a promoted mirror |
| [late_copy_passes_a_digest_check](bugs/late_copy_passes_a_digest_check.md) | A late copy of a refused start could run, if the start stated a digest |
| [late_machine_lets_a_team_pass_its_quota](bugs/late_machine_lets_a_team_pass_its_quota.md) | After a restore, a late machine let a team pass its quota |
| [late_machine_loses_its_cordon](bugs/late_machine_loses_its_cordon.md) | A machine that the backup lacked lost its cordon if it reported late |
| [late_machine_passes_a_quota](bugs/late_machine_passes_a_quota.md) | A machine that returned from the dead after a restore took a team over its quota |
| [late_member_is_listed_without_the_adapter](bugs/late_member_is_listed_without_the_adapter.md) | A group was listed with an adapter that a late member never got |
| [late_namesake_gets_the_deleted_ones_adapter](bugs/late_namesake_gets_the_deleted_ones_adapter.md) | A deployment whose machine reported late loaded its deleted namesake's adapter |
| [late_news_of_a_forgotten_machine_is_kept](bugs/late_news_of_a_forgotten_machine_is_kept.md) | A controller kept the last report of a forgotten machine for good |
| [late_origin_brings_no_cordons](bugs/late_origin_brings_no_cordons.md) | A restore while the origin was away lost the cordons, and cut a deleted deployment's drain short |
| [late_replica_is_stopped_within_its_quota](bugs/late_replica_is_stopped_within_its_quota.md) | A late machine's replicas were stopped although they fitted the quota |
| [late_spare_replaces_a_sites_entrance](bugs/late_spare_replaces_a_sites_entrance.md) | A late spare replaced its site's entrance |
| [late_watch_reloads_again_and_again](bugs/late_watch_reloads_again_and_again.md) | After a restore, a controller loaded the catalog again and again |
| [later_machines_empty_the_endpoints](bugs/later_machines_empty_the_endpoints.md) | In a new cluster, `endpoints` said 404 for a deployment on machines that enrolled after the backup |
| [later_mount_lets_a_server_change_another_copy](bugs/later_mount_lets_a_server_change_another_copy.md) | A later mount gave a running server another team's copy |
| [later_start_evicts_on_anothers_old_proof](bugs/later_start_evicts_on_anothers_old_proof.md) | A later start evicted a last copy on another start's old check for rot |
| [launch_on_copy_known_to_be_damaged](bugs/launch_on_copy_known_to_be_damaged.md) | A server was launched on a copy that was known to be damaged |
| [lead_goes_to_a_paused_etcd](bugs/lead_goes_to_a_paused_etcd.md) | etcd's lead was offered to a paused member again and again |
| [lead_returns_to_rotten_leader](bugs/lead_returns_to_rotten_leader.md) | A learner never voted once an election had brought the lead back to a rotten file |
| [leaders_rot_crashes_every_learner](bugs/leaders_rot_crashes_every_learner.md) | A leader's file that no learner could open kept a controller out |
| [leaving_controller_never_votes_again](bugs/leaving_controller_never_votes_again.md) | A controller that restarted while it was being replaced never voted again |
| [leftover_part_refuses_a_copied_download](bugs/leftover_part_refuses_a_copied_download.md) | A finished download was refused in a bucket, and the part at fault was not named |
| [leftover_worker_delays_a_relaunch](bugs/leftover_worker_delays_a_relaunch.md) | A worker that ignored SIGTERM held up a relaunch |
| [library_half_loaded](bugs/library_half_loaded.md) | Two threads' first use of a bucket could fail |
| [link_into_the_models_folder_saves_old_weights](bugs/link_into_the_models_folder_saves_old_weights.md) | An image's earlier weights were saved if a layer replaced them through a link |
| [links_to_a_shared_file_starve_its_check](bugs/links_to_a_shared_file_starve_its_check.md) | Arriving versions voided a start's read |
| [list_omits_a_replaced_sites_versions](bugs/list_omits_a_replaced_sites_versions.md) | Lists lacked the versions of a site that was replaced |
| [listing_misses_a_replaced_object](bugs/listing_misses_a_replaced_object.md) | The own origin's listing could show neither an object nor its replacement |
| [lists_deny_a_version_of_another_site](bugs/lists_deny_a_version_of_another_site.md) | Lists said that there is no such version, of one that another site had saved |
| [lists_hide_why_they_are_empty](bugs/lists_hide_why_they_are_empty.md) | Some lists hid why they were empty |
| [live_deployment_lies_under_a_tombstone](bugs/live_deployment_lies_under_a_tombstone.md) | A live deployment kept its deleted namesake's id, and a later restore stopped its servers |
| [loading_old_replica_blocks_its_fix](bugs/loading_old_replica_blocks_its_fix.md) | An old replica that hung while loading kept out the release that should mend it |
| [lone_replica_not_replaced_in_a_roll](bugs/lone_replica_not_replaced_in_a_roll.md) | A replica that was lost in a roll was not replaced |
| [long_header_cannot_wake_a_deployment](bugs/long_header_cannot_wake_a_deployment.md) | A request with a long header could not wake a deployment |
| [long_pickle_slows_a_publish](bugs/long_pickle_slows_a_publish.md) | A checkpoint with a long pickle took 19 s to publish |
| [long_trial_holds_up_a_higher_count](bugs/long_trial_holds_up_a_higher_count.md) | A long trial held up a higher count |
| [loser_is_stopped_beside_an_empty_machine](bugs/loser_is_stopped_beside_an_empty_machine.md) | A loser was stopped although a machine had long been empty |
| [loss_known_in_another_site_keeps_nothing](bugs/loss_known_in_another_site_keeps_nothing.md) | A loss that one site had found protected no copy in another |
| [lost_controller_disks_cannot_be_started](bugs/lost_controller_disks_cannot_be_started.md) | The manual's recovery from lost disks did not fit its own layout |
| [lost_pipeline_stage_is_saved](bugs/lost_pipeline_stage_is_saved.md) | A pipeline's sharded state was neither checked nor divided |
| [lost_publishers_pass_cannot_be_revoked](bugs/lost_publishers_pass_cannot_be_revoked.md) | The pass of a token that a restore had lost could not be revoked |
| [lost_revocation_of_a_reused_name](bugs/lost_revocation_of_a_reused_name.md) | A lost revocation was not repeated once the name had its next key |
| [lost_shards_pass_beside_a_checkpoint](bugs/lost_shards_pass_beside_a_checkpoint.md) | An earlier checkpoint excused a model with no shards |
| [lower_count_stops_the_last_replica_with_an_adapter](bugs/lower_count_stops_the_last_replica_with_an_adapter.md) | After a refused change, a lower count stopped the last replica with the adapter |
| [lower_priority_passes_a_waiting_group](bugs/lower_priority_passes_a_waiting_group.md) | A lower priority took the machines that a waiting group needed |
| [machine_enrolled_since_backup_cannot_be_revoked](bugs/machine_enrolled_since_backup_cannot_be_revoked.md) | After a restore, a machine that had enrolled since the backup could not be revoked |
| [machine_that_was_off_never_finds_moved_controllers](bugs/machine_that_was_off_never_finds_moved_controllers.md) | A machine that was off while every controller moved never found them |
| [machines_in_line_are_called_silent](bugs/machines_in_line_are_called_silent.md) | Machines that waited to be registered were called silent |
| [machines_silent_after_restore](bugs/machines_silent_after_restore.md) | After a restore one controller called well machines silent |
| [manual_overwrites_the_origins_settings](bugs/manual_overwrites_the_origins_settings.md) | The manual's move to a new cluster overwrote the origin's settings |
| [many_attachments_cut_a_machine_off](bugs/many_attachments_cut_a_machine_off.md) | Attachments within all limits ended a controller's proxy again and again |
| [many_attachments_stall_a_new_leader](bugs/many_attachments_stall_a_new_leader.md) | A new leader looked at all attachments in one step |
| [many_fetches_read_the_origin_twice](bugs/many_fetches_read_the_origin_twice.md) | Many fetches at once read the origin twice |
| [many_parts_freeze_every_leader](bugs/many_parts_freeze_every_leader.md) | A version with many parts and many common files froze every controller |
| [many_rules_unseat_every_leader](bugs/many_rules_unseat_every_leader.md) | Many rules of `retain` kept the lead moving |
| [many_small_victims_are_never_all_confirmed](bugs/many_small_victims_are_never_all_confirmed.md) | A start that needed many small victims waited for ever |
| [max_unavailable_empties_one_machine](bugs/max_unavailable_empties_one_machine.md) | A roll that may dip still emptied one machine first |
| [member_is_loaded_before_it_has_started_up](bugs/member_is_loaded_before_it_has_started_up.md) | `on_load` ran on a prestarted member before it had started up |
| [member_loses_its_copy_during_the_hook](bugs/member_loses_its_copy_during_the_hook.md) | A member that does not listen lost its copy while rank 0 was in its hook |
| [mended_origin_refuses_a_takeover](bugs/mended_origin_refuses_a_takeover.md) | A takeover was refused after the origin's lost disk had been mended |
| [mirror_option_panics](bugs/mirror_option_panics.md) | A mirror's option could show a password, or end in a panic |
| [mirrors_key_file_is_not_hidden](bugs/mirrors_key_file_is_not_hidden.md) | A mirror's key file was shown to servers |
| [missing_device_gives_the_next_card](bugs/missing_device_gives_the_next_card.md) | A card whose device was missing was replaced by the next |
| [mistyped_docker_path_books_gpus_for_good](bugs/mistyped_docker_path_books_gpus_for_good.md) | A mistyped path to `docker` kept its GPUs for good |
| [mistyped_mirror_url_gets_500](bugs/mistyped_mirror_url_gets_500.md) | A mirror's URL with an unknown scheme got 500 |
| [mistyped_with_is_ignored](bugs/mistyped_with_is_ignored.md) | A mistyped `--with` name rolled a deployment and changed nothing |
| [modelcar_layers_saved_as_tar](bugs/modelcar_layers_saved_as_tar.md) | Images were not read as a container runtime reads them |
| [moved_cache_shows_the_hubs_token](bugs/moved_cache_shows_the_hubs_token.md) | A server read the hub's token where `~/.cache` had been moved to another disk |
| [moved_directory_leaves_servers_behind](bugs/moved_directory_leaves_servers_behind.md) | An agent whose directory was moved disowned its servers |
| [moved_site_brings_its_former_fleets_purges](bugs/moved_site_brings_its_former_fleets_purges.md) | A site that moved to another fleet brought its former fleet's purges along |
| [moved_site_purges_its_former_fleets_files](bugs/moved_site_purges_its_former_fleets_files.md) | A site that had moved to another fleet deleted its former fleet's files |
| [moved_start_is_listed_as_refused](bugs/moved_start_is_listed_as_refused.md) | A running start of `anywhere` was listed as refused too |
| [name_gets_two_contents](bugs/name_gets_two_contents.md) | A saved name got other bytes after the origin was restored |
| [name_server_down_without_namespaces](bugs/name_server_down_without_namespaces.md) | Without namespaces, a dead name server kept the catalog closed |
| [named_file_shows_a_whole_fuse_mount](bugs/named_file_shows_a_whole_fuse_mount.md) | One file on a FUSE mount brought the whole mount |
| [named_output_turns_read_only](bugs/named_output_turns_read_only.md) | A runtime started only once, since its output turned read-only |
| [named_token_cannot_publish_to_an_old_origin](bugs/named_token_cannot_publish_to_an_old_origin.md) | An old origin's refusal called a sound token invalid |
| [nameless_guest_takes_an_admitted_name](bugs/nameless_guest_takes_an_admitted_name.md) | A nameless guest took a name that a version admits |
| [names_with_a_slash_fail_under_a_proxys_path](bugs/names_with_a_slash_fail_under_a_proxys_path.md) | Under a path of nginx, no deployment with a slash in its name could be reached |
| [namesake_cuts_a_deleted_deployments_drain](bugs/namesake_cuts_a_deleted_deployments_drain.md) | A namesake cut a deleted deployment's drain short |
| [namesake_gets_the_backups_adapters](bugs/namesake_gets_the_backups_adapters.md) | After a restore, a deployment's replicas got the adapters of a deleted namesake |
| [namesake_sites_purged_version_is_saved](bugs/namesake_sites_purged_version_is_saved.md) | A fleet saved a version that a neighbour with a member's name had purged |
| [neighbours_end_gives_away_kept_room](bugs/neighbours_end_gives_away_kept_room.md) | A roll gives up its kept room when another server on that machine ends |
| [neighbours_purge_deletes_a_repaired_version](bugs/neighbours_purge_deletes_a_repaired_version.md) | A neighbour's purge deleted a file of a repaired version |
| [new_cache_path_opens_another_homes_keys](bugs/new_cache_path_opens_another_homes_keys.md) | A cache path that did not exist yet opened another user's keys |
| [new_checks_refuse_sound_models](bugs/new_checks_refuse_sound_models.md) | New checks refused sound models, and one crashed |
| [new_cluster_calls_a_saved_version_retired](bugs/new_cluster_calls_a_saved_version_retired.md) | Before its restore, a new cluster called a serving version retired |
| [new_cluster_calls_running_starts_ended](bugs/new_cluster_calls_running_starts_ended.md) | In a new cluster, running starts were said to have ended |
| [new_cluster_from_an_old_backup_drops_a_keep](bugs/new_cluster_from_an_old_backup_drops_a_keep.md) | A new cluster that restored a backup of 0.3.0 dropped `warm --keep` |
| [new_cluster_from_an_old_backup_forgets_retirements](bugs/new_cluster_from_an_old_backup_forgets_retirements.md) | A backup of 0.3.0 brought retired versions back in a new cluster |
| [new_cluster_gives_up_a_purged_versions_shared_file](bugs/new_cluster_gives_up_a_purged_versions_shared_file.md) | A new cluster gave up a saved version's last file in a purged version's copy |
| [new_cluster_gives_up_last_copies](bugs/new_cluster_gives_up_last_copies.md) | A new cluster gave up the last copies of the lost cluster's versions |
| [new_cluster_has_no_endpoints](bugs/new_cluster_has_no_endpoints.md) | After a restore into a new cluster, routers were told that no replica ran |
| [new_cluster_lists_no_endpoints_once_replicas_have_moved](bugs/new_cluster_lists_no_endpoints_once_replicas_have_moved.md) | In a new cluster, the endpoints were still empty if replicas had moved since the backup |
| [new_cluster_locks_out_machines](bugs/new_cluster_locks_out_machines.md) | A restore into a new cluster locked out every machine |
| [new_cluster_omits_later_machines](bugs/new_cluster_omits_later_machines.md) | A new cluster said nothing of machines that had enrolled since the backup |
| [new_cluster_overlooks_a_machine_without_record](bugs/new_cluster_overlooks_a_machine_without_record.md) | A new cluster overlooked a machine that was dead or unregistered at the backup |
| [new_deployment_gets_the_deleted_ones_adapters](bugs/new_deployment_gets_the_deleted_ones_adapters.md) | A deployment that was made again loaded the deleted one's adapters |
| [new_deployment_waits_for_the_deleted_ones_drain](bugs/new_deployment_waits_for_the_deleted_ones_drain.md) | A new deployment started nothing while a deleted one of its name drained |
| [new_exceptions_pass_incomplete_models](bugs/new_exceptions_pass_incomplete_models.md) | New exceptions let models through that lacked weights |
| [new_lab_meets_a_taken_port](bugs/new_lab_meets_a_taken_port.md) | A new lab failed on a port that it had claimed |
| [new_leader_fails_a_moving_start](bugs/new_leader_fails_a_moving_start.md) | A new leader failed a start that was making progress |
| [new_leader_stops_a_loading_replacement](bugs/new_leader_stops_a_loading_replacement.md) | A new leader stopped the loading replacement of a silent replica |
| [new_machines_are_listed_as_silent](bugs/new_machines_are_listed_as_silent.md) | New machines were listed as silent |
| [new_memory_dir_stops_sound_replicas](bugs/new_memory_dir_stops_sound_replicas.md) | A new `memory_dir` stopped sound replicas, and their memory was never freed |
| [new_pod_reads_older_rot](bugs/new_pod_reads_older_rot.md) | A new Pod read older rot in any copy over 256 MiB |
| [new_runtime_drops_the_other_params](bugs/new_runtime_drops_the_other_params.md) | A new runtime with one param removed the others |
| [new_store_path_locks_nodes_out](bugs/new_store_path_locks_nodes_out.md) | A node was locked out after a new store path, a reinstall or the loss of its key |
| [new_teams_version_is_open_after_a_cut](bugs/new_teams_version_is_open_after_a_cut.md) | A team reached the version of a team that was made during a cut |
| [new_version_changes_the_gpus_that_were_set](bugs/new_version_changes_the_gpus_that_were_set.md) | A new version changed the `--gpus` that had been given |
| [new_version_is_saved_on_a_rotten_file](bugs/new_version_is_saved_on_a_rotten_file.md) | A new version was saved on a file that had already rotted at the origin |
| [nginx_drops_a_large_held_request](bugs/nginx_drops_a_large_held_request.md) | nginx gave up on a large request that the bridge held |
| [nginx_finds_no_deployment_with_a_dot](bugs/nginx_finds_no_deployment_with_a_dot.md) | The guide's nginx found no deployment with a dot in its name |
| [no_cuda_device_after_a_boot](bugs/no_cuda_device_after_a_boot.md) | After a boot, no server could use CUDA |
| [node_cannot_enrol_again](bugs/node_cannot_enrol_again.md) | A node with an emptied configuration, or an expired certificate and a revoked key, never came back |
| [node_has_anothers_pod_evicted](bugs/node_has_anothers_pod_evicted.md) | One node could have a Pod on another node evicted |
| [node_that_was_off_never_finds_moved_controllers](bugs/node_that_was_off_never_finds_moved_controllers.md) | A Kubernetes node that was off while the controllers moved never found them |
| [node_with_a_dead_drive_keeps_taking_pods](bugs/node_with_a_dead_drive_keeps_taking_pods.md) | A node whose drive had died kept taking Pods |
| [note_from_prometheus_stops_scaling](bugs/note_from_prometheus_stops_scaling.md) | A harmless note from Prometheus stopped all scaling |
| [notes_beside_a_prefix_slow_a_publish](bugs/notes_beside_a_prefix_slow_a_publish.md) | Another download's notes slowed a publish from a bucket |
| [object_put_back_stays_unseen](bugs/object_put_back_stays_unseen.md) | A file that was put back stayed lost until a restart |
| [odd_budget_stops_every_gate](bugs/odd_budget_stops_every_gate.md) | One odd disruption budget crashed the gate controllers, and one odd character made them list all Pods |
| [old_agent_cannot_assemble_parts](bugs/old_agent_cannot_assemble_parts.md) | An agent of 0.6.0 could not fetch a whole copy from holders of its parts |
| [old_agent_drops_a_starts_team](bugs/old_agent_drops_a_starts_team.md) | A team's start had no team after an upgrade and a restore |
| [old_agent_keeps_a_new_nodes_name](bugs/old_agent_keeps_a_new_nodes_name.md) | A new Node of an old name never enrolled while the old agent answered |
| [old_and_empty_disk_overwrite_a_sound_one](bugs/old_and_empty_disk_overwrite_a_sound_one.md) | An old disk and an empty one overwrote a sound catalog |
| [old_backup_skips_the_bars](bugs/old_backup_skips_the_bars.md) | A site that was restored from a backup of 0.8.0 took up a retired version |
| [old_client_cannot_back_up](bugs/old_client_cannot_back_up.md) | The last release's client could not take a backup |
| [old_commits_weights_are_saved](bugs/old_commits_weights_are_saved.md) | A folder was saved with the weights of an earlier commit |
| [old_disk_revives_a_refused_request](bugs/old_disk_revives_a_refused_request.md) | An old disk carried out a refused retirement or purge |
| [old_disk_revives_a_returned_consent](bugs/old_disk_revives_a_returned_consent.md) | An old disk revived a consent that had been given back |
| [old_drains_block_a_lost_replicas_replacement](bugs/old_drains_block_a_lost_replicas_replacement.md) | Old drains kept a lost replica from being replaced |
| [old_folders_accept_revoked_tokens](bugs/old_folders_accept_revoked_tokens.md) | Old copies of all folders undid revocations although the origin knew of them |
| [old_folders_let_a_forgotten_machine_in](bugs/old_folders_let_a_forgotten_machine_in.md) | After a restore from old folders, a forgotten machine got in until the origin answered |
| [old_leader_lifts_a_shown_halt](bugs/old_leader_lifts_a_shown_halt.md) | During an upgrade, a leader of 0.5.0 lifted a halt that was on trial |
| [old_release_cannot_finish_a_staged_commit](bugs/old_release_cannot_finish_a_staged_commit.md) | Beside 0.3.0, nobody leads if the only upgraded controller dies inside a large commit |
| [old_secret_is_read_as_its_mount_is_detached](bugs/old_secret_is_read_as_its_mount_is_detached.md) | A server read the old secret as its mount was taken away |
| [old_tags_keep_the_catalog_closed](bugs/old_tags_keep_the_catalog_closed.md) | The time to open the catalog grew with the square of its tags |
| [older_cluster_under_a_freed_name_blocks_a_rule](bugs/older_cluster_under_a_freed_name_blocks_a_rule.md) | An older cluster under a freed name stopped a rule of retain |
| [older_cluster_under_a_freed_name_starts_nothing_elsewhere](bugs/older_cluster_under_a_freed_name_starts_nothing_elsewhere.md) | An older cluster under a freed name could start nothing in other sites |
| [older_guest_shows_other_teams_versions](bugs/older_guest_shows_other_teams_versions.md) | A guest of 0.8.0 showed one team's versions to another |
| [one_bad_machine_rolls_back_a_good_release](bugs/one_bad_machine_rolls_back_a_good_release.md) | One broken machine got a good release rolled back |
| [one_broken_gpu_rolls_back_a_good_release](bugs/one_broken_gpu_rolls_back_a_good_release.md) | One broken GPU, or two broken machines, got a good release rolled back |
| [one_caller_takes_the_whole_reply_budget](bugs/one_caller_takes_the_whole_reply_budget.md) | One caller's slow lists took the whole budget for replies |
| [one_controllers_cut_lets_a_promotion_through](bugs/one_controllers_cut_lets_a_promotion_through.md) | One controller's bad link lets a promotion through |
| [one_crash_forgets_the_good_release](bugs/one_crash_forgets_the_good_release.md) | One crash made a deployment forget its last good release |
| [one_empty_listing_purges_versions](bugs/one_empty_listing_purges_versions.md) | A gateway's page made a restore drop or purge saved versions |
| [one_eviction_reads_many_copies_at_the_origin](bugs/one_eviction_reads_many_copies_at_the_origin.md) | One eviction read many versions at the origin |
| [one_failed_server_stalls_a_large_burst](bugs/one_failed_server_stalls_a_large_burst.md) | One failed server made a large burst stall and unseat the leader |
| [one_flipped_bit_shuts_out_the_only_holder](bugs/one_flipped_bit_shuts_out_the_only_holder.md) | One flipped bit shut out the only holder of what the origin had lost |
| [one_lost_index_entry_lets_a_purge_take_a_shared_file](bugs/one_lost_index_entry_lets_a_purge_take_a_shared_file.md) | One lost entry of the index let a purge delete a separate cluster's file |
| [one_lost_page_costs_a_whole_hash](bugs/one_lost_page_costs_a_whole_hash.md) | One page that left the cache during a fetch had its whole file hashed again |
| [one_odd_pod_stops_every_gate](bugs/one_odd_pod_stops_every_gate.md) | One tenant's odd Pod stopped every gate |
| [one_old_disk_overwrites_a_grown_cluster](bugs/one_old_disk_overwrites_a_grown_cluster.md) | One controller's old disk overwrote the majority's catalog |
| [one_outage_fails_a_start_whose_proof_advances](bugs/one_outage_fails_a_start_whose_proof_advances.md) | One short outage failed a start whose proof was advancing |
| [one_pod_request_wedges_the_leader](bugs/one_pod_request_wedges_the_leader.md) | A commit that could never succeed was retried for ever |
| [one_record_stops_every_leader](bugs/one_record_stops_every_leader.md) | A record on which the scheduler fails stopped each leader in turn |
| [one_rotten_disk_spreads](bugs/one_rotten_disk_spreads.md) | One flipped bit was copied to every controller |
| [one_slow_agent_stops_all_starts](bugs/one_slow_agent_stops_all_starts.md) | One machine that did not report held up every start |
| [one_teams_queue_refuses_every_start](bugs/one_teams_queue_refuses_every_start.md) | One team filled the queue for all |
| [open_catalog_advises_accept_loss](bugs/open_catalog_advises_accept_loss.md) | `status` advised `accept-loss` while the catalog was open |
| [open_hosts_file_ends_the_hold](bugs/open_hosts_file_ends_the_hold.md) | A container that kept /etc/hosts open ended the hold for its Pod |
| [optional_file_opens_all_of_etc](bugs/optional_file_opens_all_of_etc.md) | A script that tried a file in `/etc` was shown all of it |
| [oras_python_folder_saved_as_archive](bugs/oras_python_folder_saved_as_archive.md) | A folder from ORAS's Python SDK was saved as one gzip file |
| [order_of_volumes_defeats_a_quota](bugs/order_of_volumes_defeats_a_quota.md) | A Pod escaped its quota if another volume came first |
| [origin_collapsed_under_a_flood](bugs/origin_collapsed_under_a_flood.md) | The own origin collapsed under a flood of small requests |
| [origin_confirms_parts_after_failed_sync](bugs/origin_confirms_parts_after_failed_sync.md) | The own origin confirmed an upload that had missed its disk |
| [origin_empties_a_folder_called_drafts](bugs/origin_empties_a_folder_called_drafts.md) | An origin deleted whatever lay in a folder called `drafts` |
| [origin_never_serves_a_disk_that_is_mounted_late](bugs/origin_never_serves_a_disk_that_is_mounted_late.md) | An origin with two folders never served a disk that was mounted late |
| [origin_on_an_unmounted_disk_confirms_publishes](bugs/origin_on_an_unmounted_disk_confirms_publishes.md) | The own origin served an empty folder in place of its disk |
| [origin_rot_then_last_copy_evicted](bugs/origin_rot_then_last_copy_evicted.md) | Rot at the origin cost the last good copy |
| [origin_serves_what_it_cannot_open](bugs/origin_serves_what_it_cannot_open.md) | The own origin confirmed an object that it could no longer open |
| [origin_skips_buffered_bytes_on_python_3_14](bugs/origin_skips_buffered_bytes_on_python_3_14.md) | On Python 3.14, an origin without TLS skipped part of a request's body |
| [origins_reader_overran_its_link](bugs/origins_reader_overran_its_link.md) | The origin's reader overran its own link |
| [other_scheme_misses_the_origins_options](bugs/other_scheme_misses_the_origins_options.md) | A source in the origin's bucket got none of its options under another scheme |
| [other_site_calls_a_mended_version_lost](bugs/other_site_calls_a_mended_version_lost.md) | A site called a version lost after another had mended it |
| [other_site_gives_a_served_name_other_bytes](bugs/other_site_gives_a_served_name_other_bytes.md) | Another site saved other bytes under a name that was being served |
| [other_sites_word_outranks_found_damage](bugs/other_sites_word_outranks_found_damage.md) | Another site's word let a last copy go although the agent had found the store damaged |
| [outage_counts_towards_a_circle](bugs/outage_counts_towards_a_circle.md) | The controllers' absence counted as time that a budget and a repair had waited for each other |
| [outage_is_blamed_on_one_machine](bugs/outage_is_blamed_on_one_machine.md) | After an outage of the origin, `status` told the operator to check a sound machine's credentials |
| [outgoing_connection_takes_servers_port](bugs/outgoing_connection_takes_servers_port.md) | An outgoing connection took a server's port |
| [output_under_a_dot_folder_vanishes](bugs/output_under_a_dot_folder_vanishes.md) | An output that a runtime named under a dot folder of `HOME` vanished with its server |
| [oversized_file_is_uploaded_before_it_is_refused](bugs/oversized_file_is_uploaded_before_it_is_refused.md) | A file of over 4 TiB was uploaded before it was refused |
| [own_home_shows_the_keys_beside_a_program](bugs/own_home_shows_the_keys_beside_a_program.md) | A runtime with its own `HOME` saw the keys beside a program |
| [own_hosts_file_gets_no_check](bugs/own_hosts_file_gets_no_check.md) | A container with its own /etc/hosts was never checked again |
| [own_origin_fills_its_folder_on_ext4](bugs/own_origin_fills_its_folder_on_ext4.md) | On ext4, the own origin took no more objects from about 37,000 versions |
| [paddle_checkpoint_is_refused](bugs/paddle_checkpoint_is_refused.md) | A sound PaddlePaddle checkpoint was refused |
| [param_mounts_another_teams_copy_in_a_container](bugs/param_mounts_another_teams_copy_in_a_container.md) | A param mounted another team's copy in a container |
| [param_runs_as_code_behind_a_shell_wrapper](bugs/param_runs_as_code_behind_a_shell_wrapper.md) | A param ran as code behind a shell wrapper |
| [param_runs_as_code_in_a_script](bugs/param_runs_as_code_in_a_script.md) | A param ran as code |
| [parts_that_fit_are_called_too_large](bugs/parts_that_fit_are_called_too_large.md) | A group whose parts fit was refused with `model_too_large` |
| [pass_outlives_a_revocation](bugs/pass_outlives_a_revocation.md) | A pass outlived a revocation by two days |
| [passing_404_is_remembered_as_damage](bugs/passing_404_is_remembered_as_damage.md) | A passing 404 was remembered as wrong bytes |
| [path_of_the_api_url_is_dropped](bugs/path_of_the_api_url_is_dropped.md) | The client dropped the path of a controller's URL |
| [pause_fails_fetch_as_too_slow](bugs/pause_fails_fetch_as_too_slow.md) | A machine's own pause failed its fetch |
| [paused_agent_dies_of_late_news](bugs/paused_agent_dies_of_late_news.md) | An agent that was paused while it confirmed an eviction crashed |
| [paused_agent_evicts_on_an_old_word](bugs/paused_agent_evicts_on_an_old_word.md) | A paused agent evicted on an old word |
| [paused_keeper_holds_a_stop_for_ever](bugs/paused_keeper_holds_a_stop_for_ever.md) | A paused keeper held up a stop for ever |
| [paused_server_without_a_path_stays_listed](bugs/paused_server_without_a_path_stays_listed.md) | A hung server stayed listed unless its runtime had `ready.http` |
| [pickled_adapters_embeddings_are_ignored](bugs/pickled_adapters_embeddings_are_ignored.md) | A `.bin` adapter was attached without its retrained embeddings |
| [pieces_are_not_added_up](bugs/pieces_are_not_added_up.md) | Sets of files that no loader could use were saved |
| [pin_is_dropped_under_an_outside_server](bugs/pin_is_dropped_under_an_outside_server.md) | A `pin` start lost its files when the agent was killed with its other processes |
| [pip_upgrade_fails_starts](bugs/pip_upgrade_fails_starts.md) | Starts failed between `pip install` and an old agent's restart |
| [piped_wait_never_gives_up](bugs/piped_wait_never_gives_up.md) | A loop of short waits never learned of an outage |
| [placed_start_has_no_reason](bugs/placed_start_has_no_reason.md) | A placed start showed no reason for over 10 s |
| [plain_start_inherits_a_rolled_back_cache](bugs/plain_start_inherits_a_rolled_back_cache.md) | A plain start inherited the cache of a release that a deployment had rolled back |
| [plain_warm_still_drops_a_larger_keep](bugs/plain_warm_still_drops_a_larger_keep.md) | A plain `warm` during a recovery still dropped a larger `keep` |
| [plan_misses_the_way_back_after_a_revert](bugs/plan_misses_the_way_back_after_a_revert.md) | After a reverted release, the plan hid the purge of the way back |
| [planner_keeps_retired_versions](bugs/planner_keeps_retired_versions.md) | The planner kept retired versions that had found no machine |
| [player_falls_behind](bugs/player_falls_behind.md) | The player of `bench` fell behind its schedule |
| [pod_shows_one_team_anothers_version](bugs/pod_shows_one_team_anothers_version.md) | A Pod's start showed one team another's version |
| [pods_gpus_are_miscounted](bugs/pods_gpus_are_miscounted.md) | A Pod's renamed GPUs counted against no quota, and a shared claim many times |
| [power_cut_is_blamed_on_an_earlier_run](bugs/power_cut_is_blamed_on_an_earlier_run.md) | A power cut was reported as an earlier run's crash |
| [preempted_pin_loses_its_files](bugs/preempted_pin_loses_its_files.md) | A preempted `pin` start lost its GPU and its files under its server |
| [preempted_replica_is_not_replaced_while_it_drains](bugs/preempted_replica_is_not_replaced_while_it_drains.md) | A preempted replica was not replaced while it drained |
| [priority_on_old_agents_ends_replacement](bugs/priority_on_old_agents_ends_replacement.md) | A priority that old agents could not carry ended replacement |
| [private_folder_in_a_copy_stops_all_starts](bugs/private_folder_in_a_copy_stops_all_starts.md) | A private folder inside one copy stopped every start on the machine |
| [program_in_memory_cannot_run](bugs/program_in_memory_cannot_run.md) | A version in memory could not run its programs |
| [prometheus_password_is_logged](bugs/prometheus_password_is_logged.md) | The bridge logged a password that had a slash |
| [promoted_mirror_inherits_checks_itself](bugs/promoted_mirror_inherits_checks_itself.md) | A promoted mirror inherits the old origin's `checks_itself` |
| [promoted_mirror_takes_versions_of_another_region](bugs/promoted_mirror_takes_versions_of_another_region.md) | A promoted mirror takes versions that are bound to another region |
| [promoted_origin_ignores_its_configuration](bugs/promoted_origin_ignores_its_configuration.md) | After a promotion, the configured origin is ignored |
| [promotion_trusts_old_records_of_a_mirror](bugs/promotion_trusts_old_records_of_a_mirror.md) | A promotion trusted old records of what a mirror has |
| [promotion_undoes_the_last_retirements](bugs/promotion_undoes_the_last_retirements.md) | A promotion after the loss of the catalog undid retirements in silence |
| [proxies_and_firewalls_end_quiet_calls](bugs/proxies_and_firewalls_end_quiet_calls.md) | Proxies held streams back and ended long calls, and firewalls forgot idle connections |
| [prune_never_frees_the_quota_that_the_file_needs](bugs/prune_never_frees_the_quota_that_the_file_needs.md) | `apply --prune` never reached the deletion that would free a quota |
| [publish_among_many_deployments_stops_all_writes](bugs/publish_among_many_deployments_stops_all_writes.md) | With many deployments, one publish stopped all writes |
| [publish_gives_up_before_45_s](bugs/publish_gives_up_before_45_s.md) | A publish gave up on the origin before the promised 45 s |
| [publish_mixes_two_checkpoints_behind_a_link](bugs/publish_mixes_two_checkpoints_behind_a_link.md) | `publish` saved a mix of two checkpoints when a link was moved and moved back |
| [publisher_deletes_another_teams_files](bugs/publisher_deletes_another_teams_files.md) | A publisher's pass could delete the bytes of saved versions |
| [publisher_fails_another_teams_start](bugs/publisher_fails_another_teams_start.md) | A publisher could shadow another team's file with wrong bytes |
| [publisher_reads_every_teams_weights](bugs/publisher_reads_every_teams_weights.md) | A team's publisher could read every team's weights |
| [publishers_hint_misleads_a_later_publish](bugs/publishers_hint_misleads_a_later_publish.md) | A publisher's hint could give another's publish the wrong file |
| [publishers_link_fails_a_version_in_place](bugs/publishers_link_fails_a_version_in_place.md) | A publisher's link failed the start of another team's version |
| [publishers_odd_object_blocks_another_teams_version](bugs/publishers_odd_object_blocks_another_teams_version.md) | An oddly named upload left another team's version unable to start |
| [publishers_odd_object_breaks_every_purge](bugs/publishers_odd_object_breaks_every_purge.md) | An oddly named upload made every purge fail |
| [publishes_fail_among_many_names](bugs/publishes_fail_among_many_names.md) | Concurrent publishes failed among sites with many names |
| [pull_begins_again_once_the_folder_exists](bugs/pull_begins_again_once_the_folder_exists.md) | `pull` began again once its folder existed |
| [pull_fills_another_folder_than_it_names](bugs/pull_fills_another_folder_than_it_names.md) | `pull` filled another folder than it named |
| [pull_from_a_bucket_refuses_a_named_reader](bugs/pull_from_a_bucket_refuses_a_named_reader.md) | `pull` from a bucket refused a named token with the role `read` |
| [pull_ignores_only_in](bugs/pull_ignores_only_in.md) | `pull` ignored `--only-in` |
| [purge_after_a_promotion_deletes_a_neighbours_version](bugs/purge_after_a_promotion_deletes_a_neighbours_version.md) | After a promotion, a purge deleted a separate cluster's version |
| [purge_after_a_restore_deletes_a_serving_version](bugs/purge_after_a_restore_deletes_a_serving_version.md) | After a restore, `purge` deleted a version that an unheard machine served |
| [purge_after_a_restore_takes_a_serving_version](bugs/purge_after_a_restore_takes_a_serving_version.md) | After a restore, a purge took a version that was serving |
| [purge_after_a_rollback_of_a_second_takes_a_neighbours_file](bugs/purge_after_a_rollback_of_a_second_takes_a_neighbours_file.md) | After a rollback of a second, a purge deleted a separate cluster's file |
| [purge_after_a_short_rollback_takes_an_absent_sites_version](bugs/purge_after_a_short_rollback_takes_an_absent_sites_version.md) | After a rollback of seconds, a purge deleted what an absent site served |
| [purge_believes_an_empty_listing](bugs/purge_believes_an_empty_listing.md) | A gateway's page let `purge` delete other versions' data |
| [purge_cannot_free_a_full_origin](bugs/purge_cannot_free_a_full_origin.md) | `purge` could not free a full origin |
| [purge_clears_a_shared_file_from_the_mirror](bugs/purge_clears_a_shared_file_from_the_mirror.md) | A purge cleared the mirror's only sound copy of a file that another site's version shared |
| [purge_deletes_a_claimed_version_with_no_hold](bugs/purge_deletes_a_claimed_version_with_no_hold.md) | A purge deleted the files of another cluster's version that had no hold |
| [purge_deletes_an_old_clusters_files_unseen](bugs/purge_deletes_an_old_clusters_files_unseen.md) | A purge deleted the files of a cluster of 0.7.0 that had come back after its takeover |
| [purge_deletes_what_a_site_that_left_uses](bugs/purge_deletes_what_a_site_that_left_uses.md) | A purge deleted the files of a site that had left the fleet during a cut |
| [purge_in_the_old_origin_deletes_its_other_clusters_version](bugs/purge_in_the_old_origin_deletes_its_other_clusters_version.md) | A purge in an old origin deleted the version of a cluster that still used it |
| [purge_on_a_refilled_origin_deletes_a_neighbours_version](bugs/purge_on_a_refilled_origin_deletes_a_neighbours_version.md) | After a refill, a purge deleted a separate cluster's version from both stores |
| [purge_takes_a_guests_version](bugs/purge_takes_a_guests_version.md) | An unforced purge took a version that a guest served |
| [purge_with_wrong_clock_deletes_new_version](bugs/purge_with_wrong_clock_deletes_new_version.md) | A controller's wrong clock purged a file that had just been saved |
| [purged_bases_stay_on_disk](bugs/purged_bases_stay_on_disk.md) | Purged versions stayed on the disks beside a version in memory |
| [purged_copy_blocks_a_start_in_an_outage](bugs/purged_copy_blocks_a_start_in_an_outage.md) | A purged version's copy blocked a start after a restart in an outage |
| [purged_copy_is_proved_for_a_site_that_has_not_heard](bugs/purged_copy_is_proved_for_a_site_that_has_not_heard.md) | A purged version was read whole at the origin before its copy went |
| [purged_copy_stays_above_the_cap](bugs/purged_copy_stays_above_the_cap.md) | With no controller, a purged copy kept a machine above its cap |
| [purged_copy_stays_without_a_controller](bugs/purged_copy_stays_without_a_controller.md) | Without an upgraded controller, a purged version's copy was called the last of a lost one |
| [purged_delta_stays_after_a_crash](bugs/purged_delta_stays_after_a_crash.md) | A purged version's unfinished delta stayed after a crash |
| [purged_manifests_stay_in_memory](bugs/purged_manifests_stay_in_memory.md) | A purged version's manifest stayed in the controller's memory |
| [purged_version_is_said_not_to_be_purged](bugs/purged_version_is_said_not_to_be_purged.md) | A repeated purge said that the version was not purged |
| [put_back_origin_keeps_a_revoked_token](bugs/put_back_origin_keeps_a_revoked_token.md) | An origin that was put back accepted a revoked token for a day |
| [put_leaves_the_canary](bugs/put_leaves_the_canary.md) | A `PUT` with `"canary": null` left the canary |
| [queued_hook_gets_an_old_check](bugs/queued_hook_gets_an_old_check.md) | A hook that waited for its turn ran on an old check |
| [queued_replica_is_stopped_unasked](bugs/queued_replica_is_stopped_unasked.md) | A queued replica was `stopped` with no request and no reason |
| [queued_start_fails_while_its_process_lives](bugs/queued_start_fails_while_its_process_lives.md) | A queued start was `failed` while its prestarted process lived |
| [queued_start_ignores_new_spec](bugs/queued_start_ignores_new_spec.md) | A queued start was placed on a machine that no longer suited it |
| [queued_start_is_stopped_before_its_process](bugs/queued_start_is_stopped_before_its_process.md) | A queued start was `stopped` while its prestarted process lived |
| [quick_releases_reach_nobody](bugs/quick_releases_reach_nobody.md) | Reloads that came faster than a drain reached no replica |
| [quick_rotten_store_beats_the_sound_one](bugs/quick_rotten_store_beats_the_sound_one.md) | A quick store with one wrong byte beats a slow, sound one |
| [quorum_note_outlasts_its_member](bugs/quorum_note_outlasts_its_member.md) | A note of the quorum could be written after its member had stopped |
| [ramp_reads_the_origin_again](bugs/ramp_reads_the_origin_again.md) | A ramp of Pods took more than one copy from the origin |
| [rank_changed_during_the_fetch_mounts_the_old_part](bugs/rank_changed_during_the_fetch_mounts_the_old_part.md) | A Pod that was relabelled during its fetch ran on the old rank's part |
| [read_and_put_confirms_the_backups_release](bugs/read_and_put_confirms_the_backups_release.md) | A client that read a deployment and sent it back confirmed the backup's release |
| [read_makes_a_rule_purge_the_fleets_only_tag](bugs/read_makes_a_rule_purge_the_fleets_only_tag.md) | Looking up a neighbour's tag made `retain` purge the fleet's own |
| [read_of_the_disk_clears_a_peers_complaint](bugs/read_of_the_disk_clears_a_peers_complaint.md) | A scrub or `verify` cleared a peer's complaint |
| [read_only_folder_defeats_cache_cap](bugs/read_only_folder_defeats_cache_cap.md) | Without root, a folder's mode defeated the cache cap or the survey |
| [read_only_home_keeps_the_agent_down](bugs/read_only_home_keeps_the_agent_down.md) | An agent could not restart on a read-only disk |
| [read_only_origin_is_called_a_loss](bugs/read_only_origin_is_called_a_loss.md) | Rot at a read-only origin is called a loss, although the mirror is intact |
| [read_only_store_is_not_served](bugs/read_only_store_is_not_served.md) | Weightline's own origin did not serve a disk that had turned read-only |
| [reads_of_the_origin_piled_up_in_a_busy_agent](bugs/reads_of_the_origin_piled_up_in_a_busy_agent.md) | Reads of the origin piled up in a busy agent |
| [reason_flaps_while_the_origin_is_away](bugs/reason_flaps_while_the_origin_is_away.md) | While the origin was away, a start's reason kept turning into a wait for a peer |
| [reason_for_a_stop_dies_with_the_agent](bugs/reason_for_a_stop_dies_with_the_agent.md) | An agent that died before it could report a stop took the reason with it |
| [reason_quotes_the_harmless_line](bugs/reason_quotes_the_harmless_line.md) | A failure's reason quoted the harmless line |
| [reasons_name_another_teams_start](bugs/reasons_name_another_teams_start.md) | A team was shown the id of another's start, and the name of another's base |
| [reboot_deletes_pods_on_a_version_in_memory](bugs/reboot_deletes_pods_on_a_version_in_memory.md) | A reboot got Pods on a version in memory deleted as damaged |
| [reboot_takes_a_release_whose_base_was_evicted](bugs/reboot_takes_a_release_whose_base_was_evicted.md) | A reboot took a version in memory whose base was evicted |
| [reboot_with_a_new_address_is_refused](bugs/reboot_with_a_new_address_is_refused.md) | A machine that rebooted with a new address, store or order of cards was refused |
| [rebooted_machines_draw_starts_away](bugs/rebooted_machines_draw_starts_away.md) | Machines that came back drew starts away from healthy ones |
| [recalled_detach_never_unloads](bugs/recalled_detach_never_unloads.md) | A detach that came to light after a restore unloaded nothing |
| [record_that_cannot_be_loaded_stops_every_leader](bugs/record_that_cannot_be_loaded_stops_every_leader.md) | A record on which the load failed stopped every scheduler |
| [referee_lets_any_damaged_server_be_stopped](bugs/referee_lets_any_damaged_server_be_stopped.md) | The simulation's referee let an agent stop any server on wrong bytes |
| [refilled_origin_lets_an_old_disk_open_alone](bugs/refilled_origin_lets_an_old_disk_open_alone.md) | After a refill, a controller's old disk opened the catalog alone |
| [refusal_hides_a_rolls_claim](bugs/refusal_hides_a_rolls_claim.md) | A refusal said that no GPU was free, while a roll kept one |
| [refusal_names_an_allowed_param](bugs/refusal_names_an_allowed_param.md) | A refusal named an allowed param too |
| [refused_adapter_stops_the_server](bugs/refused_adapter_stops_the_server.md) | An adapter that vLLM refused got the healthy server stopped |
| [refused_forget_lands_late](bugs/refused_forget_lands_late.md) | A refused `forget` forgot the machine a moment later |
| [refused_join_blocks_purges_beside_an_absent_site](bugs/refused_join_blocks_purges_beside_an_absent_site.md) | After a refused join, any absent site blocked every retirement for good |
| [refused_pod_goes_without_events](bugs/refused_pod_goes_without_events.md) | A refused Pod went without events |
| [refused_purge_takes_effect](bugs/refused_purge_takes_effect.md) | A purge that was refused took effect |
| [refused_reload_is_blamed_on_an_adapter](bugs/refused_reload_is_blamed_on_an_adapter.md) | A refused reload was blamed on a sound adapter |
| [refused_restore_follows_a_strangers_promotion](bugs/refused_restore_follows_a_strangers_promotion.md) | A refused restore made a cluster follow its neighbour's promotion |
| [refused_restore_marks_the_cluster_lost](bugs/refused_restore_marks_the_cluster_lost.md) | A refused restore told the origin that the backup's cluster was lost |
| [refused_retire_blocks_starts_while_a_mirror_is_down](bugs/refused_retire_blocks_starts_while_a_mirror_is_down.md) | A refused retirement blocked starts for as long as a mirror was down |
| [refused_retire_lands_late](bugs/refused_retire_lands_late.md) | A refused `retire` retired the version later |
| [refused_stop_takes_effect](bugs/refused_stop_takes_effect.md) | A refused stop still stopped a lost replica's server |
| [rejoined_site_retires_for_others](bugs/rejoined_site_retires_for_others.md) | What a removed site retired for itself was retired elsewhere once it had joined again |
| [rejoined_site_spreads_its_purge](bugs/rejoined_site_spreads_its_purge.md) | A site that joined again made another import live versions as purged |
| [rejoining_after_a_flood_is_slow](bugs/rejoining_after_a_flood_is_slow.md) | After many refused starts, a controller took most of a minute to rejoin |
| [relabelled_pod_is_evicted_for_no_damage](bugs/relabelled_pod_is_evicted_for_no_damage.md) | A Pod whose rank was corrected was deleted as damaged |
| [relaunch_waits_for_a_whole_read](bugs/relaunch_waits_for_a_whole_read.md) | A direct reader's relaunch waits for a whole read of its copy |
| [relaunched_prestart_answers_without_weights](bugs/relaunched_prestart_answers_without_weights.md) | A relaunched prestarted replica answered with no weights |
| [relaunched_replica_lacks_its_attachments](bugs/relaunched_replica_lacks_its_attachments.md) | A replica that was launched again got requests before it had its attachments |
| [released_keep_fails_a_start](bugs/released_keep_fails_a_start.md) | A start failed for a kept copy that had just been released |
| [reload_answers_the_old_name_from_new_weights](bugs/reload_answers_the_old_name_from_new_weights.md) | A reloading vLLM answered for the old version from the new weights |
| [reload_fails_where_the_store_is_in_view](bugs/reload_fails_where_the_store_is_in_view.md) | A reload stopped an early server whose store lay in an exposed folder |
| [reload_finds_old_weights_by_name](bugs/reload_finds_old_weights_by_name.md) | A reload could load the old weights by their name on the hub, and be reported as the new version |
| [reload_keeps_an_adapter_that_no_longer_fits](bugs/reload_keeps_an_adapter_that_no_longer_fits.md) | A reloaded vLLM stayed listed with an adapter that it would refuse |
| [reload_keeps_the_old_dense_layer](bugs/reload_keeps_the_old_dense_layer.md) | A reloaded embedder kept its old Dense layer |
| [reload_of_experts_answers_wrongly](bugs/reload_of_experts_answers_wrongly.md) | A reloaded mixture of experts answered with scrambled weights |
| [reload_passes_on_a_rolled_back_cache](bugs/reload_passes_on_a_rolled_back_cache.md) | After reloads, a new server inherited a rolled-back release's entries |
| [reload_wait_never_ends_on_a_lost_file](bugs/reload_wait_never_ends_on_a_lost_file.md) | `scale --reload --wait` never ended if the origin had lost a file |
| [removed_founder_purges_the_fleets_files](bugs/removed_founder_purges_the_fleets_files.md) | A removed founder deleted what it had saved before it had a name |
| [removed_guest_calls_a_version_unknown](bugs/removed_guest_calls_a_version_unknown.md) | A removed guest called a saved version unknown |
| [removed_mirror_goes_on_serving](bugs/removed_mirror_goes_on_serving.md) | A mirror that was removed went on serving |
| [removed_site_forgets_listed_versions](bugs/removed_site_forgets_listed_versions.md) | A removed site called a version unknown that it had just listed |
| [removed_site_keeps_the_admin_token](bugs/removed_site_keeps_the_admin_token.md) | A removed site's own token was still admin of the site that removed it |
| [removed_sites_promotion_takes_the_fleet_along](bugs/removed_sites_promotion_takes_the_fleet_along.md) | A removed site's promotion takes the fleet along |
| [removed_sites_revocation_stops_the_fleets_publisher](bugs/removed_sites_revocation_stops_the_fleets_publisher.md) | A removed site's revocation stopped the fleet's publishers |
| [renamed_founder_retires_for_all](bugs/renamed_founder_retires_for_all.md) | A founder that had returned under another name spread its own retirements |
| [renamed_joiner_loses_its_tags](bugs/renamed_joiner_loses_its_tags.md) | A cluster that joined under a new name lost its tags to the fleet's rule |
| [renamed_joiners_rule_purges_the_fleet](bugs/renamed_joiners_rule_purges_the_fleet.md) | The rule of a cluster that joined under a new name purged the fleet's tags |
| [repair_believes_the_page_cache](bugs/repair_believes_the_page_cache.md) | A repair mended nothing while another program mapped the file |
| [repair_drops_its_file_for_a_missing_link](bugs/repair_drops_its_file_for_a_missing_link.md) | A repair dropped its own file for a link that was not there |
| [repair_fails_on_damaged_name_record](bugs/repair_fails_on_damaged_name_record.md) | A repair failed on the name's damaged record |
| [repair_ignores_a_sound_twin](bugs/repair_ignores_a_sound_twin.md) | A repair ignored a sound file with the same bytes on its own disk |
| [repair_in_another_site_is_unheard](bugs/repair_in_another_site_is_unheard.md) | A site called a version damaged for hours after another site had repaired it |
| [repair_on_a_full_disk_loses_a_last_file](bugs/repair_on_a_full_disk_loses_a_last_file.md) | A repair on a full disk lost the last bytes of a file |
| [repaired_version_still_blocks_eviction](bugs/repaired_version_still_blocks_eviction.md) | Starts were refused for 30 s for a loss that had been repaired |
| [repeated_attach_unloads_every_replica](bugs/repeated_attach_unloads_every_replica.md) | Each repeat of a refused `attach` cost one more replica the old adapter |
| [repeated_publish_makes_a_rule_purge_the_newest_tag](bugs/repeated_publish_makes_a_rule_purge_the_newest_tag.md) | A repeated publish of an old tag made `retain` purge the newest |
| [repeated_revocation_hits_the_next_key](bugs/repeated_revocation_hits_the_next_key.md) | Repeating a lost revocation could revoke the machine's next key |
| [repeated_rollback_goes_forward](bugs/repeated_rollback_goes_forward.md) | A repeated `rollback` returned to the bad release |
| [repeated_stop_hits_newer_starts](bugs/repeated_stop_hits_newer_starts.md) | A repeated stop hit newer starts after the clock was set back |
| [replace_of_unknown_controller_succeeds](bugs/replace_of_unknown_controller_succeeds.md) | `catalog replace` with a mistyped name reported success |
| [replaced_agent_returns_after_a_restore](bugs/replaced_agent_returns_after_a_restore.md) | After a restore, a host that had been replaced took its name back |
| [replaced_controller_forgets_deletions](bugs/replaced_controller_forgets_deletions.md) | A guest's new controllers revived a deleted deployment at a restore |
| [replaced_folder_stays_open](bugs/replaced_folder_stays_open.md) | A server could read a replaced credentials folder for good |
| [replaced_store_stays_open](bugs/replaced_store_stays_open.md) | After the store was replaced, a server could change other pinned copies |
| [replacement_forgets_settings](bugs/replacement_forgets_settings.md) | A new controller got the settings of `init` |
| [replacement_machine_is_refused_unseen](bugs/replacement_machine_is_refused_unseen.md) | A new machine with a dead one's name was refused, and only its own log said so |
| [replacing_a_sole_controller_cuts_off_its_operator](bugs/replacing_a_sole_controller_cuts_off_its_operator.md) | Replacing a sole controller took it out of `cluster.json` while it still served |
| [reprieved_replica_is_given_no_adapter](bugs/reprieved_replica_is_given_no_adapter.md) | A replica whose stop was called off got no adapter for two minutes |
| [republished_version_is_lost_by_a_restore](bugs/republished_version_is_lost_by_a_restore.md) | A restore lost versions that had been published again |
| [rescue_waits_behind_a_plain_warm](bugs/rescue_waits_behind_a_plain_warm.md) | A rescue waited behind a plain `warm`, and missed a deadline |
| [reservation_stays_on_the_wrong_machine](bugs/reservation_stays_on_the_wrong_machine.md) | A wide replica was passed on the machine that emptied |
| [resident_copy_on_rotten_disk](bugs/resident_copy_on_rotten_disk.md) | Rot beneath sound pages reached a server |
| [restart_doubles_a_canary](bugs/restart_doubles_a_canary.md) | A restart doubled a canary |
| [restart_during_a_stop_falsifies_the_reason](bugs/restart_during_a_stop_falsifies_the_reason.md) | A restart during a stop falsified the reason |
| [restart_goes_back_to_the_version_before](bugs/restart_goes_back_to_the_version_before.md) | A failing restart brought back the version before |
| [restart_goes_on_through_a_crash_loop](bugs/restart_goes_on_through_a_crash_loop.md) | A restart stopped sound servers through a crash loop |
| [restart_is_undone_by_an_adoption](bugs/restart_is_undone_by_an_adoption.md) | An adopted server counted as restarted |
| [restart_keeps_a_pod_whose_files_are_gone](bugs/restart_keeps_a_pod_whose_files_are_gone.md) | After an agent's restart, a budget kept a Pod whose files had been deleted |
| [restart_passes_on_a_rolled_back_cache](bugs/restart_passes_on_a_rolled_back_cache.md) | After an agent's restart, new servers got the cache that a rolled-back reload had written to |
| [restart_queues_starts_that_can_never_fit](bugs/restart_queues_starts_that_can_never_fit.md) | Starts that could never fit were queued while the agents restarted |
| [restarted_agent_keeps_a_cancelled_deadline](bugs/restarted_agent_keeps_a_cancelled_deadline.md) | A restarted agent stopped its servers for a drain that was called off |
| [restarted_container_reads_older_rot](bugs/restarted_container_reads_older_rot.md) | A restarted container read rot that was older than its restart |
| [restarted_controller_vouches_for_its_former_agents](bugs/restarted_controller_vouches_for_its_former_agents.md) | A restarted controller vouched for its former agents |
| [restarted_peer_serves_a_forgotten_machine](bugs/restarted_peer_serves_a_forgotten_machine.md) | A restarted agent served a forgotten machine |
| [restore_after_an_upgrade_sets_an_adapter_back](bugs/restore_after_an_upgrade_sets_an_adapter_back.md) | After the upgrade, a restore set an adapter back |
| [restore_at_a_full_controller_closes_the_catalog](bugs/restore_at_a_full_controller_closes_the_catalog.md) | A restore at a controller with a full disk closed the catalog for a minute |
| [restore_beside_full_controllers_closes_the_catalog](bugs/restore_beside_full_controllers_closes_the_catalog.md) | A restore closed an open catalog when the other controllers had no room |
| [restore_calls_a_serving_deployment_unknown](bugs/restore_calls_a_serving_deployment_unknown.md) | After a restore, a newer deployment's `endpoints` gave 404, and then half its replicas |
| [restore_clears_origin_changed](bugs/restore_clears_origin_changed.md) | After a restore, a version that was known to be damaged showed as saved |
| [restore_cuts_a_deleted_deployments_drain_short](bugs/restore_cuts_a_deleted_deployments_drain_short.md) | A restore cut a deleted deployment's drain to 5 s |
| [restore_deletes_a_last_copy_in_memory](bugs/restore_deletes_a_last_copy_in_memory.md) | A restore deleted the kept last copy of a version in memory |
| [restore_does_not_await_newer_machines](bugs/restore_does_not_await_newer_machines.md) | A restored deployment did not wait for machines that had enrolled since the backup |
| [restore_doubles_a_guests_replicas](bugs/restore_doubles_a_guests_replicas.md) | After a restore from before a guest's join, a retry ran replicas twice |
| [restore_doubles_an_adapter_on_trial](bugs/restore_doubles_an_adapter_on_trial.md) | A restore raised an adapter's count for good |
| [restore_drops_a_revived_machines_replicas](bugs/restore_drops_a_revived_machines_replicas.md) | After a restore, `endpoints` was empty if the replicas' machine was dead in the backup |
| [restore_drops_kept_copies](bugs/restore_drops_kept_copies.md) | A restore dropped `warm --keep` |
| [restore_drops_the_limit_of_standbys](bugs/restore_drops_the_limit_of_standbys.md) | A restore set `standby` to 0 beside an agent of 0.8.0 |
| [restore_drops_the_shared_cache](bugs/restore_drops_the_shared_cache.md) | A restore dropped a deployment's shared cache |
| [restore_finishes_an_import_of_a_retired_version](bugs/restore_finishes_an_import_of_a_retired_version.md) | A restore finished the import of a retired version |
| [restore_forgets_a_late_import](bugs/restore_forgets_a_late_import.md) | A restored site never imported a version that its adopted deployment served |
| [restore_forgets_which_certificate_to_refuse](bugs/restore_forgets_which_certificate_to_refuse.md) | After a restore, etcd accepted a replaced controller's certificate |
| [restore_from_replaced_folders_strands_machines](bugs/restore_from_replaced_folders_strands_machines.md) | A restore on the folder of a replaced controller succeeded, and the machines silently refused it |
| [restore_hides_the_cause_of_a_loss](bugs/restore_hides_the_cause_of_a_loss.md) | The fault suite missed an operator's word when a restore followed |
| [restore_ignores_what_a_mirror_knows](bugs/restore_ignores_what_a_mirror_knows.md) | A restore on an emptied origin ignored what the mirror knew |
| [restore_in_an_upgrade_loads_a_namesakes_adapter](bugs/restore_in_an_upgrade_loads_a_namesakes_adapter.md) | Around an upgrade, a restore loaded a deleted deployment's adapter into its namesake's server |
| [restore_in_upgrade_shuts_out_old_controllers](bugs/restore_in_upgrade_shuts_out_old_controllers.md) | A restore during an upgrade shut out the older controllers |
| [restore_lets_a_team_pass_its_quota](bugs/restore_lets_a_team_pass_its_quota.md) | After a restore, a gated Pod took its team past its quota |
| [restore_limits_an_adapter_to_the_present_replicas](bugs/restore_limits_an_adapter_to_the_present_replicas.md) | A restore limited an adapter to the present replicas |
| [restore_lists_dead_endpoints](bugs/restore_lists_dead_endpoints.md) | Just after a restore, `endpoints` listed the backup's replicas, or none |
| [restore_loads_a_detached_attachment](bugs/restore_loads_a_detached_attachment.md) | A restore loaded an attachment that had been detached |
| [restore_loads_a_retired_adapter](bugs/restore_loads_a_retired_adapter.md) | A restore loaded a retired adapter |
| [restore_loses_a_cordon](bugs/restore_loses_a_cordon.md) | A restore lost the cordons and drains since its backup |
| [restore_makes_a_rule_purge_the_newer_tag](bugs/restore_makes_a_rule_purge_the_newer_tag.md) | After a restore, or in a fleet, `retain` purged the tag that was published last |
| [restore_narrows_attachments](bugs/restore_narrows_attachments.md) | A restore unloaded an adapter that had been given to all replicas |
| [restore_offers_draining_servers](bugs/restore_offers_draining_servers.md) | Servers that were draining returned to the endpoints after a restore |
| [restore_preempts_for_a_count_of_the_past](bugs/restore_preempts_for_a_count_of_the_past.md) | A restore preempted servers for the backup's count |
| [restore_retires_what_another_cluster_retired](bugs/restore_retires_what_another_cluster_retired.md) | A restore into a new cluster retired what an earlier cluster had retired |
| [restore_says_that_machines_restarted](bugs/restore_says_that_machines_restarted.md) | Starts that were stopped since the backup were blamed on their machines |
| [restore_starts_the_backups_release](bugs/restore_starts_the_backups_release.md) | A restore started the backup's release above the count |
| [restore_starts_what_the_new_origin_retired](bugs/restore_starts_what_the_new_origin_retired.md) | A restore beside the old origin started what had been retired at the new one |
| [restore_still_drops_a_keep](bugs/restore_still_drops_a_keep.md) | A restore still dropped `warm --keep` in two cases |
| [restore_stops_a_group_that_reloads](bugs/restore_stops_a_group_that_reloads.md) | A restore stopped a group that was reloading |
| [restore_stops_an_anywhere_server_on_a_new_machine](bugs/restore_stops_an_anywhere_server_on_a_new_machine.md) | A restore stopped a server of `--anywhere` whose machine had enrolled after the backup |
| [restore_stops_servers_of_old_drain](bugs/restore_stops_servers_of_old_drain.md) | A restore brought back an old drain |
| [restore_suspends_a_valid_pass](bugs/restore_suspends_a_valid_pass.md) | One site's restore failed a valid token's upload through another |
| [restore_swaps_one_replicas_adapter](bugs/restore_swaps_one_replicas_adapter.md) | A restore replaced one replica's adapter with another's |
| [restore_takes_a_silent_mirror_for_unpromoted](bugs/restore_takes_a_silent_mirror_for_unpromoted.md) | A restore took a silent mirror for one that was never promoted |
| [restore_trusts_a_rotten_name_record](bugs/restore_trusts_a_rotten_name_record.md) | A restore believed a rotten record of a name |
| [restore_trusts_an_origin_that_only_a_mirror_filled](bugs/restore_trusts_an_origin_that_only_a_mirror_filled.md) | A restore trusted an origin that only a mirror had filled |
| [restore_unguards_last_copies](bugs/restore_unguards_last_copies.md) | A restored catalog let unknown copies go |
| [restore_with_one_replica_out_loses_fleet](bugs/restore_with_one_replica_out_loses_fleet.md) | A restore with one controller out lost every server |
| [restore_without_the_origin_starts_retired](bugs/restore_without_the_origin_starts_retired.md) | A restore without the origin started retired versions |
| [restored_canary_goes_to_all_replicas](bugs/restored_canary_goes_to_all_replicas.md) | After `accept-loss`, a canary of one got all the replicas |
| [restored_canary_replaces_no_loss](bugs/restored_canary_replaces_no_loss.md) | After a restore, a deployment with a canary replaced no replica |
| [restored_origin_forgets_damage](bugs/restored_origin_forgets_damage.md) | Known damage was cleared without proof |
| [restored_origin_never_relearns_revocations](bugs/restored_origin_never_relearns_revocations.md) | An origin that was put back from its backup never learnt the revocations again |
| [restored_trial_starts_an_old_release](bugs/restored_trial_starts_an_old_release.md) | A restored trial started a release from two rolls ago, which got traffic |
| [resumed_stream_skips_events](bugs/resumed_stream_skips_events.md) | A stream that resumed inside a large commit missed events |
| [retain_misses_a_pod_that_is_older_than_its_volume](bugs/retain_misses_a_pod_that_is_older_than_its_volume.md) | A rule purged the version of a Pod that was older than its volume |
| [retain_purges_a_replaced_pods_version](bugs/retain_purges_a_replaced_pods_version.md) | A Pod with no owner got none of the promised 20 s |
| [retain_purges_a_running_pods_version](bugs/retain_purges_a_running_pods_version.md) | `retain` purged the version that a Pod served, once its agent was away |
| [retain_purges_a_waiting_pods_version](bugs/retain_purges_a_waiting_pods_version.md) | `retain` purged the version of a Pod that waited for a node |
| [retain_purges_a_waiting_pods_version_in_an_absent_site](bugs/retain_purges_a_waiting_pods_version_in_an_absent_site.md) | A rule purged a waiting Pod's version once its site was cut off |
| [retain_purges_after_a_restore_by_a_slow_clock](bugs/retain_purges_after_a_restore_by_a_slow_clock.md) | After a restore by a slow clock, `retain` purged what a lost deployment needed |
| [retain_purges_after_a_restore_without_the_origin](bugs/retain_purges_after_a_restore_without_the_origin.md) | After a restore without the origin, `retain` purged what a lost deployment needed |
| [retain_purges_another_sites_shared_cache](bugs/retain_purges_another_sites_shared_cache.md) | A rule purged the shared cache that a deployment used |
| [retire_after_a_restore_takes_the_serving_release](bugs/retire_after_a_restore_takes_the_serving_release.md) | After a restore, `retire` took the release that a deployment served |
| [retire_takes_the_version_of_a_deployment_that_the_backup_lacks](bugs/retire_takes_the_version_of_a_deployment_that_the_backup_lacks.md) | `retire` took the version of a deployment that the backup lacked |
| [retire_waits_for_a_paused_origin](bugs/retire_waits_for_a_paused_origin.md) | `retire` blamed the catalog for an origin that was away |
| [retired_version_starts_after_a_rollback](bugs/retired_version_starts_after_a_rollback.md) | After a rollback of the origin, an absent site started a retired version |
| [retirement_during_a_restore_is_undone](bugs/retirement_during_a_restore_is_undone.md) | A version that was retired while a restore was planned started again |
| [retry_of_mirror_add_is_a_key_conflict](bugs/retry_of_mirror_add_is_a_key_conflict.md) | The retry of `mirror add` was refused as a different request |
| [returning_controller_revives_dead_endpoint](bugs/returning_controller_revives_dead_endpoint.md) | A controller that woke revived a dead machine |
| [returning_fleet_is_called_silent](bugs/returning_fleet_is_called_silent.md) | Healthy machines were called silent when a whole fleet joined or came back |
| [returning_holder_is_never_used](bugs/returning_holder_is_never_used.md) | A holder that came back was never used |
| [revocation_is_lost_with_the_disk](bugs/revocation_is_lost_with_the_disk.md) | A token that was revoked while the origin was away worked again after a restore |
| [revoke_all_of_none_is_forgotten](bugs/revoke_all_of_none_is_forgotten.md) | `tokens --revoke-all` recorded nothing in a site with no token |
| [revoke_all_passes_over_a_guests_tokens](bugs/revoke_all_passes_over_a_guests_tokens.md) | `tokens --revoke-all` passed over a guest's tokens |
| [revoked_source_stays_connected](bugs/revoked_source_stays_connected.md) | A machine went on reading from a peer that had been forgotten |
| [revoked_token_reads_metrics](bugs/revoked_token_reads_metrics.md) | A revoked token read `/metrics` on a controller that was cut off |
| [ring_reads_a_disk_that_is_not_verified](bugs/ring_reads_a_disk_that_is_not_verified.md) | With `direct_io = false`, a server read rot through an io_uring |
| [rival_takes_a_rolls_room](bugs/rival_takes_a_rolls_room.md) | A waiting deployment could still take a roll's room |
| [roll_counts_a_guest_as_a_source](bugs/roll_counts_a_guest_as_a_source.md) | A roll stopped the only replica because a guest had the lost version |
| [roll_drops_an_adapter_and_succeeds](bugs/roll_drops_an_adapter_and_succeeds.md) | A roll to a runtime without `on_attach` dropped an adapter, and succeeded |
| [roll_hangs_beside_preemptible_work](bugs/roll_hangs_beside_preemptible_work.md) | A roll to wider replicas never moved beside preemptible work |
| [roll_leaves_all_replicas_on_one_machine](bugs/roll_leaves_all_replicas_on_one_machine.md) | A roll left all serving replicas on one machine |
| [roll_of_many_groups_stalls_the_leader](bugs/roll_of_many_groups_stalls_the_leader.md) | One roll of many groups stopped all writes |
| [roll_relies_on_a_hung_server](bugs/roll_relies_on_a_hung_server.md) | A roll relied on a server that hung as soon as it was ready |
| [roll_stops_replicas_for_room_that_it_never_gets](bugs/roll_stops_replicas_for_room_that_it_never_gets.md) | A roll kept stopping healthy replicas for room that others then took |
| [roll_stops_replicas_while_the_origin_is_away](bugs/roll_stops_replicas_while_the_origin_is_away.md) | A roll stopped serving replicas while the origin was away |
| [roll_to_a_lost_version_stops_replicas_for_ever](bugs/roll_to_a_lost_version_stops_replicas_for_ever.md) | A roll to a lost version kept restarting good replicas |
| [roll_to_groups_misses_the_stops_that_make_room](bugs/roll_to_groups_misses_the_stops_that_make_room.md) | A roll to groups missed the stops that would have made room |
| [roll_trades_a_sound_gpu_for_a_broken_machine](bugs/roll_trades_a_sound_gpu_for_a_broken_machine.md) | A roll gave up a sound GPU for room on a broken machine |
| [rollback_after_an_upgrade_fixes_the_gpus](bugs/rollback_after_an_upgrade_fixes_the_gpus.md) | A rollback to a release that 0.8.0 had left fixed its counts of GPUs and machines |
| [rollback_forgets_that_gpus_were_given](bugs/rollback_forgets_that_gpus_were_given.md) | A rollback forgot that GPUs had been given |
| [rollback_in_mid_roll_ignores_min_ready](bugs/rollback_in_mid_roll_ignores_min_ready.md) | A rollback in the middle of a roll ignored `min_ready_s` |
| [rollback_reaches_another_teams_version](bugs/rollback_reaches_another_teams_version.md) | A team's `rollback` started another team's version |
| [rollback_skips_the_release_that_served](bugs/rollback_skips_the_release_that_served.md) | `rollback` went back two releases if the deployment was short of its count |
| [rolled_back_cache_is_inherited_later](bugs/rolled_back_cache_is_inherited_later.md) | A rolled-back release's cache was inherited ten releases later |
| [roomless_pod_holds_its_gpus](bugs/roomless_pod_holds_its_gpus.md) | A Pod on a node with no disk room held its GPUs without limit |
| [rot_after_a_read_loses_the_last_copy](bugs/rot_after_a_read_loses_the_last_copy.md) | Rot at the origin within ten minutes of a read lost a last copy |
| [rot_in_a_large_catalog_repeats_a_start](bugs/rot_in_a_large_catalog_repeats_a_start.md) | In a large catalog, one flipped bit made a retry start its servers again |
| [rot_in_lasting_retires_a_live_version](bugs/rot_in_lasting_retires_a_live_version.md) | A flipped bit in `lasting.json` retired a live version |
| [rotated_admin_token_ends_a_publish](bugs/rotated_admin_token_ends_a_publish.md) | Rotating the admin token ended a publish that was under way |
| [rotating_a_secret_kills_its_servers](bugs/rotating_a_secret_kills_its_servers.md) | Replacing a hidden file killed running servers |
| [rotation_leaves_the_origin_write_token](bugs/rotation_leaves_the_origin_write_token.md) | The documented rotation left out the origin's write token |
| [rotten_applied_index_splits_the_catalog](bugs/rotten_applied_index_splits_the_catalog.md) | One flipped bit in etcd's count of applied entries split the catalog |
| [rotten_key_names_another_record](bugs/rotten_key_names_another_record.md) | A damaged key became that of another record |
| [rotten_mirror_is_blamed_on_an_absent_origin](bugs/rotten_mirror_is_blamed_on_an_absent_origin.md) | Rot in a mirror is blamed on an origin that is only down |
| [rotten_record_loses_a_version_at_a_restore](bugs/rotten_record_loses_a_version_at_a_restore.md) | One flipped bit at the origin made a restore lose a saved version |
| [rotten_revision_keeps_catalog_closed](bugs/rotten_revision_keeps_catalog_closed.md) | A damaged revision number kept the catalog closed |
| [rotten_twin_passes_the_cap](bugs/rotten_twin_passes_the_cap.md) | The store passed its cap when a resumed copy could not link to a shared file |
| [router_drops_a_lost_replica_after_one_503](bugs/router_drops_a_lost_replica_after_one_503.md) | The example router dropped a lost replica after one 503 |
| [router_passes_cookies_between_callers](bugs/router_passes_cookies_between_callers.md) | The example router sent one caller's cookie with another's request |
| [rule_counts_on_a_tag_that_is_being_retired](bugs/rule_counts_on_a_tag_that_is_being_retired.md) | A rule purged the older tag while the newest was being retired |
| [rule_misses_damage_that_an_absent_site_found](bugs/rule_misses_damage_that_an_absent_site_found.md) | A rule purged the last sound tag |
| [rule_never_lets_go_what_one_site_purged](bugs/rule_never_lets_go_what_one_site_purged.md) | A rule never let go of a tag that one site had purged for itself |
| [rule_purges_the_last_publish_of_a_tag_that_was_looked_up](bugs/rule_purges_the_last_publish_of_a_tag_that_was_looked_up.md) | `retain` purged a neighbour's tag that had been looked up first and published last |
| [rule_purges_the_last_usable_tag](bugs/rule_purges_the_last_usable_tag.md) | A rule purged a name's last usable tag |
| [rule_purges_the_newest_tag](bugs/rule_purges_the_newest_tag.md) | A rule purged the newest tag when another site's clock was ahead |
| [rule_purges_the_tag_just_published](bugs/rule_purges_the_tag_just_published.md) | `retain` purged the tag that had just been published |
| [rule_retires_a_tag_in_use](bugs/rule_retires_a_tag_in_use.md) | A rule retired a tag that another site had just started |
| [rule_stops_while_its_site_is_away](bugs/rule_stops_while_its_site_is_away.md) | A rule of `retain` purged nothing while the site that had set it was away |
| [runbook_undoes_a_promotion](bugs/runbook_undoes_a_promotion.md) | The restore runbook's `scale` undid a promotion |
| [running_pods_start_is_queued_for_ever](bugs/running_pods_start_is_queued_for_ever.md) | A running Pod's start stayed queued |
| [runtimes_are_not_read_again](bugs/runtimes_are_not_read_again.md) | A failed read of the runtimes file was never repeated |
| [sabotages_missed_and_staging_loop](bugs/sabotages_missed_and_staging_loop.md) | Three sabotages were missed, and a fault run crashed on a link in `staging` |
| [safetensors_save_in_progress_is_saved](bugs/safetensors_save_in_progress_is_saved.md) | A checkpoint that was still being written was saved as a mix of two |
| [salvage_gives_up_after_an_outage](bugs/salvage_gives_up_after_an_outage.md) | One outage ended the attempt to make a copy from its remains |
| [same_port_on_another_address_fails_a_server](bugs/same_port_on_another_address_fails_a_server.md) | A program on the same port of another address got a sound server refused |
| [same_purge_is_called_a_different_request](bugs/same_purge_is_called_a_different_request.md) | A repeat of a refused purge was called a different request |
| [save_during_a_promotion_stays_in_the_old_origin](bugs/save_during_a_promotion_stays_in_the_old_origin.md) | A version that is saved during a promotion lies only in the old origin |
| [save_ignores_unknown_fields](bugs/save_ignores_unknown_fields.md) | A mistyped field saved a version with the wrong GPU count |
| [save_refused_as_late_is_saved](bugs/save_refused_as_late_is_saved.md) | A save that was refused as late took its name |
| [saved_version_is_purged_by_an_old_fact](bugs/saved_version_is_purged_by_an_old_fact.md) | A purged name was saved again, and then purged with no request |
| [scale_wait_hangs_on_failing_servers](bugs/scale_wait_hangs_on_failing_servers.md) | `scale --wait` and `drain --wait` could wait for ever |
| [scaling_in_a_new_cluster_empties_the_endpoints](bugs/scaling_in_a_new_cluster_empties_the_endpoints.md) | In a new cluster, setting a count emptied a deployment's endpoints |
| [script_output_vanishes_in_home](bugs/script_output_vanishes_in_home.md) | A script's output vanished in `HOME`, and `~/.docker/bin` showed `~/.docker` |
| [scrub_sticks_on_a_busy_copy](bugs/scrub_sticks_on_a_busy_copy.md) | The scrub never reached some copies |
| [seaweedfs_looks_rolled_back_to_every_site](bugs/seaweedfs_looks_rolled_back_to_every_site.md) | On SeaweedFS every site took the origin for rolled back |
| [second_clone_takes_idle_machines_name](bugs/second_clone_takes_idle_machines_name.md) | A machine remembered only its last clone's address |
| [second_host_takes_a_nodes_name](bugs/second_host_takes_a_nodes_name.md) | A second host took a Node's name during an upgrade |
| [second_restore_locks_out_the_fleet](bugs/second_restore_locks_out_the_fleet.md) | A second restore in a new cluster, with the origin away, locked out every machine |
| [second_restore_starts_a_retired_version](bugs/second_restore_starts_a_retired_version.md) | A second restore, or an accepted loss, started retired versions while the origin was away |
| [second_rollback_goes_to_an_older_release](bugs/second_rollback_goes_to_an_older_release.md) | A second rollback went two releases back |
| [second_rollback_of_a_canary_goes_back_two](bugs/second_rollback_of_a_canary_goes_back_two.md) | A repeated `rollback` of a canary went back two releases |
| [secret_behind_a_turned_link_is_readable](bugs/secret_behind_a_turned_link_is_readable.md) | A secret behind a link that was turned stayed readable |
| [secret_in_a_urls_path_is_shown_to_readers](bugs/secret_in_a_urls_path_is_shown_to_readers.md) | Every reader saw the secret in a share link's path |
| [secret_that_becomes_a_link_is_readable](bugs/secret_that_becomes_a_link_is_readable.md) | A hidden file that was replaced by a link could be read under root |
| [series_without_a_label_is_not_added](bugs/series_without_a_label_is_not_added.md) | The bridge dropped a series with no `deployment` label |
| [served_version_in_memory_stays_off_a_full_disk](bugs/served_version_in_memory_stays_off_a_full_disk.md) | A version in memory was served with nothing on the disk, beside idle copies |
| [server_can_use_other_starts_gpus](bugs/server_can_use_other_starts_gpus.md) | A server could use every GPU of its machine |
| [server_changes_the_script_of_another_teams_server](bugs/server_changes_the_script_of_another_teams_server.md) | One team's server changed the script that another's ran |
| [server_keeps_deleted_shared_memory](bugs/server_keeps_deleted_shared_memory.md) | A server kept deleted shared memory allocated |
| [server_reads_the_hubs_token](bugs/server_reads_the_hubs_token.md) | A team's server read the agent user's token for the hub |
| [server_reads_the_join_token_file](bugs/server_reads_the_join_token_file.md) | Servers could read the join token |
| [server_reads_the_next_join_token](bugs/server_reads_the_next_join_token.md) | Running servers could read a join token in the agent's folder |
| [server_runs_on_a_damaged_copy](bugs/server_runs_on_a_damaged_copy.md) | A server outside a deployment ran on after its copy was found damaged |
| [server_that_never_listens_is_listed](bugs/server_that_never_listens_is_listed.md) | A server that never opened its port was an endpoint |
| [servers_of_no_team_share_models_code](bugs/servers_of_no_team_share_models_code.md) | One model's code ran in another model's server |
| [servers_read_a_controllers_keys](bugs/servers_read_a_controllers_keys.md) | Servers could read the keys of a controller on their host |
| [servers_share_the_agents_caches](bugs/servers_share_the_agents_caches.md) | One team's server left code that another team's server ran |
| [set_back_store_loses_marks](bugs/set_back_store_loses_marks.md) | A store that was set back let a purge take an absent site's version |
| [settled_before_last_good](bugs/settled_before_last_good.md) | A wait returned before its release was the one to go back to |
| [seven_of_eight_ranks_are_saved](bugs/seven_of_eight_ranks_are_saved.md) | Seven of eight ranks were saved |
| [shared_caches_beside_their_neighbours](bugs/shared_caches_beside_their_neighbours.md) | A shared cache could not be shared again, went to too many sites, and could fail a start |
| [shared_gpus_escape_a_quota](bugs/shared_gpus_escape_a_quota.md) | MIG devices escaped a quota |
| [short_life_cuts_a_trial](bugs/short_life_cuts_a_trial.md) | A short life after long ones, or a change of leader, cut a trial short |
| [short_silence_takes_a_rolling_groups_room](bugs/short_silence_takes_a_rolling_groups_room.md) | A silence of seconds gave a rolling group's GPUs away |
| [shown_halt_is_lifted_without_evidence](bugs/shown_halt_is_lifted_without_evidence.md) | A shown halt was lifted by `retire --force` or by set-aside machines |
| [signed_hidden_files_are_left_out](bugs/signed_hidden_files_are_left_out.md) | `publish` left out hidden files that a signature lists |
| [silent_connections_shut_the_origin](bugs/silent_connections_shut_the_origin.md) | Connections that sent nothing kept machines from the own origin |
| [silent_member_ends_a_serving_group](bugs/silent_member_ends_a_serving_group.md) | A serving group was ended with no drain when one member's agent was away |
| [silent_node_without_gpus_blocks_every_quota](bugs/silent_node_without_gpus_blocks_every_quota.md) | After a restore, a silent node with no GPUs stopped every team |
| [silent_origin_delays_a_failed_publish](bugs/silent_origin_delays_a_failed_publish.md) | A silent origin failed a publish later than promised |
| [simulation_asked_a_metadata_service](bugs/simulation_asked_a_metadata_service.md) | A simulation asked the cloud's metadata address |
| [simulation_asks_the_metadata_address](bugs/simulation_asks_the_metadata_address.md) | The simulation of promotions asked the cloud's metadata address |
| [site_evicts_on_unread_custodians](bugs/site_evicts_on_unread_custodians.md) | A site evicted the only sound copy on the word of three unread custodians |
| [site_is_removed_unheard](bugs/site_is_removed_unheard.md) | `site remove` lost what only that site knew |
| [site_takeover_lets_retain_purge](bugs/site_takeover_lets_retain_purge.md) | A site's takeover let `retain` purge what it kept and served |
| [site_that_missed_a_purge_spares_its_files](bugs/site_that_missed_a_purge_spares_its_files.md) | A site that had missed a purge kept its files at the origin |
| [site_that_returns_as_a_guest_keeps_a_revoked_token](bugs/site_that_returns_as_a_guest_keeps_a_revoked_token.md) | A site that returned as a guest kept a token that the fleet had revoked |
| [sites_share_the_origin_whatever_their_priorities](bugs/sites_share_the_origin_whatever_their_priorities.md) | Sites shared the origin evenly, whatever their priorities |
| [skipped_commit_hides_behind_an_alarm](bugs/skipped_commit_hides_behind_an_alarm.md) | A skipped commit went unnoticed beside a full quota or a staged commit |
| [skipped_releases_cost_a_whole_fetch](bugs/skipped_releases_cost_a_whole_fetch.md) | A distant site that had skipped releases fetched the newest whole |
| [slice_with_status_200_is_blamed_on_the_source](bugs/slice_with_status_200_is_blamed_on_the_source.md) | A slice with the status 200 was blamed on a changed file |
| [slow_bucket_holds_up_every_verify](bugs/slow_bucket_holds_up_every_verify.md) | A slow bucket held up `verify` of every other version |
| [slow_check_never_meets_the_kubelet](bugs/slow_check_never_meets_the_kubelet.md) | A check of just over two minutes missed every call of the kubelet |
| [slow_clock_ages_a_republished_tag](bugs/slow_clock_ages_a_republished_tag.md) | A slow clock made a rule purge the newest tag |
| [slow_clock_finishes_part_of_a_call](bugs/slow_clock_finishes_part_of_a_call.md) | A client with a slow clock finished only part of a large call |
| [slow_clock_lets_a_purge_through_after_a_restore](bugs/slow_clock_lets_a_purge_through_after_a_restore.md) | After a restore by a slow clock, a purge deleted a serving version |
| [slow_completion_fails_a_publish](bugs/slow_completion_fails_a_publish.md) | A bucket that was slow or failed to join an upload's parts ended the publish |
| [slow_controller_is_blamed_on_the_origin](bugs/slow_controller_is_blamed_on_the_origin.md) | A slow controller had a well origin called unavailable |
| [slow_daemon_leaves_a_dead_server_listed](bugs/slow_daemon_leaves_a_dead_server_listed.md) | A dead server stayed listed while its daemon was slow |
| [slow_freeing_passes_the_cap](bugs/slow_freeing_passes_the_cap.md) | The disk cap was passed, or counted wrongly |
| [slow_holder_never_vouches](bugs/slow_holder_never_vouches.md) | A holder whose disk read under 100 MB/s could never vouch |
| [slow_link_never_fills_a_mirror](bugs/slow_link_never_fills_a_mirror.md) | A mirror behind a link of 4 MB/s was never filled |
| [slow_link_was_forgotten](bugs/slow_link_was_forgotten.md) | A slow link was forgotten once its fetch had ended |
| [slow_origin_gives_no_byte](bugs/slow_origin_gives_no_byte.md) | A slow origin gave no byte |
| [slow_origin_never_proves_a_copy](bugs/slow_origin_never_proves_a_copy.md) | The origin's proof never ended below 1.1 MB/s |
| [slow_publishers_sound_copy_ranks_last](bugs/slow_publishers_sound_copy_ranks_last.md) | A new version's first start failed on a rotten file, beside a sound one |
| [slow_read_shows_a_dead_server](bugs/slow_read_shows_a_dead_server.md) | A read that waited for another site showed a dead server as well |
| [slow_readers_fill_the_origins_memory](bugs/slow_readers_fill_the_origins_memory.md) | Each slow reader cost the own origin 8 MiB |
| [slow_rebuilder_holds_up_a_start](bugs/slow_rebuilder_holds_up_a_start.md) | A rebuild from a slow disk held up starts on sound machines |
| [slow_restart_fails_the_test_of_a_hung_server](bugs/slow_restart_fails_the_test_of_a_hung_server.md) | A slow restart failed the test of a hung server |
| [slow_share_stops_every_opening](bugs/slow_share_stops_every_opening.md) | Vetting whole mounts stopped a root server on a slow share, and refused it ordinary files |
| [slow_standby_refuses_a_burst](bugs/slow_standby_refuses_a_burst.md) | A standby that was slow to exit had a burst refused |
| [small_deployment_never_rolls_back](bugs/small_deployment_never_rolls_back.md) | A small deployment was never rolled back |
| [small_part_takes_the_large_parts_machine](bugs/small_part_takes_the_large_parts_machine.md) | A group that fits was refused with `no_disk_space` |
| [small_twin_ties_down_another_copy](bugs/small_twin_ties_down_another_copy.md) | A release in memory leased any older copy that had the same small file |
| [sole_controller_misses_a_promotion](bugs/sole_controller_misses_a_promotion.md) | Open: a site's only controller that is down during a promotion stays closed |
| [sole_controller_opens_on_an_old_folder](bugs/sole_controller_opens_on_an_old_folder.md) | A sole controller took writes on a folder from before its cluster grew |
| [sound_adapter_fails_in_step_with_a_bad_one](bugs/sound_adapter_fails_in_step_with_a_bad_one.md) | A sound adapter failed for ever in step with a bad one |
| [sound_copy_holds_up_a_rescue](bugs/sound_copy_holds_up_a_rescue.md) | A spot drain copied a sound version first, and lost the one that the origin had lost |
| [sound_images_are_refused](bugs/sound_images_are_refused.md) | An image was refused if its model's files were links to another folder |
| [sound_machine_idles_beside_a_killer](bugs/sound_machine_idles_beside_a_killer.md) | A deployment stayed on a machine that ended every server, while a sound one idled |
| [sound_roll_closes_idle_machines](bugs/sound_roll_closes_idle_machines.md) | A sound roll closed machines with idle GPUs to everybody else |
| [sound_twin_does_not_mend_a_last_copy](bugs/sound_twin_does_not_mend_a_last_copy.md) | A last copy was not mended from the same bytes in its own folder |
| [source_is_read_from_the_origins_account](bugs/source_is_read_from_the_origins_account.md) | A source was read from the origin's account |
| [source_that_keeps_breaking_never_fails](bugs/source_that_keeps_breaking_never_fails.md) | A source that kept breaking never counted as too slow |
| [source_token_goes_with_the_origins_keys](bugs/source_token_goes_with_the_origins_keys.md) | A source's session token was sent with the origin's keys |
| [source_url_with_a_lost_part](bugs/source_url_with_a_lost_part.md) | A source's URL that had lost a part meant another source |
| [source_variables_break_the_origin](bugs/source_variables_break_the_origin.md) | The variables for a source also applied to the origin |
| [spare_volume_gets_a_pods_version_purged](bugs/spare_volume_gets_a_pods_version_purged.md) | A spare PersistentVolume displaced the bound one |
| [spares_took_a_bursts_marks_away](bugs/spares_took_a_bursts_marks_away.md) | A burst's spare receivers took its marks away |
| [spent_body_key_gives_up_nothing](bugs/spent_body_key_gives_up_nothing.md) | A deployment's write whose own key is spent gives up no other call |
| [spent_head_start_holds_up_other_sites](bugs/spent_head_start_holds_up_other_sites.md) | A spent head start held up other sites |
| [split_catalog_drops_later_writes](bugs/split_catalog_drops_later_writes.md) | Controllers that `accept-loss` left out went on acknowledging writes |
| [split_ggufs_complete_each_other](bugs/split_ggufs_complete_each_other.md) | A part of one split GGUF stood in for that of another |
| [spot_drain_leaves_a_last_delta](bugs/spot_drain_leaves_a_last_delta.md) | A spot drain left behind a version that was there as a base and a delta |
| [spot_drain_saves_no_last_copy](bugs/spot_drain_saves_no_last_copy.md) | A spot machine's drain copied nothing while the origin was down |
| [stale_part_refuses_a_snapshot](bugs/stale_part_refuses_a_snapshot.md) | A leftover part refused a sound download |
| [stalled_leader_blames_the_fleet](bugs/stalled_leader_blames_the_fleet.md) | A controller that got no core for seconds called every machine silent |
| [stalled_watch_frees_a_live_pods_gpus](bugs/stalled_watch_frees_a_live_pods_gpus.md) | A live Pod's start lost its GPUs while the gate controller could not follow Pods |
| [stand_in_passes_max_surge](bugs/stand_in_passes_max_surge.md) | Stopping a roll's new replicas brought the old release back, beyond `max_surge` |
| [stand_ins_take_a_rolling_groups_room](bugs/stand_ins_take_a_rolling_groups_room.md) | A roll to groups started and stopped stand-ins without end |
| [standby_drops_healthy_endpoints](bugs/standby_drops_healthy_endpoints.md) | A controller with a broken link called healthy replicas silent |
| [standby_hides_the_room_that_a_roll_frees](bugs/standby_hides_the_room_that_a_roll_frees.md) | A standby hid the disk room that a roll had freed |
| [standby_keeps_taking_back_the_disk_room](bugs/standby_keeps_taking_back_the_disk_room.md) | A new standby kept taking back the disk room |
| [standby_keeps_trying_a_bad_gpu](bugs/standby_keeps_trying_a_bad_gpu.md) | Every standby was launched on the same bad GPU |
| [standby_locks_out_its_agents](bugs/standby_locks_out_its_agents.md) | A standby cluster locked out the agents that had enrolled in it |
| [standbys_attachment_refuses_a_start](bugs/standbys_attachment_refuses_a_start.md) | A standby's attachment had a start refused |
| [standbys_disk_room](bugs/standbys_disk_room.md) | Standbys kept their disk room from the wrong copies |
| [standbys_put_every_replica_on_one_machine](bugs/standbys_put_every_replica_on_one_machine.md) | Standbys put all replicas on one machine |
| [standing_down_drains_too_briefly](bugs/standing_down_drains_too_briefly.md) | A slow commit shortened the drain before a replica stood by |
| [standing_request_is_lost_with_its_asker](bugs/standing_request_is_lost_with_its_asker.md) | A standing retirement or purge was lost with the site that was asked |
| [start_and_stop_wait_in_silence](bugs/start_and_stop_wait_in_silence.md) | `start` and `stop --wait` waited in silence |
| [start_circles_among_full_machines](bugs/start_circles_among_full_machines.md) | A start circled among full machines and never ran |
| [start_during_a_warming_reads_older_rot](bugs/start_during_a_warming_reads_older_rot.md) | A start that joined a fetch read rot from before its request |
| [start_during_a_write_back_meets_older_rot](bugs/start_during_a_write_back_meets_older_rot.md) | A server was moved from its private copy onto a disk that nobody had read |
| [start_during_warming_stalls](bugs/start_during_warming_stalls.md) | A start that arrived during warming stalled |
| [start_ends_before_its_prestarted_process](bugs/start_ends_before_its_prestarted_process.md) | A start was `stopped` while its prestarted process lived |
| [start_fails_as_its_holder_returns](bugs/start_fails_as_its_holder_returns.md) | A start failed with `origin_changed` just as its version's only holder returned |
| [start_fails_beside_a_sound_holder](bugs/start_fails_beside_a_sound_holder.md) | Starts failed with `origin_changed` beside a sound holder |
| [start_fails_while_the_holder_lists_its_disk](bugs/start_fails_while_the_holder_lists_its_disk.md) | A start failed while the only holder listed its disk |
| [start_fails_while_the_holder_restarts](bugs/start_fails_while_the_holder_restarts.md) | A start failed with `origin_changed` while the only holder's agent restarted |
| [start_hangs_after_restore](bugs/start_hangs_after_restore.md) | After a restore, machines took up no new start of a later version |
| [start_of_a_huge_file_blames_a_busy_origin](bugs/start_of_a_huge_file_blames_a_busy_origin.md) | A fetch of a huge file read its chunk list some fifty times, and blamed the origin |
| [start_stays_where_the_origin_is_refused](bugs/start_stays_where_the_origin_is_refused.md) | Starts waited and failed on the one machine that could not read the origin |
| [start_times_out_while_holders_read](bugs/start_times_out_while_holders_read.md) | A start timed out while holders read the copy that it had to evict |
| [start_waits_for_ever_on_a_refused_file](bugs/start_waits_for_ever_on_a_refused_file.md) | A start waited for ever while the proof of a last copy kept failing |
| [starts_changed_places_among_head_starts](bugs/starts_changed_places_among_head_starts.md) | Starts changed places among machines that all lacked room |
| [starts_of_two_sites_share_an_id](bugs/starts_of_two_sites_share_an_id.md) | Starts in different sites got the same id |
| [starts_refused_while_agents_restart](bugs/starts_refused_while_agents_restart.md) | Starts were refused or left unanswered while all agents restarted |
| [starved_controller_misses_many_silent_machines](bugs/starved_controller_misses_many_silent_machines.md) | A starved controller was slow to notice four or more silent machines |
| [starved_controller_offers_dead_servers](bugs/starved_controller_offers_dead_servers.md) | A starved controller offered a dead machine's servers |
| [stateful_set_hides_a_budgets_circle](bugs/stateful_set_hides_a_budgets_circle.md) | A StatefulSet's missing Pod kept its other Pods on a damaged copy |
| [status_names_another_teams_file](bugs/status_names_another_teams_file.md) | `status` showed a team a file of another team's version |
| [steady_router_never_gets_the_endpoints](bugs/steady_router_never_gets_the_endpoints.md) | A router that read steadily never got the endpoints |
| [step_2_confirms_the_backups_other_fields](bugs/step_2_confirms_the_backups_other_fields.md) | The restore runbook's `scale` confirmed the backup's other fields, if the machine reported later |
| [step_2_makes_a_deployment_preemptible_again](bugs/step_2_makes_a_deployment_preemptible_again.md) | Setting a deployment again made it preemptible again |
| [step_2_promotes_a_live_canary](bugs/step_2_promotes_a_live_canary.md) | The restore runbook's `scale` promoted a canary while an earlier one drained |
| [step_2_revives_the_backups_halt](bugs/step_2_revives_the_backups_halt.md) | Setting the version again revived the backup's halt |
| [stop_after_delete_cuts_drain](bugs/stop_after_delete_cuts_drain.md) | A stop after `scale --delete` cut the drain short |
| [stop_by_version_is_undone_by_adoption](bugs/stop_by_version_is_undone_by_adoption.md) | After a restore, an adoption undid a stop by version |
| [stop_by_version_misses_a_lost_anywhere_start](bugs/stop_by_version_misses_a_lost_anywhere_start.md) | A stop by version missed the lost starts of `anywhere` |
| [stop_by_version_misses_a_lost_server](bugs/stop_by_version_misses_a_lost_server.md) | A stop by version missed lost servers |
| [stop_by_version_passes_over_lost_starts](bugs/stop_by_version_passes_over_lost_starts.md) | A stop by version passed over lost starts of `--anywhere` |
| [stop_of_a_lost_anywhere_start_stops_nothing](bugs/stop_of_a_lost_anywhere_start_stops_nothing.md) | A stop of a lost start of `anywhere` stopped nothing |
| [stop_passes_beside_a_clones_original](bugs/stop_passes_beside_a_clones_original.md) | `stop --wait` passed although a clone's original was heard |
| [stop_that_meets_a_death_is_undone](bugs/stop_that_meets_a_death_is_undone.md) | A stop that met its machine's death was undone by an adoption |
| [stop_wait_misjudges_a_lost_server_elsewhere](bugs/stop_wait_misjudges_a_lost_server_elsewhere.md) | A stop's wait was wrong about a lost server in another site |
| [stop_wait_passes_over_a_lost_server](bugs/stop_wait_passes_over_a_lost_server.md) | A stop's wait was wrong about lost servers, in both ways |
| [stop_wait_succeeds_while_a_lost_server_runs](bugs/stop_wait_succeeds_while_a_lost_server_runs.md) | `stop --wait` succeeded while a lost server ran |
| [stopped_anywhere_start_moves](bugs/stopped_anywhere_start_moves.md) | A start of `anywhere` changed its machine after it was `stopping` |
| [stopped_downloads_pass_for_whole](bugs/stopped_downloads_pass_for_whole.md) | Some stopped downloads passed for whole models |
| [stopped_from_pretrained_is_saved](bugs/stopped_from_pretrained_is_saved.md) | A snapshot whose `from_pretrained` was stopped in its weights was saved as a version |
| [stopped_group_is_called_not_found](bugs/stopped_group_is_called_not_found.md) | A group that was stopped during its adoption said that its server was not found |
| [stopped_pod_has_no_reason](bugs/stopped_pod_has_no_reason.md) | A Pod's start stayed `stopping` with no reason |
| [store_keeps_disk_full_without_controllers](bugs/store_keeps_disk_full_without_controllers.md) | An agent that restarted without controllers let its disk fill |
| [store_reachable_through_a_bind_mount](bugs/store_reachable_through_a_bind_mount.md) | A server reached the store through another mount |
| [stranded_replica_has_no_reason](bugs/stranded_replica_has_no_reason.md) | A deployment that lacked room said nothing, and lost its turn |
| [stray_file_strands_a_last_copy](bugs/stray_file_strands_a_last_copy.md) | A stray file kept a last copy from being rescued |
| [stream_check_misdates_a_start](bugs/stream_check_misdates_a_start.md) | The fault suite asked a stream for events from before it began |
| [strict_gate_requires_a_cordoned_node](bugs/strict_gate_requires_a_cordoned_node.md) | A Pod was tied to a node that was cordoned or died during its fetch |
| [strict_umask_hides_the_copy](bugs/strict_umask_hides_the_copy.md) | A strict umask hid the copy from its server |
| [stuck_learner_blocks_rejoins](bugs/stuck_learner_blocks_rejoins.md) | A learner that could not catch up kept the others out |
| [stuck_start_across_a_restore](bugs/stuck_start_across_a_restore.md) | The checker took a restored start for a stuck one |
| [stuck_worker_is_never_replaced](bugs/stuck_worker_is_never_replaced.md) | A replica with a stuck worker was never replaced |
| [successor_cannot_be_replaced](bugs/successor_cannot_be_replaced.md) | A mistyped or dead successor could not be corrected |
| [successor_of_a_dead_sole_controller_is_a_new_cluster](bugs/successor_of_a_dead_sole_controller_is_a_new_cluster.md) | The successor of a sole controller that had died opened as another cluster |
| [successor_says_that_the_only_copy_can_go](bugs/successor_says_that_the_only_copy_can_go.md) | A sole controller's successor gave the sign to erase it before it had the catalog |
| [swapped_folder_shows_until_covered](bugs/swapped_folder_shows_until_covered.md) | A folder that took a hidden name showed until it was covered |
| [sys_is_writable_for_servers](bugs/sys_is_writable_for_servers.md) | `/sys` was writable for a root agent's servers |
| [taint_lifted_on_the_old_hosts_word](bugs/taint_lifted_on_the_old_hosts_word.md) | A new host's taint was removed because the old host's agent answered |
| [takeover_ignores_what_the_mirror_knows](bugs/takeover_ignores_what_the_mirror_knows.md) | A takeover ignores the mirror's records |
| [takeover_leaves_the_mirror_with_the_lost_keys](bugs/takeover_leaves_the_mirror_with_the_lost_keys.md) | A takeover left a further origin with the lost cluster's keys |
| [takeover_locks_other_sites_out](bugs/takeover_locks_other_sites_out.md) | The takeover runbook locked the other sites out of Weightline's own origin |
| [takeover_picks_a_mirror_by_its_spelling](bugs/takeover_picks_a_mirror_by_its_spelling.md) | A takeover picks the default mirror by the spelling of its address |
| [takeover_purges_the_old_clusters_files](bugs/takeover_purges_the_old_clusters_files.md) | A cluster that had taken over purged the files of the old one, which was back at work |
| [takeover_stops_a_group_that_enrols_slowly](bugs/takeover_stops_a_group_that_enrols_slowly.md) | A takeover stopped groups whose machines had yet to enrol again |
| [team_is_told_other_deployments_names](bugs/team_is_told_other_deployments_names.md) | A team was told the names of deployments of no team |
| [team_reads_another_teams_file_by_its_hash](bugs/team_reads_another_teams_file_by_its_hash.md) | A team's publisher read another team's file by its hash |
| [team_takes_the_route_of_a_deployment](bugs/team_takes_the_route_of_a_deployment.md) | A team's deployment got the requests of another deployment |
| [teams_apply_purges_a_shared_version](bugs/teams_apply_purges_a_shared_version.md) | A team's `apply` let a rule purge a shared version that it was moving |
| [teams_dry_run_passes_a_forbidden_name](bugs/teams_dry_run_passes_a_forbidden_name.md) | A team's dry run passed a name that it may not publish |
| [teams_stop_misses_replicas_in_a_guest](bugs/teams_stop_misses_replicas_in_a_guest.md) | A team's stop by version stopped nothing in a guest |
| [test_bucket_loses_its_port](bugs/test_bucket_loses_its_port.md) | The tests' S3 server lost one of its ports |
| [test_counts_a_hedge_as_a_restart](bugs/test_counts_a_hedge_as_a_restart.md) | A test took a repeated request for a fetch that began again |
| [test_of_moved_pages_let_them_leave](bugs/test_of_moved_pages_let_them_leave.md) | The test of pages that were only moved did not keep them in memory |
| [test_starts_on_a_restarting_agent](bugs/test_starts_on_a_restarting_agent.md) | A test started a server while its only agent was registering |
| [theft_steps_leave_named_tokens](bugs/theft_steps_leave_named_tokens.md) | The steps after a theft left a named admin token working |
| [threads_publishing_in_place_crash](bugs/threads_publishing_in_place_crash.md) | Threads that shared a client crashed, and so did `wait` after `forget` |
| [three_broken_machines_roll_back](bugs/three_broken_machines_roll_back.md) | Broken machines still got a good release rolled back |
| [throttled_origin_ends_whole_batches](bugs/throttled_origin_ends_whole_batches.md) | A throttled bucket failed saves and evictions, and fetches read it many times over |
| [timed_out_scale_undoes_later_one](bugs/timed_out_scale_undoes_later_one.md) | A call that had timed out undid a later, acknowledged one |
| [token_is_logged_with_a_bad_header](bugs/token_is_logged_with_a_bad_header.md) | A token with a Windows line end was logged |
| [token_of_a_fast_clock_outlasts_its_revocation](bugs/token_of_a_fast_clock_outlasts_its_revocation.md) | A token that was made under a fast clock outlasted its revocation |
| [token_under_a_wrong_key_keeps_its_role](bugs/token_under_a_wrong_key_keeps_its_role.md) | A token that was moved to a key such as `old-admin` kept its role |
| [torn_cache_outlasts_a_power_cut](bugs/torn_cache_outlasts_a_power_cut.md) | A cache that a power cut had torn reached the next server |
| [tracker_goes_back_to_an_earlier_form](bugs/tracker_goes_back_to_an_earlier_form.md) | A tracker went back to an earlier form of a start |
| [tracker_misses_a_reload](bugs/tracker_misses_a_reload.md) | A tracker missed a reload |
| [tracker_raises_after_outage](bugs/tracker_raises_after_outage.md) | `tracker.wait` raised the error of an outage that had ended |
| [trial_hides_no_room](bugs/trial_hides_no_room.md) | A trial said nothing of a lack of room, and lost freed GPUs to later starts |
| [trial_holds_idle_gpus](bugs/trial_holds_idle_gpus.md) | A trial kept idle GPUs from everybody else |
| [trial_is_cut_to_the_shortest_life](bugs/trial_is_cut_to_the_shortest_life.md) | A trial lasted only as long as a machine's shortest-lived server |
| [trial_replica_is_stopped_for_ever](bugs/trial_replica_is_stopped_for_ever.md) | A trial's replica counted as one that serves |
| [trial_sets_a_healthy_machine_aside](bugs/trial_sets_a_healthy_machine_aside.md) | A trial could set a healthy machine aside |
| [trickle_near_the_end_holds_a_fetch](bugs/trickle_near_the_end_holds_a_fetch.md) | A peer that trickled just before the end held a fetch for two minutes |
| [truncated_listing_is_saved](bugs/truncated_listing_is_saved.md) | Only the first page of a source bucket was saved |
| [trusted_adapter_stays_on_trial](bugs/trusted_adapter_stays_on_trial.md) | A trusted adapter stayed on trial for good |
| [trying_an_adapter_on_one_replica_unloads_all](bugs/trying_an_adapter_on_one_replica_unloads_all.md) | A refused try with `--replicas 1` left the name on no replica |
| [turned_link_kills_the_server](bugs/turned_link_kills_the_server.md) | A hidden link that was deleted and made again could get a root server killed |
| [tutorial_runtime_refuses_a_stable_name](bugs/tutorial_runtime_refuses_a_stable_name.md) | The tutorial's runtime refused a stable name for its model |
| [two_budgets_keep_a_pod_that_cannot_start](bugs/two_budgets_keep_a_pod_that_cannot_start.md) | Two budgets kept a Pod that could never start |
| [two_hosts_swap_a_nodes_key](bugs/two_hosts_swap_a_nodes_key.md) | Two hosts under one Node's name took its key from each other for ever |
| [two_machines_each_held_the_others_last_chunk](bugs/two_machines_each_held_the_others_last_chunk.md) | Two machines each held up the other's last chunk |
| [two_machines_kill_ready_servers](bugs/two_machines_kill_ready_servers.md) | Machines that ended ready servers got a good release rolled back for good |
| [two_restores_both_succeed](bugs/two_restores_both_succeed.md) | Two restores at once both reported success |
| [two_restores_double_anywhere_replicas](bugs/two_restores_double_anywhere_replicas.md) | After restores of both sites in turn, a retry ran replicas twice |
| [two_rolls_evict_each_other](bugs/two_rolls_evict_each_other.md) | Two rolls evicted each other's copies without end |
| [two_slow_victims_never_passed_together](bugs/two_slow_victims_never_passed_together.md) | Two slow victims never passed together |
| [two_warms_evict_each_other](bugs/two_warms_evict_each_other.md) | Two `warm` requests that could not be met evicted each other without end |
| [two_winners_wait_for_each_other](bugs/two_winners_wait_for_each_other.md) | Two winners waited for each other on idle GPUs |
| [two_writes_give_up_nothing](bugs/two_writes_give_up_nothing.md) | A refused call for many machines did not use up its key |
| [typo_in_hide_kills_the_agent](bugs/typo_in_hide_kills_the_agent.md) | A typing mistake in `hide` crashed every agent |
| [umoci_layer_is_refused](bugs/umoci_layer_is_refused.md) | A layer from `umoci insert` was refused |
| [uncached_version_hides_shared_damage](bugs/uncached_version_hides_shared_damage.md) | Damage did not reach every version, and a `warm` hid it |
| [undumpable_helper_lets_stranger_pass](bugs/undumpable_helper_lets_stranger_pass.md) | An unreadable helper let a stranger pass for the server |
| [unfinished_copy_of_an_engine_is_saved](bugs/unfinished_copy_of_an_engine_is_saved.md) | An unfinished copy was saved if its format was not one that `publish` reads |
| [unfinished_download_in_an_image_is_saved](bugs/unfinished_download_in_an_image_is_saved.md) | An unfinished download was saved with no weights, once it was in an image or a bucket |
| [unfinished_hub_download_is_saved](bugs/unfinished_hub_download_is_saved.md) | A folder that Hugging Face's downloader was still filling was saved |
| [unfinished_rclone_copy_is_saved](bugs/unfinished_rclone_copy_is_saved.md) | A copy that rclone had not finished was saved |
| [unfinished_requests_fill_the_origins_memory](bugs/unfinished_requests_fill_the_origins_memory.md) | Unfinished headers filled the own origin's memory |
| [unfinished_snapshot_in_an_image_is_saved](bugs/unfinished_snapshot_in_an_image_is_saved.md) | An unfinished snapshot in an image or a bucket was saved with no weights |
| [ungathered_shards_are_saved](bugs/ungathered_shards_are_saved.md) | A model that was not gathered passed in shards, or with whole norms |
| [unit_cannot_read_the_boards_uuid](bugs/unit_cannot_read_the_boards_uuid.md) | Under the unit, a machine with bonded cards was refused after a reboot |
| [unlabelled_node_loses_its_name](bugs/unlabelled_node_loses_its_name.md) | A second host could take the name of a Node that had enrolled under 0.5.0 |
| [unlistable_copy_stops_all_starts](bugs/unlistable_copy_stops_all_starts.md) | One copy whose folder could not be listed failed the machine's other starts |
| [unnoticed_rollback_deletes_the_earlier_backups](bugs/unnoticed_rollback_deletes_the_earlier_backups.md) | A rollback that the catalog has overtaken deletes the backups from before it |
| [unread_endpoint_streams_fill_memory](bugs/unread_endpoint_streams_fill_memory.md) | Unread streams of endpoints filled a controller's memory |
| [unread_replies_hold_memory](bugs/unread_replies_hold_memory.md) | Callers that did not read a long list filled a controller's memory |
| [unreadable_note_fails_a_publish](bugs/unreadable_note_fails_a_publish.md) | A hidden note that could not be read failed the publish, whatever the options |
| [unreadable_stranger_passes_for_the_server](bugs/unreadable_stranger_passes_for_the_server.md) | An unreadable stranger on a server's port passed for the server |
| [unrenamable_copy_is_deleted_unconfirmed](bugs/unrenamable_copy_is_deleted_unconfirmed.md) | A damaged copy whose folder could not be renamed was deleted |
| [unrepeated_report_after_a_silence](bugs/unrepeated_report_after_a_silence.md) | A controller that started during a machine's silence never got its report |
| [unsigned_git_file_passes_signed_by](bugs/unsigned_git_file_passes_signed_by.md) | An unsigned file with one of Git's names passed `--signed-by` |
| [unstarted_group_is_failed_while_a_member_may_run](bugs/unstarted_group_is_failed_while_a_member_may_run.md) | A group that never ran was `failed` while a member could run |
| [unused_volume_blocks_adoption](bugs/unused_volume_blocks_adoption.md) | A Pod ran on with no start after its pin file was lost |
| [unused_with_is_refused](bugs/unused_with_is_refused.md) | A `--with` that 0.5.0 took was refused |
| [unwitting_removed_site_purges_for_all](bugs/unwitting_removed_site_purges_for_all.md) | What a removed site purged before it had heard of its removal was purged in the whole fleet |
| [update_guard_reads_a_frozen_budget_after_a_reinstall](bugs/update_guard_reads_a_frozen_budget_after_a_reinstall.md) | After a reinstall or a rollback, the guard of updates judged by a frozen budget |
| [upgrade_breaks_keys](bugs/upgrade_breaks_keys.md) | After the upgrade from 0.8.0, a retry under an earlier key got 409 |
| [upgrade_closes_idle_gpus_among_unlike_cards](bugs/upgrade_closes_idle_gpus_among_unlike_cards.md) | After an upgrade, one server closed all idle GPUs among unlike cards |
| [upgrade_drops_a_revocation_of_a_cut](bugs/upgrade_drops_a_revocation_of_a_cut.md) | A revocation by 0.7.0 missed a rotated token after the upgrade |
| [upgrade_hands_out_refused_origin_token](bugs/upgrade_hands_out_refused_origin_token.md) | In an upgrade an agent got a token that the old origin refuses |
| [upgrade_moves_etcd_too_early](bugs/upgrade_moves_etcd_too_early.md) | In an upgrade one controller moved to etcd 3.5 alone |
| [upgrade_takes_a_second_controller](bugs/upgrade_takes_a_second_controller.md) | `helm upgrade` took a second controller while one was down |
| [upgraded_majority_cannot_save](bugs/upgraded_majority_cannot_save.md) | Two upgraded sites of three cannot publish while the third, of 0.7.0, is down |
| [upgraded_purge_deletes_a_neighbours_version](bugs/upgraded_purge_deletes_a_neighbours_version.md) | After an upgrade, a purge deleted a neighbour's version |
| [url_source_mixes_checkpoints](bugs/url_source_mixes_checkpoints.md) | A source that changed during a publish was saved as a mix |
| [used_bytes_pass_the_cap_in_pods_fault_run](bugs/used_bytes_pass_the_cap_in_pods_fault_run.md) | A machine reported more used bytes than its cap |
| [valid_token_gets_401_after_a_restart](bugs/valid_token_gets_401_after_a_restart.md) | A restarting controller answered 401 to a valid token |
| [verify_blames_the_signature_for_rot](bugs/verify_blames_the_signature_for_rot.md) | `verify --signed-by` takes rot for a forgery |
| [verify_calls_a_slow_disk_hung](bugs/verify_calls_a_slow_disk_hung.md) | `verify` took a slow disk for one that hangs |
| [verify_hangs_after_an_agents_restart](bugs/verify_hangs_after_an_agents_restart.md) | `verify` hung if its agent came back to the same controller |
| [verify_holds_up_a_warm_start](bugs/verify_holds_up_a_warm_start.md) | A warm start waited for the whole of a `verify` of its copy |
| [verify_is_sent_again_each_minute](bugs/verify_is_sent_again_each_minute.md) | A long `verify` was sent to another controller each minute |
| [verify_makes_healthy_machines_silent](bugs/verify_makes_healthy_machines_silent.md) | A `verify` of the whole site made healthy machines silent |
| [verify_misses_rot_under_mapping_server](bugs/verify_misses_rot_under_mapping_server.md) | `verify` called a copy sound without reading its disk |
| [verify_never_ends_on_a_hung_disk](bugs/verify_never_ends_on_a_hung_disk.md) | One machine's hung disk kept `verify` from ending |
| [verify_omits_a_bucket_that_failed](bugs/verify_omits_a_bucket_that_failed.md) | `verify` did not mention a bucket that failed, if it found damage elsewhere |
| [verify_passes_a_mirror_that_it_never_read](bugs/verify_passes_a_mirror_that_it_never_read.md) | `verify` passes a mirror that it could not read |
| [verify_passes_a_rotten_copy_that_moves](bugs/verify_passes_a_rotten_copy_that_moves.md) | `verify` passed a rotten copy that moved from memory to the disk meanwhile |
| [verify_reads_another_disk_than_the_server](bugs/verify_reads_another_disk_than_the_server.md) | `verify` passed a machine whose replica read wrong bytes from a former store |
| [verify_skips_a_copy_with_a_stray_file](bugs/verify_skips_a_copy_with_a_stray_file.md) | `verify` did not ask a machine whose serving copy was withdrawn |
| [verify_skips_the_disk_of_a_kept_version](bugs/verify_skips_the_disk_of_a_kept_version.md) | `verify` did not read the disk's copy of a kept version in memory |
| [verify_skips_the_mirror_in_other_sites](bugs/verify_skips_the_mirror_in_other_sites.md) | `verify` passes a rotten mirror in every site but the first |
| [version_counts_dead_copies](bugs/version_counts_dead_copies.md) | A version showed copies that were all on dead machines |
| [versions_stay_damaged_long_after_the_origin_is_back](bugs/versions_stay_damaged_long_after_the_origin_is_back.md) | Versions showed as damaged long after the origin had their files back |
| [vllm_group_meets_on_loopback](bugs/vllm_group_meets_on_loopback.md) | `vllm-group` could not start on machines whose own name is 127.0.1.1 |
| [vm_clone_passes_for_a_reboot](bugs/vm_clone_passes_for_a_reboot.md) | A virtual machine's clone passed for its reboot |
| [wait_blames_silent_machines_for_a_drain](bugs/wait_blames_silent_machines_for_a_drain.md) | `scale --wait` blamed silent machines for a drain |
| [wait_fails_for_a_roll_that_another_site_feeds](bugs/wait_fails_for_a_roll_that_another_site_feeds.md) | `scale --wait` failed for a roll that another site fed |
| [wait_fails_on_a_past_crash_loop](bugs/wait_fails_on_a_past_crash_loop.md) | `scale --wait` failed with a crash loop that was over |
| [wait_fails_on_past_failures](bugs/wait_fails_on_past_failures.md) | `scale --wait` failed at once on failures that were long over |
| [wait_never_ends_beside_an_autoscaler](bugs/wait_never_ends_beside_an_autoscaler.md) | `--wait` never returned beside an autoscaler that was quicker than the drain period |
| [wait_succeeds_after_its_group_size_was_undone](bugs/wait_succeeds_after_its_group_size_was_undone.md) | A wait succeeded after its group size was undone |
| [wait_succeeds_for_another_release](bugs/wait_succeeds_for_another_release.md) | A deployment write's reply showed another writer's state |
| [waiting_start_counts_as_under_way](bugs/waiting_start_counts_as_under_way.md) | A comparison in the gate controller's evictions was always true |
| [walled_receiver_fails_a_whole_burst](bugs/walled_receiver_fails_a_whole_burst.md) | One receiver behind a firewall failed the starts of a whole burst |
| [warm_makes_eviction_alphabetical](bugs/warm_makes_eviction_alphabetical.md) | Beside a warmed copy, a machine evicted by name |
| [warmed_copy_is_evicted_first](bugs/warmed_copy_is_evicted_first.md) | A warmed copy was evicted before an idle one in custody |
| [well_origin_is_called_unavailable](bugs/well_origin_is_called_unavailable.md) | A start was told `origin_unavailable` during a long look at a well origin |
| [well_replica_stays_in_doubt](bugs/well_replica_stays_in_doubt.md) | One controller called a well replica silent for good |
| [wide_canary_stops_the_standbys](bugs/wide_canary_stops_the_standbys.md) | A wide canary stopped the good release's standbys |
| [winner_fails_after_its_losers_were_stopped](bugs/winner_fails_after_its_losers_were_stopped.md) | A winner failed as stalled once its losers had been stopped |
| [withdrawn_checks_itself_comes_back](bugs/withdrawn_checks_itself_comes_back.md) | An agent's renewal undid a withdrawn `checks_itself`, and a last copy went beside rot |
| [withdrawn_join_token_works_again](bugs/withdrawn_join_token_works_again.md) | A withdrawn token came back after a slip, or outlived a failed read |
| [withdrawn_rule_purges_after_a_sites_loss](bugs/withdrawn_rule_purges_after_a_sites_loss.md) | A withdrawn rule went on purging after the site that had taken the withdrawal was removed |
| [withdrawn_rule_returns_and_purges](bugs/withdrawn_rule_returns_and_purges.md) | A withdrawn rule came back and purged |
| [wrapped_server_reads_a_rotated_secret](bugs/wrapped_server_reads_a_rotated_secret.md) | A server under a wrapper with its own mounts read a rotated secret |
| [wrong_clock_lists_a_backups_endpoints](bugs/wrong_clock_lists_a_backups_endpoints.md) | One wrong clock gave routers a backup's endpoints |
| [wrong_command_lines_exit_with_1](bugs/wrong_command_lines_exit_with_1.md) | Wrong command lines exited with 1 |
