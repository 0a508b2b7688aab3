# Bugs

One file for each bug that has been found. It says how the bug showed, what caused it,
how it was fixed, which test shows it and what the fix cost.
[Known issues](../../docs/known-issues.md) describes the open ones for users.
`scripts/bug-index` writes this page.

## Open

- [AU5: Several dead rails stall a call, with the detector off](AU5-dead-rails-stall-a-call.md).
- [BR2: A lost master blinds an exporter that has `--store`](BR2-a-lost-master-blinds-an-exporter-that-has-its-store.md).
- [BR3: An exit beside the exporter hides the job](BR3-an-exit-beside-the-exporter-hides-the-job.md).
- [BR4: A full etcd holds up a replacement, and nothing says so](BR4-a-full-etcd-holds-up-a-replacement-unsaid.md).
- [BR5: Logins to etcd multiply until a start fails](BR5-logins-to-etcd-multiply-until-a-start-fails.md).
- [BR6: After a shrink, `status` blames healthy links](BR6-after-a-shrink-status-blames-healthy-links.md).
- [BR7: Drains pass for a flapping link](BR7-drains-pass-for-a-flapping-link.md).
- [BR8: Calls of varying sizes hide a straggler](BR8-calls-of-varying-sizes-hide-a-straggler.md).
- [BR13: A lost gNMI path leaves a switch's errors unread](BR13-a-lost-path-leaves-a-switchs-errors-unread.md).
- [BU13: Three jobs on a loaded machine did not go on](BU13-jobs-on-a-loaded-machine-did-not-go-on.md). Open. A later stall of `groups-etcd` was put down to [CE3](CE3-a-damaged-entry-stops-a-client-for-good.md), which is mended, and may have been this one too.
- [BU24: A GPU's message has no way but a queue pair](BU24-a-gpus-message-needs-a-queue-pair.md). Open. No fix has been tried, since it needs a GPU to test.
- [BU25: About 5 direct seeds in 1,000 leave a healthy link](BU25-direct-seeds-that-leave-a-healthy-link.md). Open. It is traced, and no fix was tried.
- [BU26: `link-bound.toml` twice had 8 false reroutes with no fault](BU26-false-reroutes-with-no-fault.md). Open. Its likeness has been reproduced, by starving one emulated leaf of a processor.
- [BU28: A loss that comes with a delay is never found by hosts](BU28-a-loss-that-comes-with-a-delay.md).
- [BU29: With burstier traffic, a loss of large frames was never found, and a lossy spine cost 2.1 times](BU29-bursty-traffic-and-the-detector.md). Open for the spine. The miss of large frames has not been reproduced.
- [BU32: Badly starved ranks put a lost server down to a healthy rank](BU32-starved-ranks-name-a-healthy-one.md).
- [BU27, BU30, BU31, BU33, BU35 to BU39, KN33, KN34, KN36: Promises that were narrowed, and misses that were understated](BU35-promises-that-were-narrowed.md). Open. Each miss is in the known issues or in the guarantees' limits.
- [BU53: The outside check has blind spots](BU53-the-checks-blind-spots.md). Open. They are limits of the check, and no fault of the product is known to hide in them.
- [CK1: The margin is longer than was promised, and the judge followed it](CK1-the-margin-has-grown.md). Open. The judge is strict again. The margin is a cost of the fixes of [I4](I4-short-deadline-fences-a-healthy-rank.md) and [Z4202](Z4202-two-needless-fences.md).
- [CK4: A link is left for a loss that ended while its server was paused](CK4-a-loss-is-judged-after-a-pause.md). Open. No sum or outcome is wrong, and the link returns after its hold-down.
- [CK5: A healthy rank is fenced while it waits for a replacement](CK5-a-healthy-rank-is-fenced-while-it-waits-for-a-replacement.md). Open. No sum or outcome was wrong, and the job went on.
- [CK6: Calls stall for seconds on a crowded machine](CK6-calls-stall-for-seconds-on-a-crowded-machine.md). Open. It was seen in one run. No sum or outcome was wrong, and the job went on.
- [CK7: Agents were late for a steady loss in one run](CK7-agents-were-late-in-one-run.md). Open. It may be only the busy cores.
- [CK12: The outside check of whole steps reports what no promise forbids](CK12-the-check-of-whole-steps-accuses-wrongly.md). Open. The check was not changed, so it can fail again in these ways.
- [DL1: An exit after a failure in a subgroup is given two causes](DL1-an-exit-after-a-failure-elsewhere-has-two-causes.md).
- [DL2: When most servers have been silent, each survivor puts an exit down to itself](DL2-survivors-of-most-servers-name-themselves.md).
- [DM1: On a crowded machine the demo calls its times no evidence, and still fails](DM1-the-demo-fails-on-a-crowded-machine.md).
- [DP4 = HR8: An all-to-all of another size names a sound rank](DP4-an-all-to-all-of-another-size-names-a-sound-rank.md).
- [FB9: After a cable bounces, a gray uplink is never left](FB9-after-a-cable-bounces-a-gray-uplink-is-never-left.md).
- [FC9: `ordered` sums end a DDP with `static_graph` at its first fault](FC9-ordered-sums-end-a-static-graph.md).
- [FF4: Lifelines stay on idle rails that have died](FF4-lifelines-stay-on-idle-rails-that-have-died.md).
- [GL1: A cable that is out at the start slows the job for good](GL1-a-cable-that-is-out-at-the-start-slows-the-job-for-good.md).
- [GL2: A leaf that is off at the start hides a deaf link](GL2-a-leaf-that-is-off-at-the-start-hides-a-dead-link.md).
- [GL3: A NIC that is listed by its address never returns](GL3-a-nic-that-is-listed-by-its-address-never-returns.md).
- [GL4: A NIC that was missing at the start sends by its neighbour](GL4-a-nic-that-was-missing-sends-by-its-neighbour.md).
- [GL5: A dead NIC's default MTU bars every replacement](GL5-a-dead-nics-default-mtu-bars-a-replacement.md).
- [GP6: A sum on the GPU spoils the capture of a graph](GP6-sums-on-the-gpu-spoil-a-capture.md).
- [KN25: In the outside check, a few calls end 50 to 345 ms late](KN25-calls-end-a-little-late.md). Open. Those that were traced are waits for a core, and impossible to mend, as in [H2](H2-a-starved-rank-returns-late.md). Those of `fabric-chaos` did not come again, and are not traced.
- [KN28, BU7: A replacement cannot join a second call of `train`](KN28-a-replacement-cannot-join-a-second-call.md).
- [KN30: An error can name a healthy rank among two servers, or for a switch's fault](KN30-names-that-may-be-a-healthy-ranks.md).
- [KN32: A rank that waits in an unseen job is called late](KN32-a-rank-that-waits-in-an-unseen-job-is-late.md).
- [LM2: A failure costs the square of the subgroups that have a call open](LM2-a-failure-costs-the-square-of-the-busy-groups.md).
- [LM4: Subgroups use up a rank's descriptors](LM4-subgroups-use-up-the-descriptors.md).
- [NA4: No Python replacement enters a job that has shrunk by nobody](NA4-no-replacement-enters-a-job-that-shrank-by-nobody.md).
- [NA5: No Python replacement enters a subgroup that has shrunk](NA5-no-replacement-enters-a-shrunk-subgroup.md).
- [NA10: A refilled store keeps a replacement out of its subgroup](NA10-a-refilled-store-keeps-a-replacement-out-of-a-subgroup.md).
- [NA11: After `shrink_group`, an error's rank is a healthy process's number](NA11-after-shrink-group-an-error-names-a-healthy-rank.md).
- [NO4: The recipe for Slurm stalls once its first node is lost](NO4-the-slurm-recipe-stalls-when-its-first-node-is-lost.md).
- [OF11: A replacement on another NIC has a healthy link condemned](OF11-a-replacement-on-another-nic-has-a-link-condemned.md). Open. Its fix caused worse, and was undone.
- [OG2: A rank that spells its store otherwise is no sibling](OG2-a-sibling-that-spells-its-store-otherwise.md).
- [OG4: With real ranks, many links are left when all lose alike](OG4-links-that-lose-alike-are-left.md).
- [OP5: The drain of a host ends a launcher that forwards `SIGUSR1`](OP5-drain-of-a-host-kills-it-with-no-spare.md).
- [OP9: Under NCCL's plugin, `status` and `drain` take the wrong cable](OP9-under-nccl-status-and-drain-take-the-wrong-cable.md).
- [OP12: A NaN in every step is said to have passed](OP12-a-nan-in-every-step-is-said-to-have-passed.md).
- [PL3: Under the plugin, a NIC with no address shifts the rails](PL3-a-nic-with-no-address-shifts-the-rails.md).
- [PL4: `status` and `drain` mix up two NCCL jobs' NICs](PL4-status-and-drain-mix-up-two-jobs-nics.md).
- [PL7: The plugin calls a slow NIC dead](PL7-a-slow-nic-is-called-dead.md).
- [PL9: `qualify` passes though the plugin has blamed a second link](PL9-qualify-ignores-a-second-link.md).
- [PV1: On Python 3.13, `train` refuses steps that reach a bounded `lru_cache`](PV1-train-refuses-a-cache-on-python-3-13.md).
- [RD1: A look at a spare `irecv` stops the job](RD1-a-look-at-a-spare-irecv-stops-the-job.md).
- [SC4: A retry loop whose pauses are longer than its timeout never meets](SC4-a-long-backoff-never-meets.md). Open. No fix is possible without a wrong sum.
- [SD3 and SE7: A parent that is rank 0 can have only one job](SD3-a-parent-that-is-rank-0-has-only-one-job.md). Open. Its fix caused SE7, a wrong sum, and was undone.
- [SD5: `SEED=$((i + RANK))` stops a wrapper's second trial](SD5-a-seed-for-each-rank-stops-the-second-trial.md).
- [SE8: A later run's backup keeps replacements from a run that was restored after it](SE8-a-later-runs-backup-keeps-replacements-out.md).
- [TG4: A stream that packs documents is refused at the fault](TG4-a-packing-stream-is-refused-at-the-fault.md).
- [TG7: A checkpoint's best score bars a named run](TG7-a-checkpoints-best-score-bars-a-named-run.md).
- [TH1: A sound mixture of streams is refused at the fault](TH1-a-sound-mixture-is-refused.md). Open. Its fix caused wrong bits, and was undone.
- [TR12: The manual's retry cannot replace rank 0](TR12-the-manuals-retry-cannot-replace-rank-0.md).
- [UR8: Two recipes cannot start the manual's PyTorch scripts](UR8-the-recipe-by-hand-cannot-start-the-manuals-script.md).
- [VB10: An exit that only a reset shows waits for the deadline if its host answers no dial](VB10-a-reset-exit-is-unseen-if-the-port-is-silent.md). Open. It is what the second fix of [X7004](X7004-a-destroyed-socket-passes-for-an-exit.md) cost. That bug was worse, since the rules against two jobs trust exits.
- [VE1: A job that has lost everything repeats a view's number](VE1-a-views-number-is-repeated.md). Open. It has shown only in simulation.
- [VF4: A crash inside `with` passes for an orderly end](VF4-a-crash-inside-with-passes-for-a-close.md).
- [X17: Two rare seeds leave a healthy link, or name the wrong ranks](X17-two-rare-misjudgements.md). Open. No sum or outcome is wrong in either.
- [X3504: Hosts alone are late for a light loss of large frames, and on a link that is not watched](X3504-late-rows-of-the-table.md). Open on a managed fabric, and impossible on a link that is not watched.
- [X8901: A shrunk job ends with its last founder, while a rank that it left out is silent](X8901-a-shrunk-job-ends-with-its-last-founder.md). Open. It is the cost of [X2401](X2401-replacements-go-on-beside-a-rank-that-saw-only-exits.md)'s fix, and two jobs were worse. One attempt has failed.
- [X9104: Hosts alone do not take a mended link back while a tenant keeps it full](X9104-no-return-beside-a-tenant.md).
- [X9602: Under a profiler or a tracer, a plain `StepFailed` may also fence the rank](X9602-a-profiler-turns-a-failure-into-a-fence.md). Open, on Python 3.10 and 3.11. It does not show on 3.13, whose exceptions carry their tracebacks at all times, as do those of 3.12.
- [XS6: On Python 3.14, `train` takes cached annotations for state](XS6-python-3-14s-annotations-are-taken-for-state.md).
- [Z2601: A loss of the whole network excuses a gray link, even after it has ended](Z2601-a-loss-that-has-ended-excuses-a-gray-link.md).
- [Z3202: Work that is queued on the GPU after a call can hold that call up](Z3202-later-gpu-work-holds-up-a-call.md).
- [Z3303: Hosts alone are sometimes late for a link that loses 5% in both directions](Z3303-a-heavy-loss-both-ways-is-sometimes-late.md).

## Partly mended

- [A9: Hosts alone miss the 200 ms](A9-hosts-alone-are-late.md). Partly mended. A job that never pauses is now mostly in time at 100 Mbit/s, and a network that loses 0.1% too, but not always. A light loss in the direction that a tenant keeps full cannot be, and other losses beside it are still late.
- [A10: Payload enters a gray link seconds after all have left it](A10-payload-enters-a-link-that-is-out.md). Partly mended. One case is impossible: every rail in service gives no sign at all for over 200 ms, and then answers.
- [AU1: A slow spell blinds a link that is fast again](AU1-a-slow-spell-blinds-a-fast-link.md). Partly mended. A test's trains now end the spell. Until a loss opens one, the path still counts as scarce.
- [AU2: A mended thin link stays out](AU2-a-mended-thin-link-stays-out.md). Partly mended. It returns, but later than its hold-down allows.
- [AU4: A paused agent blinds its ranks](AU4-a-paused-agent-blinds-its-ranks.md). Partly mended. A link with thin payload is probed whatever its agents say. One with more relies on that payload for up to 2 s.
- [AU6: Under agents, an idle job takes a mended link back late](AU6-under-agents-an-idle-job-takes-a-link-back-late.md). Partly mended. It has not shown since, but its cause was never proved.
- [BK2: A replay can change what no digest has](BK2-a-replay-changes-what-no-digest-has.md). Partly mended. A state that is too large to read in each step is still compared in slices.
- [BU3 and SA8: Two jobs with one identity are summed](BU3-two-jobs-with-one-identity.md).
- [BU6: Some scripts are refused only at their first fault](BU6-refused-only-at-the-first-fault.md).
- [BU52: Two model checks of views were cut down when they did not end](BU52-model-checks-were-cut-down.md). Partly mended. No model has the five ways in which the engine differs, and three tests of regrowth still promise less.
- [BU56, BU57, BU59, BU60: Tests that failed now and then, or may](BU56-tests-that-failed-now-and-then.md). Partly mended. BU57's two failures have a likely cause, which CI now avoids, but no proven one.
- [BU58: Frames for an earlier predecessor count as forged](BU58-frames-of-earlier-predecessors.md). Partly mended. A frame that is five restarts old still counts as forged.
- [CB14: Each change of address leaves the old liveness connections open](CB14-each-new-address-leaks-descriptors.md). Partly mended. A connection whose handshake the change interrupts still stays open. It came with the fix of [ST22](ST22-an-exit-after-a-new-address.md).
- [CB16: Forks with no pause starve an open call](CB16-forks-starve-a-call.md). Partly mended. What is left was in 7c2265bb too.
- [CF1, SG2 and VF2: Two ranks on different threads of one process are refused](CF1-ranks-on-two-threads-are-refused.md). Partly mended, for a job of one process or one that has a `GRAYWIRE_ATTEMPT`. The fix of [SB6](SB6-two-threads-trials-are-summed.md) caused it.
- [FA5: One failed start ends a sweep whose ranks all start afresh](FA5-one-failed-start-ends-a-sweep-whose-ranks-start-afresh.md).
- [FA6: A wrapper's runs go uncounted under `timeout`](FA6-a-wrappers-runs-go-uncounted-under-timeout.md).
- [FB1: A spine that dies beside a gray uplink parts two leaves](FB1-a-spine-that-dies-beside-a-gray-uplink-parts-two-leaves.md).
- [FB8: Behind a default route or an aggregate, a pulled cable parts two leaves](FB8-behind-a-default-route-a-pulled-cable-parts-for-good.md).
- [FC10: A preempted run's best model is never joined](FC10-a-preempted-runs-best-model-is-never-joined.md). Partly mended. If the launchers are killed with their watchers, or the run has a name and so no watchers, the pieces stay, and only a `Reader` loads them.
- [GA3: `nobody` does not know itself in another PID namespace](GA3-nobody-does-not-know-itself-in-another-pid-namespace.md). Partly mended. It remains before Linux 6.5, and where `pidfd_getfd` is forbidden.
- [GA13: A scheduler turns off the refusal of a partial optimizer](GA13-a-scheduler-turns-off-the-refusal-of-a-partial-optimizer.md). Partly mended. The silent drop is gone, and two sound loads are still refused.
- [GA20: The hooks keep an optimizer from being compiled](GA20-the-hooks-keep-an-optimizer-from-being-compiled.md).
- [GL6: Agents never find a switch that drops frames inside](GL6-agents-never-find-a-switch-that-drops-inside.md).
- [GP2: `torch.cuda.synchronize()` does not cover an asynchronous call](GP2-synchronize-does-not-cover-a-call.md). Partly mended. PyTorch's own functions cover it, and another library's `cudaDeviceSynchronize` does not.
- [H2 = A7 = K17: A starved rank returns long after its deadline](H2-a-starved-rank-returns-late.md). Partly mended, and the rest is impossible: a wait for a core that is longer than any of the last 15 s, or nearly as long as the deadline, can make a call late.
- [H17 = K18: A result is copied out after the deadline](H17-a-result-is-copied-out-after-the-deadline.md). Partly mended, and the rest is impossible: a copy that is slower than is usual, and than the last one was, can make a call late.
- [HD3: The hosts' probes slow a job whose network pays by the packet](HD3-probes-slow-a-network-that-pays-by-the-packet.md). Partly mended. Probes keep to one budget for a server. On such a network a gray link is found late, and no detector on hosts can be in time there.
- [K33: Memory grows for good, with names, failures and an idle communicator's re-plans](K33-memory-grows-for-good.md). Partly mended. Re-plans are, and the engine keeps a fifth of what it did for each failure. A name cannot be forgotten, and the log of failures is still never cut.
- [KB4: A fork or a failed call gives a bucket other pages than a device has registered](KB4-a-registered-bucket-gets-other-pages.md).
- [KB9: Forked ranks abort in their first backward pass](KB9-forked-ranks-abort-in-their-first-backward-pass.md).
- [KB11: On busy cores, a plugin's message waits for seconds with no fault](KB11-a-late-turn-earns-one-burst.md).
- [KN10: CRC32C alone passes one corrupt frame in four billion](KN10-crc32c-alone.md). Partly mended. What goes by RDMA still has only the NIC's CRC if its user turns the tag off.
- [KN11: RDMA trusts a NIC not to write after its queue pair is destroyed](KN11-a-nic-that-writes-after-its-fence.md). Partly mended. The library no longer trusts the fence, unless tags are off. NCCL's plugin must.
- [KN14, BU5: A second host is lost before the first one's copies are made again](KN14-a-second-host-is-lost-before-the-copies-are-remade.md). Partly mended. Steps are still lost if the second host goes before the launchers have copied the pieces, under torchrun, and in a job of two hosts.
- [KN21: Forged LLDP, or the agents' key, takes another host's link out](KN21-forged-lldp-and-the-agents-key.md). Partly mended. Forged LLDP is refused where one watcher sees both ports. The key is open.
- [KN27: In the outside check, steps fail with no grave fault, and blame a healthy rank](KN27-steps-fail-with-no-grave-fault.md). Partly mended. The errors give the true cause. A step whose work does not fit its deadline still fails, and the check still reports it.
- [KN31: A step that fails beside a very slow NIC names nobody](KN31-a-very-slow-nic-is-not-named.md). Partly mended. Nobody is named if only one server sends to the slow one, if the call has a root, or if only its sending is slow.
- [LD22: A paused rank 0 keeps its store down](LD22-a-paused-rank-keeps-the-store-down.md).
- [LE1: Ranks that have other NICs on each host never start](LE1-ranks-on-other-rails-never-start.md). Partly mended. Such a job runs, but its gray links may get no verdict, as in the last release.
- [LE2: Two links that were left are called in use on a routed network](LE2-two-links-that-were-left-are-called-in-use.md). Partly mended. It remains in a job of two servers.
- [LK9: One burst condemns a link by gNMI](LK9-one-burst-condemns-by-gnmi.md). Partly mended. A burst still condemns if a sample cuts it evenly and the traffic then pauses.
- [LK10: A lost leaf overloads the server that keeps its link](LK10-a-lost-leaf-overloads-the-server-that-keeps-its-link.md). Partly mended. The plan is even, but steps still cost more than if all servers had lost the rail.
- [NO2: `scancel` leaves the snapshots in memory](NO2-scancel-leaves-the-snapshots-in-memory.md).
- [OE6: `drain` misses a job on a subinterface](OE6-drain-misses-a-job-on-a-subinterface.md). Partly mended. A few kinds of container are neither seen nor suspected.
- [OF3: A backoff never ends, and hides a link that loses half](OF3-a-backoff-never-ends.md). Partly mended. The backoff ends, but a gray link is left some 4 to 6 s late after one.
- [OF5: A drained cable carries all the payload](OF5-a-drained-cable-carries-all-the-payload.md). Partly mended. Such a cable is not called free, unless the job is another user's and is stopped.
- [OF7: An orderly end is a failure](OF7-an-orderly-end-is-a-failure.md).
- [OG5: Another user can forge a nameplate](OG5-another-user-forges-a-nameplate.md). Partly mended. A made-up job still keeps a cable from being called free.
- [PL1: Many connects at once never finish](PL1-many-connects-never-finish.md). Partly mended. The 768 connects take 1 s. With 511 real peers on two cores, the 4,088 take 20 s or over 40, and healthy links are named.
- [R2: A link with short, repeated outages is never left](R2-short-outages.md). Partly mended. It is left at the third outage; 200 ms from the first is impossible when three do not fit in that time.
- [R3 = A11: A link that loses in long runs is found late, and taken back while it is still gray](R3-loss-in-runs.md). Partly mended. It stays out (R3). It is still late from its onset (A11).
- [R6: Hosts alone never leave a gray uplink or spine](R6-a-gray-spine-is-never-left.md). Partly mended. Each flow now leaves by itself, but not within 200 ms at a light loss, and not with `GRAYWIRE_PORTS`, libfabric or NCCL's plugin.
- [R7, R20: A re-plan gives a whole cell to one NIC, and cuts too coarsely for scattered faults](R7-coarse-cuts.md). Partly mended. R7 is; scattered faults still cost 1.27 with four NICs and buckets of 512 KiB, and the attempts at that failed. Where a call has only one piece for each owner, [R9](R9-short-calls.md) remains.
- [R8: An `ordered` ring is never relieved](R8-ordered-ring.md). Partly mended. Eight NICs cost 1.11 to 1.13, where they cost 1.15 to 1.16. Four cost 1.24 to 1.29, where they cost 1.34, and the attempts at that failed.
- [R9: Short calls miss the 15%](R9-short-calls.md). Partly mended. Rings are, two levels, and most shapes in direct mode. The attempts at the others failed.
- [R10: Loss of large frames alone is never found beside another tenant](R10-large-frames-beside-a-tenant.md). Partly mended. It is found, in 0.3 to 2 s.
- [R14: Two leaves with no clean spine in common go on using gray uplinks](R14-crossed-uplinks.md). Partly mended. Payload leaves them, dead or lossy, and the repro's steps then cost 1.145. Longer steps cost 1.22 to 1.24, and the attempts at that failed.
- [R15: Duplicates hide loss](R15-duplicates-hide-loss.md). Partly mended. Neither copies nor late frames now hide a loss of all frames. They still hide one of large frames alone, and links that reorder together are judged in turn.
- [R16: A rank that was out of touch sends into a link that has been left](R16-stale-sender.md). Partly mended. Cuts of under 100 ms are left, and some of two servers in direct mode.
- [RB3: A lower step is taken for lost state](RB3-a-lower-step-is-taken-for-lost-state.md).
- [RB17: A failed job is counted as finished](RB17-a-failed-job-is-counted-as-finished.md).
- [RD3 and SE5: A Python rank that has raised flushes until the deadline](RD3-a-crashed-rank-flushes-until-the-deadline.md).
- [RD4, SE1 and SE3: An uncaught exception passes for a close in good order](RD4-an-exception-passes-for-a-close.md).
- [SB6, SC9, SC21 and SG4: Two threads' trials are summed](SB6-two-threads-trials-are-summed.md).
- [SC5 and SC7: A child's number refuses healthy jobs](SC5-a-childs-number-refuses-healthy-jobs.md).
- [SD1, SE2, SE4, SG1 and SG3: A static torchrun's next trial is summed with the last](SD1-a-static-torchruns-next-trial-is-summed.md).
- [SD2: A wrapper's second job is refused if it is given `--rank`](SD2-a-rank-option-is-refused-by-page-faults.md).
- [SS1: Values of every exponent sum so slowly that a step misses its deadline, and the error blames the network](SS1-every-exponent-misses-the-deadline.md). Partly mended. The arithmetic is mended. An error still cannot name it as the cause.
- [ST7, SB16 and SC16: A restarted sweep meets the next trial](ST7-a-restarted-sweep-meets-the-next-trial.md).
- [TB9: Some scripts with DDP fail only at the fault](TB9-ddp-scripts-fail-only-at-the-fault.md).
- [TB11, TB15, TB19: Yet more sound scripts are refused](TB11-more-sound-scripts-are-refused.md).
- [TC1: A hook waits beside another group's call](TC1-a-hook-waits-beside-another-groups-call.md).
- [TH3: A mixture's local generators are lost](TH3-a-mixtures-local-generators-are-lost.md). Partly mended. Sources that are read through a `zip` or a list are not found, and are refused only if they change a step that had ended.
- [TR3: A spare keeps a finished run's snapshot, and the next run resumes it](TR3-a-spare-keeps-a-finished-runs-snapshot.md). Partly mended. A host that cannot know that it was left behind still gives its snapshot to a job of strangers.
- [TR8: A step that logs `$HOSTNAME` ends a named run at its first lost host](TR8-a-logged-host-name-ends-a-named-run.md). Partly mended. A step that reads a copy of the count of restarts still has a named run refused, and sends any other back to `start`.
- [TR10: A replay saves over a later checkpoint](TR10-a-replay-saves-over-a-later-checkpoint.md). Partly mended. A script that handles no signal can still do so by a clock or a file, if a fault came between a save and its snapshot.
- [X3: Hosts alone miss some losses of large frames](X3-large-frames-and-hosts-alone.md). Partly mended. A busy link that loses 5% or more is now mostly left in time. A light loss on a slow link is not.
- [X1001: Hosts alone leave a link that loses nearly everything late, or never](X1001-a-link-that-loses-nearly-everything.md). Partly mended. It is in time on the model. With real ranks on busy cores it is now left, but may be late.
- [X1405: One failure is given two causes](X1405-two-causes-for-one-failure.md). Partly mended. Ranks that reach most of the deciders are given one cause, and the rest is impossible. The outcome and the step are always the same.
- [X1406: Healthy ranks are fenced when two of the three deciders are lost in mid-commit](X1406-the-loss-of-two-deciders-fences.md). Partly mended. From five servers on, any two may be lost, and up to four; so may any two ranks of a lone server. The loss of half of the servers is impossible to mend. Two other cases are open.
- [X2201: Agents are late for a loss that spares their probes](X2201-a-loss-that-spares-probes.md). Partly mended. A loss of large frames is found in time on a link of 4 Gbit/s that [passes a trial](../sick-switches.md#large-frames-runs-and-growth), and elsewhere from about 3 Gbit/s of traffic on. One that spares every probe cannot be told in time from a backlog.
- [X2411: A PyTorch send is OK though its message has not arrived](X2411-a-confirmed-send-is-ok-unconfirmed.md). Partly mended. The send is. A stall that was seen once in trying to break the fix is open, and has no test.
- [X2701: Heavy reordering that begins on a slow link can pass for loss](X2701-sudden-reordering-passes-for-loss.md). Partly mended. Reordering no longer passes for loss, but the wait for that makes a heavy loss late at times, if its host seldom runs.
- [X2801: Hosts alone leave a healthy link whose queue is very long or very short](X2801-queues-that-pass-for-faults.md). Partly mended. The job's own burst no longer does it. A tenant that shuts the job out altogether cannot be told from a fault, and [X4401](X4401-queues-of-under-three-packets.md) has the shallowest queues.
- [X2903: A healthy rank is fenced just after a recovery, on a crowded machine](X2903-fenced-just-after-a-recovery.md). Partly mended, and the rest is impossible: a rank is fenced if the waits for a core that its answer needs are longer than its margin can be made.
- [X3502: A link with one reflector is left for that one's fault](X3502-a-lone-reflectors-loss.md). Partly mended, and the rest impossible: it remains where no third link of the rail answers and no route joins the rails.
- [X3503: Hosts alone leave some links when all begin to lose alike](X3503-loss-that-rises-everywhere.md). Partly mended. It is now rare in the simulator, but [not with real ranks on busy cores](OG4-links-that-lose-alike-are-left.md).
- [X3801: Ranks that restart one by one with a short timeout never start, and `init` outlasts it](X3801-ranks-that-restart-singly-never-start.md). Partly mended. Ranks may still never meet if their restarts differ by more than their timeout, which cannot be avoided, or if those are longer than it and the store goes with rank 0.
- [X4401: Hosts alone leave a healthy link whose queue holds under three packets](X4401-queues-of-under-three-packets.md).
- [X4602: Where a kernel cannot sign, the loss of a whole server is told only at the deadline](X4602-no-exit-is-seen-where-kernels-cannot-sign.md). Partly mended. It is still so if every process of that server is killed at once, as when a container or a control group ends, or if `tail` cannot be run.
- [X4603: A pause that ends just before the margin can fail the step](X4603-a-pause-just-before-the-margin.md). Partly mended. It is a cost of the fix of [R16](R16-stale-sender.md). The rest is impossible: a pause of all other servers at once, in direct mode.
- [X4906: With a store that forgets, a rare failure has two causes, or its two names in the wrong order](X4906-two-rare-seeds-with-a-store-that-forgets.md). Partly mended. About one forgetful seed in 3,000 still gives two causes. Sums, outcomes and steps were right.
- [X5602: Beyond 256 ranks and without the store, a rank that needs another path may be fenced before it tries one](X5602-a-crowd-is-slow-to-find-a-third-server.md). Partly mended. It remains beyond about a hundred servers, for one that reaches only one other. It is what [X4604](X4604-a-large-recovery-floods-its-cores.md) cost, and that bug was worse.
- [X5603: A firewall that admits only the ranks' first source ports makes every few losses a stall](X5603-a-firewall-that-admits-only-the-first-ports.md). Partly mended. Each NIC still stalls for about 0.6 s once in 100 s. It came with [R6](R6-a-gray-spine-is-never-left.md)'s fix, and the dead spine was worse. `GRAYWIRE_PORTS` avoids it.
- [X5901: A recovery that times out on some ranks leaves the next call with the last failure's cause](X5901-a-recovery-that-times-out-leaves-the-last-cause.md). Partly mended. No healthy rank is blamed, but the server that was cut off may go unnamed.
- [X6002: Of neighbouring servers that exit together, the inner ones are never known to have exited](X6002-exits-at-once-are-never-seen.md). Partly mended. It remains among twelve servers or more, for one that exits together with both of its neighbours and those half way round the ring.
- [X6703: A loss in both directions passes for a full queue, and the link stays](X6703-a-loss-both-ways-passes-for-a-full-queue.md). Partly mended. On busy cores a loss of 5% or more each way is still at times late, or missed.
- [X8601: A liveness connection still outlives its processes after a long pause, or an exit in a cut](X8601-a-late-fin-holds-its-port.md). Partly mended. A port is now held for an hour at most, where connections are signed. It is a hole in the fix of [X7801](X7801-liveness-connections-outlive-their-processes.md).
- [X9101: Hosts alone leave a healthy link with a long queue if their reflectors pause](X9101-a-peers-pause-beside-a-queue.md). Partly mended. It is still open for queues of over 120 ms.
- [X9103: After a stall, hosts alone are late to leave a dead link](X9103-a-stall-and-an-unseen-queue-add-up.md). Partly mended. A stall of over about 170 ms still makes the next seconds' verdicts late, which is listed with [A9](A9-hosts-alone-are-late.md).
- [X9605: Messages to many peers still starve a collective](X9605-messages-to-many-peers-starve-a-collective.md). Partly mended. It is what is left of [X9201](X9201-a-message-starves-a-collective.md).
- [Z1001 = HR7: A step fails at half its deadline, and the error blames a healthy rank](Z1001-a-halved-deadline-blames-a-healthy-rank.md). Partly mended. A rank whose long waits come one after another must still give up early ([H2](H2-a-starved-rank-returns-late.md)).
- [Z2701: The detectors of servers that share a bottleneck keep it full](Z2701-the-detector-keeps-a-shared-bottleneck-full.md). Partly mended. Probes keep to a budget from the start, and [4,096 ranks make every step](../main-job-within-a-budget.md#3-among-4096-ranks). Heartbeats are still nearly half of such a job's packets.
- [Z3500: A datagram of cargo that comes twice spoils its train](Z3500-repeated-cargo-spoils-a-train.md). Partly mended. Repeated cargo that is mostly zeros, or is forged to match, still costs its train.

## Impossible

- [BU20: After a loss of power, one host's ranks are not replaced without the launcher's word](BU20-a-lost-quorum-needs-the-launchers-word.md).
- [BU22: Survivors get `LeftOut` though nothing had shrunk](BU22-survivors-are-warned-though-nothing-had-shrunk.md).
- [BU51: gNMI takes over 3 s for frame errors on a quiet link](BU51-frame-errors-on-a-quiet-link.md).
- [K8: A straggler in the last part of the deadline fails the step](K8-a-straggler-in-the-margin.md). Impossible. The margin is stated, and is limit 2.
- [K15, K36: What cannot be had by design](K15-what-cannot-be-had-by-design.md). Impossible. Each is said where the promise is made.
- [K34: An idle rank takes more than 1% of a core](K34-an-idle-rank-is-not-cheap.md). Impossible. With a kernel's sockets, no rate of probes keeps both that and the 200 ms, which come first.
- [KN4: A step that is repeated after the program's own exception is summed with the next](KN4-a-step-is-repeated-after-the-programs-own-exception.md).
- [KN5 and BU2: A second set of processes commits a step again, if the store has lost the first](KN5-a-second-set-of-processes.md).
- [KN6: A step commits twice after a false `GRAYWIRE_PREDECESSORS_STOPPED`](KN6-a-false-word-that-predecessors-have-stopped.md).
- [KN7: `retry_in_place` believes its caller](KN7-retry-in-place-believes-its-caller.md).
- [KN8, BU4: A resync believes its callers](KN8-a-resync-believes-its-callers.md). Impossible. That is so for false steps. The form with no step is mended.
- [KN12: With more launchers than the command counts, nothing promises one leader](KN12-more-launchers-than-counted.md).
- [KN13: `recover`'s count of commits can be too low](KN13-the-count-of-commits-can-be-too-low.md).
- [KN16: A shrunk job's steps end with its members](KN16-a-shrunk-jobs-steps-end-with-it.md).
- [KN17: A send that has returned is lost with its process](KN17-a-send-that-returned-is-lost-with-its-process.md). Impossible for a process that is killed. A Rust process that exits with status 0 is mended.
- [X1408: A job of two servers that loses one of them and the store is fenced](X1408-two-servers-lose-one-and-the-store.md). Impossible. That is, without breaking another promise; it was so before A5's fix too.
- [X2406: Half of a job or less cannot leave out ranks that are silent](X2406-a-minority-cannot-leave-out-the-silent.md). Impossible. It is a cost of [X1501](X1501-a-store-that-forgets-lets-two-shrinks-win.md)'s fix, and narrows D24: at 5ce9171 any ranks could shrink, and so both sides of a cut did.
- [X7006: A later call's short deadline fails an earlier call that had time left](X7006-a-short-deadline-fails-an-earlier-call.md). Impossible. That is, without breaking another promise.

## By design

- [BU21 and SC17: A keyless job cannot be joined again beside a restarted script](BU21-a-keyless-job-is-not-joined-again.md). By design. It is now refused at once, with the reason.
- [CK3: A rank that is fenced until a resync stops its other communicators, even with `retry_in_place`](CK3-a-lost-place-stops-other-communicators.md). By design. The manual did not say so, and the simulator's judge did not know.
- [FD6: An optimizer that failed before any write is refused](FD6-an-optimizer-that-wrote-nothing-is-refused.md). By design. The changelog has the upgrade step.
- [KN2 (and BU1, KN1): State that cannot be seen spoils a run](KN2-state-that-cannot-be-seen.md). By design, for a step that had not ended. Any other is refused.
- [KN19, KN20, KN22: What a stranger can still do](KN19-what-a-stranger-can-still-do.md).
- [NB3: A sparse tensor's duplicate entries are added in its own type](NB3-a-sparse-tensors-duplicates-are-added-in-its-type.md). By design. Gloo does the same.
- [TC5: A log's value counts as a setting](TC5-a-logs-value-counts-as-a-setting.md). By design. A printed step must be in `ignore`.
- [TC7, TC10: Workers or a stream start from a later declared value](TC7-workers-start-from-a-later-declared-value.md). By design, for a step that had not ended. Any other is refused.
- [TD5: A logged rate costs the snapshot](TD5-a-logged-rate-costs-the-snapshot.md). By design. The step must be in `ignore`.
- [TE4: An endless stream goes back to its first order](TE4-an-endless-stream-goes-back-to-its-first-order.md). By design, for a step that had not ended. Any other is refused.
- [TG5: A stream's local generator is lost](TG5-a-streams-local-generator-is-lost.md). By design, for a step that had not ended. Any other is refused.
- [X5001: The loss and return of one host bars a job for good](X5001-the-loss-of-one-host-bars-a-job.md). By design. Its fix let one step commit twice, and [was taken out](../one-step-once.md) with its tests. Such a host's replacements need the launcher's word.
- [X9712: Two kinds of replacement now need `GRAYWIRE_LAUNCH`](X9712-two-starts-need-a-launch.md). By design. It is the cost of [X9707](X9707-a-requeue-whose-tasks-are-not-ranks.md) and [X9708](X9708-two-jobs-share-the-next-attempt.md), which were wrong sums.

## Not a bug

- [AE2: `--clear` leaves a port whose cable was pulled for good sick until a restart](AE2-clear-does-not-end-a-lost-carrier.md). Not a bug in the agent. The manual was wrong, and is mended.
- [X5801: In direct mode a dead link once cost real ranks a third](X5801-a-dead-link-cost-real-ranks-a-third.md). Not a bug of its own. The third was noise, and what such a link does cost is [R9](R9-short-calls.md)'s.

## Mended

- [A1 = A2: The caller cannot tell whether an interrupted call was counted](A1-an-interrupted-call-is-counted.md).
- [A5 = K3, K2, K4, L4, K19, K20, K21: Healthy ranks are fenced because the store is lost or slow](A5-failed-needs-the-store.md). Mended. A job of two servers that loses one of them and the store is still fenced ([X1408](X1408-two-servers-lose-one-and-the-store.md)), and ranks may be given different causes ([X1405](X1405-two-causes-for-one-failure.md)). K3's shrink has [a file of its own](K3-no-shrink-while-the-first-host-is-away.md).
- [A8: Among three hosts, a link that receives nothing is never left](A8-a-deaf-link-among-three-hosts.md). Mended, but for two links that are dead both ways, which is impossible.
- [A12: Congestion on a shallow queue takes healthy links out](A12-shallow-queues.md).
- [AE1: gNMI never names a link whose errors come in repeated bursts](AE1-gnmi-misses-bursts-that-recur.md).
- [AE3: A bad cable that is moved to another port is muted by its old LLDP entry](AE3-a-moved-cable-is-muted.md).
- [AE4: A link's revival hides a submitted verdict from its other end](AE4-a-revival-hides-a-submission.md).
- [AS1: Ranks list every neighbour to look one up, and a large job stops](AS1-ranks-list-every-neighbour.md).
- [AS2: Keepalives are half of a large job's packets](AS2-keepalives-are-half-of-a-large-jobs-packets.md).
- [AT1: A close just after a handshake passes for a crash](AT1-a-close-in-mid-handshake-passes-for-a-crash.md).
- [AU3: Agents hide a sick switch from a light job](AU3-agents-hide-a-sick-switch-from-a-light-job.md).
- [BK1: One kill puts a sweep out of step, if rank 0 serves PyTorch's store](BK1-a-kill-puts-a-sweep-out-of-step.md).
- [BK3: The upgrade step said that clocks, dated folders and drawn seeds need nothing](BK3-the-upgrade-step-excuses-too-much.md).
- [BK4: A setting passes for a clock's reading or a dated path](BK4-a-setting-passes-for-a-clock-or-a-dated-path.md).
- [BK5: A chosen path passes for a dated one of the same name](BK5-a-path-has-a-dated-namesake.md).
- [BK6: A replacement cuts its digest otherwise, and the next recovery is refused](BK6-a-replacement-cuts-its-digest-otherwise.md).
- [BR1: Another user's idle sockets make `status` kill a rank](BR1-another-user-uses-up-a-ranks-descriptors.md).
- [BR9: Idle connections hide the death of a plugin's peer](BR9-idle-connections-hide-a-death.md).
- [BR10: An emptied store puts a sweep out of step](BR10-an-emptied-store-puts-a-sweep-out-of-step.md).
- [BR11: An emptied store keeps a wrapper's replacement out for good](BR11-an-emptied-store-keeps-a-wrappers-replacement-out.md).
- [BR12: A standalone launcher's store listens on every address](BR12-a-standalone-launcher-listens-everywhere.md).
- [BR14: An emptied store sends a replacement to the program's first job](BR14-an-emptied-store-sends-a-replacement-to-the-first-job.md).
- [BU9: Another user keeps a keyless job's ranks apart](BU9-another-user-keeps-keyless-ranks-apart.md).
- [BU23: No new host joins while the endpoint's host is down](BU23-no-host-joins-while-the-endpoint-is-down.md).
- [BU10, BU40, BU41: The README overstated, and fuzz targets lay in a patch](BU40-the-readme-overstated.md).
- [BU42, BU43, BU50, BU61: Tests that passed by a change of timing, or were given easier faults](BU42-tests-that-passed-by-a-change-of-timing.md). Mended, but for one seed of [X17](X17-two-rare-misjudgements.md). The bugs that they hid have records of their own.
- [BU45 = KN41: The outside check was looser than the audit that it replaced](BU45-the-check-was-loosened.md).
- [BU46: The suite met no RDMA fault with the default detector](BU46-rdma-met-no-fault-with-the-detector.md).
- [BU47, BU48: Seeded tests left out the default settings, and three cases were lost](BU47-seeded-tests-left-out-the-defaults.md).
- [BU49: The check's stubborn caller was cut short](BU49-the-stubborn-caller-was-cut-short.md).
- [C1: A conjugate or negative CUDA view is sent with the wrong sign](C1-conjugate-cuda-views.md).
- [C2, C3: A call has no deadline while it waits for the GPU, and holds up other groups](C2-no-deadline-while-waiting-for-the-gpu.md).
- [CA1: Before PyTorch 2.16, `wait_tensor` does not wait for an eager call](CA1-wait-tensor-does-not-wait.md).
- [CA2, CA3: Two PyTorch groups of one name share a communicator](CA2-two-groups-share-a-communicator.md).
- [CA4: The tensor of a call that is held back is not guarded](CA4-a-held-back-call-is-not-guarded.md).
- [CA5: After a recovery, `all_reduce` returns and does nothing](CA5-coalescing-outlives-a-recovery.md).
- [CA6: Before PyTorch 2.16, a traced function loses its collective](CA6-a-trace-loses-its-collective.md).
- [CA8: Beside Gloo, a split ends with its parent](CA8-a-split-ends-with-its-parent.md).
- [CA9: Four calls are missing before PyTorch 2.16](CA9-calls-are-missing-before-pytorch-2-16.md).
- [CA10: A look shortens a receive's timeout](CA10-a-look-shortens-a-receives-timeout.md).
- [CA11: Under torchft, an old quorum's receive writes in the next quorum](CA11-an-old-quorums-receive.md).
- [CB1: A dying rank's handler is summed with a peer's step](CB1-a-handlers-call-runs-with-a-peers-step.md).
- [CB2: A rank that a pool's thread forked loses its last message](CB2-a-pools-child-loses-its-message.md).
- [CB3: A blocked callback holds the exit for a join timeout](CB3-a-blocked-callback-holds-the-exit.md).
- [CB4: A NIC leaves its IPv6 rail for a new IPv4 address](CB4-an-ipv6-rail-is-left-for-ipv4.md).
- [CB6: An endless chain of callbacks holds the exit](CB6-an-endless-chain-holds-the-exit.md).
- [CB7: A strided result cannot land under `torch.func.grad`](CB7-a-result-cannot-land-under-a-transform.md).
- [CB8: A fork aborts a rank that is short of address space](CB8-a-fork-aborts-under-ulimit-v.md).
- [CB9: On Python 3.13 a forked rank's exception is missed](CB9-a-forked-ranks-exception-is-missed-on-3-13.md).
- [CB10, CB11: A `multiprocessing` child's end is misjudged](CB10-a-childs-end-is-misjudged.md).
- [CB12, TC2: DDP's PowerSGD hook sums different tensors](CB12-powersgd-sums-different-tensors.md).
- [CB13: The allocator takes the room for a neighbour's heap](CB13-arenas-take-a-neighbours-window.md).
- [CB15: `status` loses a rank whose NICs all have new addresses](CB15-status-loses-a-renumbered-rank.md).
- [CE1: Ranks that must resync join again, and sum two steps](CE1-a-second-init-escapes-a-resync.md).
- [CE2: A destroyed subgroup's receive outlasts a recovery](CE2-a-destroyed-groups-receive-outlasts-a-recovery.md).
- [CE3: One damaged entry keeps a rank from the log for good](CE3-a-damaged-entry-stops-a-client-for-good.md).
- [CI2: a test took a future for unfinished](CI2-a-test-took-a-future-for-unfinished.md).
- [CK2: A collective that raised `TimedOut` leaves its rank unfenced](CK2-a-refused-call-leaves-its-caller-unfenced.md).
- [CK8: DDP refuses complex parameters](CK8-ddp-refuses-complex-parameters.md).
- [CK9: A job's first save to memory is left behind on two hosts](CK9-a-first-save-to-memory-is-left-behind.md).
- [CK10: One of the plugin's streams fails beside a link that drops large frames](CK10-a-plugin-stream-fails-beside-a-loss-of-large-frames.md). Mended. That run was never repeated, so its cause is inferred.
- [CK11, HR3: A caller that ignores what `acknowledge` says has different steps summed](CK11-an-acknowledged-commit-is-taken-for-a-failure.md).
- [CM1: A job that is paused in its commit destroys a later job's save](CM1-a-paused-commit-destroys-a-later-save.md).
- [CM2: Two saves at once with one `Writer` leave a folder that cannot be loaded](CM2-two-saves-with-one-writer-are-mixed.md).
- [CM3: A backup that is copied over the folder is passed over for a later save in memory](CM3-a-restored-backup-is-passed-over.md).
- [CM4: A failed save's files keep the disk full](CM4-a-failed-save-keeps-the-disk-full.md).
- [CM5: A paused save gives up the copies that a later job has left](CM5-a-paused-save-gives-up-later-copies.md).
- [CM6: Two drains at once lose a save that is only in memory](CM6-two-drains-lose-a-save.md).
- [CN1: A polled buffer gets its flag before its data](CN1-a-polled-flag-before-its-data.md).
- [CN2: The plugin's RDMA stays at a NIC's old address](CN2-rdma-stays-at-a-nics-old-address.md).
- [CN3: Two verdicts of light loss stop a GPU's messages](CN3-verdicts-stop-a-gpus-messages.md).
- [CN4: One communicator's abort stalls another, over verbs](CN4-an-abort-stalls-other-communicators.md).
- [CN5: libfabric refuses a replacement that has its predecessor's process id](CN5-libfabric-refuses-a-replacement.md).
- [CN6: `flush` and `close` confirm a message that was lost](CN6-flush-confirms-a-lost-message.md).
- [CN7: Such a NIC is never taken back, over UDP too](CN7-a-nic-that-was-down-at-the-start-is-never-used.md).
- [CN8: One NIC that is down takes RDMA from every rail](CN8-one-dead-nic-takes-rdma-from-every-rail.md).
- [CN9: A NIC with no address needs more ports than documented](CN9-a-nic-without-an-address-needs-more-ports.md).
- [CN10: A forked child keeps libfabric's ports](CN10-a-forked-child-keeps-libfabrics-ports.md).
- [CN11: Static striping never leaves a dead NIC](CN11-static-striping-never-leaves-a-dead-nic.md).
- [CN12: A second `init` forgets a receive that timed out](CN12-a-second-init-forgets-a-timeout.md).
- [CN13: A second `init` from `settings()` forgets the error](CN13-a-second-init-from-the-settings-forgets-the-error.md).
- [CN14: A dual-stack NIC that starts without IPv4 is never used](CN14-a-dual-stack-nic-is-never-taken-back.md).
- [CN15: A success in one subgroup erases another's error](CN15-an-overlapping-success-erases-the-error.md).
- [CN16: The plugin's new address is lost with a NIC that has just died](CN16-a-move-needs-another-nic.md).
- [DP1: A rank that closes with a reduce-scatter open is summed as zeros](DP1-a-freed-bucket-is-summed-as-zeros.md).
- [DP2: After a fork, a call on a large bucket ends long after its deadline](DP2-a-call-after-a-fork-outlasts-its-deadline.md).
- [DP3: A bucket that has been through a fork keeps its pages after it is freed](DP3-a-bucket-freed-after-a-fork-is-kept.md).
- [E2: With GPUDirect, a short message crashes the receiver on mlx5](E2-mlx5-copies-a-short-message-to-a-gpu.md). Mended, by the specification. It has not been run on hardware.
- [E3, PR3: What a script saves after its last line, or leaves open, is lost](E3-a-checkpoint-after-the-last-line-is-lost.md).
- [E4: A script's `__file__` is relative](E4-file-is-relative.md).
- [E5, Q20: Launchers never meet if the head calls itself 127.0.1.1](E5-the-head-resolves-to-its-loopback.md).
- [E6: One cut-off pod ends a healthy Kubernetes Job](E6-a-cut-off-pod-fails-the-job.md).
- [E7: gNMI refuses a trusted certificate of X.509 version 1](E7-version-1-certificate.md).
- [E8: A wrapped rank outlives its launcher](E8-a-wrapped-rank-outlives-its-launcher.md).
- [E9: `PET_NODE_RANK` is ignored](E9-pet-node-rank-is-ignored.md).
- [E10: `GRAYWIRE_LAUNCHER=slurm` stops NCCL's plugin](E10-plugin-with-a-named-launcher.md).
- [E11: InfiniBand ports that require a GRH get none](E11-infiniband-without-a-global-header.md). Mended, by the specification. It has not been run on InfiniBand.
- [F1: One short pause of a peer uses up a rank's descriptors](F1-a-pause-uses-up-the-descriptors.md).
- [F2: A replacement that gets a neighbour's old port is never heard](F2-a-reused-port-is-never-heard.md).
- [F3: Workers outlive `close`, with their ports and memory](F3-workers-outlive-close.md).
- [F4: Under `ulimit -f`, ranks with workers cannot meet their neighbours](F4-neighbours-never-meet-under-ulimit-f.md).
- [F5: A rank under `ulimit -v` breaks down beside a neighbour without one](F5-unequal-ulimit-v.md).
- [FA1: After a regrowth, `.highest` is below a step that was given](FA1-the-highest-step-is-below-one-that-was-given.md).
- [FA2: A step that comes round again passes for a constant](FA2-a-step-that-comes-round-passes-for-a-constant.md).
- [FA3: A loop that resyncs until all agree never ends after a regrowth](FA3-a-loop-that-resyncs-until-all-agree-never-ends.md).
- [FA4: A resync that times out lets a skipping loop mix steps](FA4-a-resync-that-times-out-is-spared-the-step.md).
- [FB2: A leaf of many prefixes is left late](FB2-a-leaf-of-many-prefixes-is-left-late.md).
- [FB3: A restarted zebra takes a detour for the best route](FB3-a-restarted-zebra-takes-a-detour-for-the-best-route.md).
- [FB4: A preloaded copy of a seeded generator is seeded again in each fork](FB4-a-copy-of-a-seeded-generator-is-seeded-again.md).
- [FB5: A preloaded module learns its rank unseen](FB5-an-import-learns-its-rank-unseen.md).
- [FB6: A mended link idles while a gray one takes all](FB6-a-mended-link-idles-while-a-gray-one-takes-all.md).
- [FB7: Standing warnings delay a new one](FB7-standing-warnings-delay-a-new-one.md).
- [FC1: A rollback on other hosts is undone](FC1-a-rollback-on-other-hosts-is-undone.md).
- [FC2: The next run passes over a save that was kept for it](FC2-the-next-run-passes-over-a-save-that-was-kept-for-it.md).
- [FC3: A run that its script names is never written out](FC3-a-run-named-by-its-script-is-never-written-out.md).
- [FC4: A folder that is not mounted counts as written](FC4-a-folder-out-of-sight-counts-as-written.md).
- [FC5: A Reader waits for ever beside a full disk](FC5-a-reader-waits-for-ever-beside-a-full-disk.md).
- [FC6: A run that fails of a lost host leaves plain PyTorch the old save](FC6-a-failed-runs-last-save-is-not-joined.md).
- [FC7: A replay saves over a checkpoint after a signal and `os._exit`](FC7-a-replay-saves-over-a-checkpoint-after-os-exit.md).
- [FC8: A wrapper's later trial gets a stopped trial's weights](FC8-a-wrappers-next-trial-gets-a-stopped-trials-weights.md).
- [FD1, FD2: A step that was cut short is repeated if its writes raised no version](FD1-versions-do-not-show-every-write.md).
- [FD3, FD8, FD9: The guard against old graphs refuses new ones, and misses a dropped DDP](FD3-the-guard-on-parameters-fails-both-ways.md).
- [FD4: Any optimizer with an attribute `averager` raises at every step](FD4-an-averager-attribute-breaks-any-optimizer.md).
- [FD5: An FSDP2 on another backend keeps a failed step's microbatches](FD5-fsdp2-on-gloo-keeps-microbatches.md).
- [FD7: A label outlives its job if the default group is another backend's](FD7-a-label-outlives-another-backends-job.md).
- [FD10: A copy of a half-made optimizer's state lifts the refusal](FD10-a-half-made-state-is-handed-on.md).
- [FD11: `recover` resets another thread's FSDP2 in mid-pass](FD11-recover-resets-another-threads-fsdp2.md).
- [FD12: A scheduler hides `PostLocalSGDOptimizer`'s step from the guard](FD12-a-scheduler-hides-a-step-from-the-guard.md).
- [FE1: A restart asks for a checkpoint that is gone (also FE6)](FE1-a-restart-asks-for-a-checkpoint-that-is-gone.md).
- [FE2: A checkpoint of one rank ends a Lightning run](FE2-a-checkpoint-of-one-rank-ends-a-lightning-run.md).
- [FE3: A copied folder goes back to the run that was left](FE3-a-copied-folder-goes-back-to-the-run-that-was-left.md).
- [FE4: A failed just-in-time checkpoint spoils the last whole one](FE4-a-failed-just-in-time-checkpoint-spoils-the-last.md).
- [FE5: `state_of` drops a pipeline stage's optimizer](FE5-state-of-drops-a-pipeline-stages-optimizer.md).
- [FE7: A run that stopped early trains on](FE7-a-run-that-stopped-early-trains-on.md).
- [FE8: `restore` spoils a schedule that c39960d5 saved](FE8-restore-spoils-a-schedule-that-c39960d5-saved.md).
- [FE9: `state_of` gives every rank the first rank's shard](FE9-state-of-gives-every-rank-the-first-ranks-shard.md).
- [FE10: A link to a folder that is yet to be made is refused](FE10-a-link-to-a-folder-yet-to-be-made-is-refused.md).
- [FF1: An aborted job's close waits for the deadline](FF1-an-aborted-jobs-close-waits-for-the-deadline.md).
- [FF2: A route that is chosen by port is taken for none](FF2-a-route-by-port-is-taken-for-none.md).
- [FF3: A connect that must find its rail takes seconds](FF3-a-connect-across-rails-takes-seconds.md).
- [FF5: An earlier abort makes a clean exit drop its sends](FF5-an-earlier-abort-drops-a-clean-exits-sends.md).
- [FG1: Some of DDP's old graphs carry no mark](FG1-some-old-graphs-carry-no-mark.md).
- [FG2: An optimizer whose step was cut short gives no template to load into](FG2-a-refused-optimizer-gives-no-template.md).
- [FG3: A step that fails after its closure is taken twice](FG3-a-step-that-fails-after-its-closure-is-spared.md).
- [FG4: A seed that a preloaded module draws is shared by all ranks](FG4-a-seed-that-an-import-draws-is-shared.md).
- [FL1: A send that needs a step raises `StepFailed` if a peer has begun to recover](FL1-a-send-that-needs-a-step-fails-otherwise.md).
- [G1, G2, G19: A replacement erases a drain, loses one, or takes one to another machine](G1-an-order-belongs-to-a-device.md).
- [G3: `LinkFlaps` names the healthy cable](G3-the-flap-alert-names-the-healthy-cable.md).
- [G4: `drain` and `status --all` miss a job that shares a key](G4-drain-misses-a-job-with-the-same-key.md).
- [G5: A stuck pipeline is HEALTHY](G5-a-stuck-pipeline-is-healthy.md).
- [G6: A rank that holds up a recovery is not named](G6-a-stuck-recovery-names-nobody.md).
- [G7: A machine that loses power pages nobody](G7-a-lost-machine-pages-nobody.md).
- [G8: With the last release's store, a job starts but takes no replacement](G8-the-last-releases-store-takes-no-replacement.md).
- [G9: Mixed releases name no build](G9-mixed-releases-name-no-build.md).
- [G10: `doctor` ends the store of a running job](G10-doctor-ends-a-running-jobs-store.md).
- [G11: `status` says that traffic has left a link that carries all of it](G11-status-hides-payload-on-a-link-that-is-out.md).
- [G12: A restarted agent forgets a link with no carrier](G12-slurm-resumes-a-node-with-a-dead-link.md).
- [G13: A replacement with a fresh `TMPDIR` calls a dead link fit](G13-a-replacement-calls-a-dead-link-fit.md).
- [G14: `doctor` gives no report if a NIC has lost its address](G14-doctor-gives-no-report-for-a-nic-without-its-address.md).
- [G15: A job that has gone is still found by `--store`](G15-a-job-that-has-gone-is-still-found.md).
- [G16: `drain` exits with 0 though a job was not told](G16-drain-succeeds-though-a-job-was-not-told.md).
- [G17: The last rail is drained if each rank lists only its own NIC](G17-the-last-rail-is-drained.md).
- [G18: A cancelled `doctor` spoils the next](G18-an-interrupted-doctor-spoils-the-next.md).
- [GA2: A new card inherits the drain for good](GA2-a-new-card-inherits-the-drain-for-good.md).
- [GA11: A requeue passes over the survivor's snapshot](GA11-a-requeue-passes-over-the-survivors-snapshot.md).
- [GA12: A half-made step with no learning rate is taken twice](GA12-a-step-with-no-learning-rate-is-taken-twice.md).
- [GA14: `recover` refuses graphs that no DDP has touched](GA14-recover-refuses-graphs-that-no-ddp-has-touched.md).
- [GA15: A rollback's marks have Trainer delete the chosen checkpoint](GA15-a-rollbacks-marks-have-trainer-delete-the-chosen-checkpoint.md).
- [GA16: A script on a shell's input goes uncounted under `timeout`](GA16-a-script-on-a-shells-input-goes-uncounted.md).
- [GA17: A kill within a save keeps the watchers from joining](GA17-a-kill-within-a-save-keeps-the-watchers-from-joining.md).
- [GA18: Forks share entropy that an import has drawn](GA18-forks-share-entropy-that-an-import-has-drawn.md).
- [GA19: A protected checkpoint stops a rollback](GA19-a-protected-checkpoint-stops-a-rollback.md).
- [GA21: A later global hook fails outside the guard](GA21-a-later-global-hook-fails-outside-the-guard.md).
- [GP1: A group joins the job of another store](GP1-a-group-joins-another-stores-job.md).
- [GP3: A send blocks, streams are shared, and an open call breaks a capture](GP3-cuda-calls-differ-from-nccls.md).
- [GP4: A destroyed side group keeps the port of its store](GP4-a-destroyed-group-keeps-its-port.md).
- [GP5: Groups that have not been used slow the making of the next](GP5-unused-groups-slow-the-next.md).
- [H1 = H10: A full pipe or a stalled directory holds a rank for ever](H1-a-log-line-blocks-the-engine.md).
- [H4: A rank paused in `init` hangs every job of that user on the machine](H4-a-paused-rank-holds-the-gate.md).
- [H5: The store outlives its job, and the next cannot start](H5-the-store-outlives-its-job.md).
- [H6: A healthy rank hangs in its neighbour's page fault](H6-a-neighbours-page-fault-holds-a-reader.md).
- [H7 = O10: `recover` hangs while a late commit is settled](H7-recover-waits-for-an-end.md).
- [H8 = S9: A stranger's flood makes calls late](H8-a-flood-makes-calls-late.md).
- [H9: Many open calls end late](H9-many-open-calls-end-late.md).
- [H11: A live rank ignores the news of its own exit](H11-a-rank-reads-its-own-exit.md).
- [H13 = O12 = K29, H16: Exits that nobody sees wait for the whole deadline](H13-exits-that-nobody-sees.md).
- [H14, the driver's part: A short lack of descriptors or threads is for good](H14-a-shortage-of-descriptors-is-for-good.md).
- [H14 (threads): A rank that cannot start a thread never reads the log again](H14-a-shortage-of-threads-is-for-good.md).
- [H15: A dead neighbour's heap is freed inside a turn](H15-a-dead-neighbours-heap-is-freed-in-a-turn.md).
- [H18, L3: A healthy etcd fences ranks, with many communicators or one silent follower](H18-etcd-is-slow-to-settle.md). Mended. This is also the store's half of L4.
- [HD1: Two ranks whose probers stalled handed their duties back and forth without end](HD1-two-stalled-ranks-trade-duties-without-end.md).
- [HD2: In a large job, false alarms and stalls blinded the hosts for seconds](HD2-false-alarms-and-stalls-blind-hosts.md). Mended. Such hosts still take over 200 ms ([A9](A9-hosts-alone-are-late.md)).
- [HR2: The printed recovery keeps half a copy of the state](HR2-the-printed-recovery-keeps-half-a-copy.md).
- [HR5: A replaced minority commits in its subgroup beside its successors](HR5-a-replaced-minority-commits-beside-its-successors.md).
- [HR6: One kill in a long step mixes two trials](HR6-one-kill-in-a-long-step-mixes-two-trials.md).
- [I2: When the first server stops receiving, the healthy ranks are told that a healthy server failed](I2-deaf-first-server-has-a-healthy-one-blamed.md). Mended. The deaf server's own ranks may still be given another cause, as in [X1405](X1405-two-causes-for-one-failure.md).
- [I3, BU15, VB5: Survivors that wait in a subgroup keep a replacement out](I3-subgroup-loop-stands-for-a-join-timeout.md).
- [I4: A healthy rank is fenced because idle deciders keep another call's pace](I4-short-deadline-fences-a-healthy-rank.md).
- [I5: A small receive ends late behind large ones](I5-small-receive-ends-late.md).
- [J1, Q15: A restarted sweep's next trial ends with the last one's weights](J1-a-restarted-sweep-resumes-the-finished-trial.md). Mended. Files, and what only `start` reads, are the caller's to keep alike.
- [J2, Q10: A wrapper's next program resumes the one that failed](J2-a-wrappers-next-program-resumes-the-last.md).
- [J3, Q9, J15: An old record outranks a whole snapshot](J3-an-old-record-outranks-a-whole-snapshot.md).
- [J4: A run cannot resume from a `torch.load` checkpoint](J4-a-checkpoint-cannot-be-resumed.md).
- [J5: Taking a snapshot changes an FSDP2 run](J5-a-snapshot-reshards-fsdp2.md).
- [J6: A load parts gradients from DDP's buckets](J6-gradients-leave-ddps-buckets.md).
- [J7: A loader's order is drawn again](J7-a-loaders-order-is-drawn-again.md).
- [J8: Some settings are neither sealed nor restored](J8-a-setting-is-not-sealed.md).
- [J9: A `GradScaler` forgets an overflow](J9-a-scaler-forgets-an-overflow.md).
- [J10: An optimizer of the script's own class is refused](J10-a-scripts-own-optimizer-is-refused.md).
- [J11: A replay that begins with validation crashes](J11-a-replay-begins-with-validation.md).
- [J12, Q18: A restart erases its own snapshots](J12-a-restart-erases-its-own-snapshots.md).
- [J13, Q4: A host that returns with old snapshots has no room, and all are erased](J13-an-old-host-has-no-room.md).
- [J14: A new epoch comes back spent](J14-a-new-epoch-comes-back-spent.md).
- [J16: A snapshot's transfer ignores the group's timeout](J16-a-snapshot-outwaits-the-timeout.md).
- [J17: A model under plain `torch.compile` is refused](J17-a-compiled-model-is-refused.md).
- [JN1: The launcher evicts healthy hosts, and keeps the one that every error names](JN1-the-launcher-evicts-healthy-hosts.md).
- [JN2: A byte-order mark makes another key](JN2-a-byte-order-mark-makes-another-key.md).
- [K1: By default, someone on the path changes a sum](K1-payload-altered-in-transit.md).
- [K2: One dead NIC on the master's network cuts a rank off from the store](K2-the-store-behind-a-dead-nic.md).
- [K3 (the shrink): Survivors cannot go on while the default store's host stays away](K3-no-shrink-while-the-first-host-is-away.md). Mended, for survivors that are most of the job. For half or fewer it is impossible.
- [K5: Two servers whose ways out and in are on different rails have no path](K5-one-way-rails.md).
- [K7: After a replacement, a new subgroup needs the store](K7-a-new-subgroup-needs-the-store.md).
- [K9: After `shrink`, `status` calls a stepping job blocked for good](K9-status-after-shrink.md).
- [K10 = K25: Steps are mixed after a fence, a resync, a replacement or a late interrupt](K10-the-count-after-an-error.md).
- [K20: A leaf dies with no message in `chaos`](K20-a-paused-leaf-dies-in-chaos.md). Mended. K20's fence is [A5](A5-failed-needs-the-store.md).
- [K21: A Rust program with no store command serves it on a thread, whose pause fences all](K21-the-store-on-a-ranks-thread.md). Mended. A rank that is alone on one of two servers takes that server with it, which is A5's unavoidable case.
- [K23: At 4,096 ranks and 12 Mbit/s, uplinks left service 2,521 times](K23-the-storm-at-4096-ranks.md). Mended as far as one machine shows. A storm like it was reproduced, and its cause is gone. 4,096 real ranks have not been run again.
- [K24: With every link far slower than declared, go-back-N collapses](K24-collapse-on-slow-links.md). Mended. The job goes on, though the step in which the links slow down takes twice as long as the later ones.
- [K26: An average of integers wraps before it is divided](K26-an-average-of-integers-wraps.md). Mended for averages. `ordered` is [the caller's choice](K15-what-cannot-be-had-by-design.md).
- [K27, and the handshake of H11: A liveness connection that never opened tells of an exit](K27-an-exit-is-faked-in-the-handshake.md).
- [K28: Another user can keep a job from starting, and read its flight records](K28-another-user-keeps-a-job-from-starting.md). Mended. A fixed port can still be taken first, as from any program.
- [K30: An error may name a healthy rank](K30-an-error-names-a-healthy-rank.md). Mended. A name is still only the likeliest, as limit 6 says.
- [K32: Path reports are filed by the far NIC alone](K32-reports-filed-by-the-far-nic.md).
- [K35: One death pages as several failures](K35-one-death-pages.md). Mended. Its other half, the clock that is behind, is with S16.
- [K37: `doctor` calls a sound path slow when its machine is busy](K37-doctor-blames-a-sound-nic.md).
- [KB1: A second kill, or a slow store, puts a sweep out of step](KB1-a-second-kill-puts-a-sweep-out-of-step.md).
- [KB6: A save on SIGTERM was kept only by the launchers' notes](KB6-a-save-on-sigterm-was-kept-only-by-the-launchers-notes.md).
- [KB7: Two jobs save to one folder where listings are cached](KB7-two-saves-where-listings-are-cached.md).
- [KB8: An exit drops sends that were completed](KB8-an-exit-drops-completed-sends.md).
- [KB25: A leaf that starts behind an uplink that is out is never learnt](KB25-a-leaf-that-starts-behind-a-hidden-port.md).
- [KN3: A GPU that fails after the commit raises on its rank alone](KN3-a-gpu-fails-after-the-commit.md).
- [KN9, CB5: A child that is forked during a call inherits a mixture](KN9-a-forked-child-inherits-a-mixture.md).
- [KN18: Whoever reaches PyTorch's store can join a keyless job](KN18-anyone-joins-a-keyless-job.md).
- [KN18, BU8: With no key, anyone who reaches the launchers can join them](KN18-anyone-joins-keyless-launchers.md).
- [KN26: A rank that is paused alone costs the deadline and the join timeout](KN26-a-paused-rank-costs-the-join-timeout.md).
- [KN42 = BU44: The outside check's known findings could hide new bugs](KN42-known-findings-could-hide-new-ones.md). Mended. An entry can still hide a like finding in its own trials, up to its count.
- [L2: `launch` exits with 0 though a rank died before it had finished](L2-launch-exits-0-though-a-rank-died.md).
- [L5, K6: The store runs out of descriptors, to its own ranks or to a stranger](L5-the-store-runs-out-of-descriptors.md).
- [L6: `run` exits with 0 for a job that stood still](L6-run-exits-0-for-a-job-that-stood-still.md).
- [L7: `launch` leaves processes running](L7-launch-leaves-processes.md).
- [L8: Quick flapping hangs `run` and fills the memory](L8-quick-flapping-hangs-run.md).
- [LD1: Beside Gloo, groups that are made again after an error add up different steps](LD1-a-remade-group-mixes-steps.md).
- [LD2: A restart's `build` makes other constants](LD2-a-restart-makes-other-constants.md).
- [LD3: `ignore` unseals every variable of that name](LD3-ignore-unseals-every-namesake.md).
- [LD4: A declared `DTensor` stops learning](LD4-a-declared-dtensor-stops-learning.md).
- [LD6: A subgroup of one member keeps a stale message](LD6-a-lone-member-keeps-a-stale-message.md).
- [LD7: PyTorch's `recover` swallows the warning of lost steps](LD7-recover-swallows-left-out.md).
- [LD8: A host whose rails are dead keeps its place](LD8-a-host-with-dead-rails-keeps-its-place.md).
- [LD9: A second drain ends the run](LD9-a-second-drain-ends-the-run.md).
- [LD10: After a return to `start`, new snapshots do not count](LD10-new-snapshots-do-not-count.md).
- [LD11: Beside Gloo, a plain retry adds up different steps](LD11-a-retry-beside-gloo-mixes-steps.md).
- [LD12, LD23: A restart reads only one folder for each rank](LD12-a-restart-reads-only-one-folder.md).
- [LD13: A preempted host counts as finished](LD13-a-preempted-host-counts-as-finished.md).
- [LD14: A side group passes for the default](LD14-a-side-group-passes-for-the-default.md).
- [LD15: A copied DDP is not refused after a recovery](LD15-a-copied-ddp-is-not-refused.md).
- [LD16 (and KN39): On PyTorch 2.8, `train` refuses every script](LD16-train-refuses-everything-on-pytorch-2-8.md).
- [LD18: A subgroup's `shrink_group` fails the default group](LD18-a-subgroups-shrink-fails-the-default-group.md).
- [LD19: A restart loads each tensor into another](LD19-a-restart-loads-by-position.md).
- [LD21: A restart compiles other kernels](LD21-a-restart-compiles-other-kernels.md).
- [LD24: A snapshot commits on a lapsed lease](LD24-a-snapshot-commits-on-a-lapsed-lease.md).
- [LD25: A woken spare leads by an old plan](LD25-a-woken-spare-leads-by-an-old-plan.md).
- [LE3: One host's small MTU hides the others' loss of large frames](LE3-one-narrow-host-hides-others-loss-of-large-frames.md).
- [LF1: Beside a server with a small MTU, a healthy link is left, or a gray one is not](LF1-a-narrow-server-bears-witness-against-a-healthy-link.md).
- [LF2: The plugin's NIC changes its family after the other has died](LF2-a-new-family-needs-another-nic.md).
- [LK1: gNMI does not name a link whose job has long steps](LK1-gnmi-never-names-a-link-of-a-job-with-long-steps.md).
- [LK2: A link returns though a second watcher holds it out](LK2-a-link-returns-though-a-watcher-holds-it-out.md).
- [LK3: A shrunk job never leaves a gray link](LK3-a-shrunk-job-never-leaves-a-gray-link.md).
- [LK4: Agents keep a job on a gray link beside a sound one](LK4-agents-keep-a-job-on-a-gray-link.md).
- [LK5: Switches without jumbo frames blind the hosts' detector](LK5-a-small-path-mtu-blinds-the-detector.md).
- [LK6: Graywire's switches are late for a nearly dead link](LK6-switches-are-late-for-a-nearly-dead-link.md).
- [LK7: A flap that is left at once is ruled broken](LK7-a-flap-that-is-left-at-once-is-ruled-broken.md).
- [LK8: A neighbour that LLDP learns again frees a bad link](LK8-a-relearnt-lldp-neighbour-frees-a-bad-link.md).
- [LK11: A dead leaf beside a short last group costs 1.27](LK11-a-dead-leaf-beside-a-short-group-is-dear.md).
- [LK12: On IPv6 rails, a link that cannot send is never left](LK12-on-ipv6-a-link-that-cannot-send-is-never-left.md).
- [LK13: `fault clear` does not end a stall](LK13-a-stall-outlives-its-event.md).
- [LK14: A verdict never crosses a shrunk job](LK14-a-verdict-never-crosses-a-shrunk-job.md).
- [LK15: With a NIC for each rank, a link that loses what it sends is never left](LK15-with-a-nic-for-each-rank-a-gray-link-is-never-left.md).
- [LK16: A dead link cannot be drained by its name](LK16-a-dead-link-cannot-be-drained-by-its-name.md).
- [LM1: A large job's roster outgrows the store's entry](LM1-the-roster-outgrows-the-stores-entry.md).
- [LM3: Under `ulimit -d`, a failed call on a bucket aborts the healthy ranks](LM3-a-failed-call-aborts-under-ulimit-d.md).
- [LM5: Ranks that finish leave a slow one fenced](LM5-ranks-that-finish-fence-a-slow-one.md).
- [LM6: Checks of paths keep a shared queue full, with the detector off](LM6-checks-of-paths-keep-a-shared-queue-full.md).
- [M1: A child forked after a close loses its own memory](M1-a-forked-child-loses-its-memory.md).
- [M2 = U5: A close or a breakdown leaves all or half of a result behind an error](M2-a-stop-leaves-a-result-behind-an-error.md).
- [M3: `allocate` after `close` wipes a neighbour's committed result](M3-allocating-after-a-close-wipes-a-loan.md).
- [M4: A process group that is destroyed after a failed call is never freed](M4-destroy-after-failure-leaks.md).
- [M5: A shared vector of a new size stops the engine for a third of a second](M5-cooling-the-heap-stalls-the-engine.md).
- [M6: Byte-swapped bfloat16 is summed as if it were native](M6-byte-swapped-bfloat16.md).
- [M7 = T18: A call whose count comes to zero succeeds with its output unwritten](M7-a-count-of-zero-is-not-checked.md).
- [M8: `mlockall` faults in the whole heap](M8-mlockall-fills-the-heap.md).
- [M9: `ulimit -f` or `-v` stops the engine in mid-call](M9-a-ulimit-breaks-the-engine.md).
- [M10: Floating-point traps kill the rank](M10-floating-point-traps-kill-the-rank.md).
- [M11: An `ordered` sum on a ring depends on the MTU](M11-ordered-ring-follows-the-mtu.md).
- [ML2: A bucket that is refilled after `abandon` is summed with its new values](ML2-a-bucket-refilled-after-abandon-is-summed.md).
- [ML3: A result lands after `graywire.torch.abandon()` has returned](ML3-a-result-lands-after-abandon.md).
- [ML4: A message lands in a strided tensor after `recover` has returned](ML4-a-message-lands-after-recover.md).
- [ML5: A resync returns while the engine is still copying a message](ML5-a-resync-returns-while-a-message-is-copied.md).
- [ML6: DDP raises on a parameter that has no elements](ML6-ddp-fails-on-an-empty-parameter.md).
- [ML7: Under `mlockall`, a failed call on a bucket ends late](ML7-under-mlockall-a-failed-call-ends-late.md).
- [ML8: A first asynchronous call raises `KeyError` if a named tuple is made next](ML8-a-first-call-raises-in-a-named-tuple.md).
- [MS1: Two drains lose a save if the script first loads another folder](MS1-two-drains-lose-a-second-folders-save.md).
- [MS2: `MemoryTrainer` cannot resume a model that has an unused parameter](MS2-memorytrainer-cannot-resume-an-unused-parameter.md).
- [MS3: A named run's restart does not wait for its saves (also KB5)](MS3-a-named-runs-restart-does-not-wait-for-its-saves.md).
- [MS4: A folder that was moved with a star counts as empty, and is erased](MS4-a-folder-moved-with-a-star-is-erased.md).
- [MS5: `MemoryTrainer` skips an epoch's evaluation and checkpoint](MS5-memorytrainer-skips-an-epochs-evaluation.md).
- [MS6: A script that always fails is restarted for ever](MS6-a-failing-script-is-restarted-for-ever.md).
- [MS7: A folder for each step never begins the count of restarts again](MS7-a-folder-for-each-step-runs-out-of-restarts.md).
- [MS8: A drain beside a blamed host restarts the job for ever](MS8-a-drain-beside-a-blamed-host-restarts-for-ever.md).
- [MS9: One bad host ends a run that could go on without it](MS9-a-bad-host-ends-a-run-that-could-shrink.md).
- [MS10: `MemoryStrategy` forgets a validation, and so the best model](MS10-memorystrategy-forgets-a-validation.md).
- [MS11: A save waits for a lease for ever](MS11-a-save-waits-for-a-lease-for-ever.md).
- [MS12: `MemoryTrainer` resumes from a checkpoint that has no optimizer](MS12-memorytrainer-resumes-without-an-optimizer.md).
- [MS13: A drain takes the last copies beside a host whose memory was emptied](MS13-a-drain-takes-the-last-copy-beside-an-emptied-host.md).
- [MS14: Draining the host that breaks ties ends the run](MS14-draining-the-tie-breaker-ends-the-run.md).
- [MS15: A preloaded Lightning takes every rank for rank 0](MS15-a-preloaded-lightning-takes-every-rank-for-rank-0.md).
- [MS16: `MemoryStrategy` ends well, and the final weights are nowhere](MS16-memorystrategy-ends-with-its-weights-nowhere.md).
- [N1: A NIC that is deleted and made again is never used again](N1-remade-interface.md).
- [N2: One NIC without an address stops every new connection, and every replacement](N2-nic-without-address.md).
- [N3: The plugin fails a peer that is only late to connect](N3-plugin-late-peer.md).
- [N4: With one NIC a server, no third server is ever tried](N4-one-nic-no-third-server.md).
- [N5: The plugin does not notice an exit if the leaver has over a second of sends queued](N5-plugin-exit-unnoticed.md).
- [N6: Two processes of one machine with different NICs cannot connect through the plugin](N6-plugin-same-host.md).
- [N7: The search withdraws payload from a working path before its acknowledgement can return](N7-long-path-livelock.md).
- [N8: A pair that loses its large packets is worse off than one that is cut](N8-gray-pair-worse-than-cut.md).
- [N9: Under go-back-N, a path MTU a little under the hosts' is never found](N9-go-back-n-mtu.md).
- [N10: Copies of delivered messages pile up on a path that does not deliver](N10-delivered-copies-pile-up.md).
- [N11: Under libfabric, survivors dial a replaced rank's old ports for ever](N11-libfabric-reconnects-for-ever.md).
- [N12: Messages that a relay has acknowledged are lost when it exits](N12-relay-exit-loses-messages.md).
- [N13: A third server is not tried across rails, where each rail is a subnet](N13-third-server-across-rails.md). Mended, but for static striping, whose shares stay fixed by design until a verdict.
- [N14: The plugin needs more ports than it says](N14-plugin-ports-linger.md).
- [NA1: A regrowth takes two histories for one](NA1-a-regrowth-takes-two-histories-for-one.md).
- [NA2: Replacements shrink away the only holder of the state, unwarned](NA2-replacements-shrink-away-the-only-holder.md).
- [NA3: A subgroup that is opened again never begins anew after a retry](NA3-a-reopened-subgroup-never-begins-anew.md).
- [NA6: A regrowth with no step is accepted, and sums two steps](NA6-a-regrowth-with-no-step-is-accepted.md).
- [NA7: `dist.shrink_group` resyncs a replacement that has no state](NA7-shrink-group-resyncs-a-replacement-with-no-state.md).
- [NA8: A rank that has missed a resync is let through the next with no step](NA8-a-rank-that-missed-a-resync-needs-no-step.md).
- [NA9: A `recover` that times out lets a skipping loop mix steps](NA9-a-recovery-that-times-out-is-spared-the-step.md).
- [NA12: An acknowledged call is listed again after a regrowth](NA12-an-acknowledged-call-is-listed-again.md).
- [NB1: One pause stalls an all-to-all through the plugin for good](NB1-one-pause-stalls-an-all-to-all.md).
- [NB2: A group that is made after `label(step)` has no label](NB2-a-new-group-has-no-label.md).
- [NB4: After `recover`, an old DDP's backward pass is not summed](NB4-a-backward-pass-after-recover-is-not-summed.md).
- [NB5: With `ZeroRedundancyOptimizer`, a failed step is applied twice](NB5-zero-takes-a-failed-step-twice.md).
- [NB6: `recover` raises for ever if FSDP2 roots share a context](NB6-recover-raises-for-fsdp2-roots-that-share-a-context.md).
- [NB7: A separate job's error stops the main job, if it has the words of an old one](NB7-a-separate-jobs-error-stops-the-main-job.md).
- [NB8: A reconfigure forgets `set_timeout`](NB8-a-reconfigure-forgets-set-timeout.md).
- [NB9: `recover` skips an FSDP2 that shards on another backend](NB9-recover-skips-fsdp2-on-another-backend.md).
- [NC1: The plugin sends its payload by the management network](NC1-the-plugin-takes-the-management-network.md).
- [NC2: NCCL is shown one device with no place, and plans for that](NC2-nccl-plans-for-one-device.md).
- [NC3: The plugin notices a killed peer only at the deadline](NC3-a-killed-peer-waits-for-the-deadline.md).
- [NC4: A NIC that has vanished stops the next start](NC4-a-vanished-nic-stops-the-start.md).
- [NC5: One failed RDMA device fails every registration](NC5-one-rdma-device-fails-every-registration.md).
- [NC6: The plugin asks for a flush that the GPU may not have](NC6-the-flush-is-unconditional.md).
- [NC7: `NCCL_IB_TC=AUTO` stops the plugin](NC7-auto-stops-the-plugin.md).
- [NC8: Over RDMA, the plugin's near NIC keeps its load while it is gray](NC8-a-gray-near-nic-keeps-its-load.md).
- [NC9: Over RDMA, the plugin's near NIC keeps its load while it is slow](NC9-a-slow-near-nic-keeps-its-load.md).
- [NC10: Under the plugin, a link carried bytes after `drain` had returned](NC10-a-drained-link-carried-bytes.md).
- [NC11: Under the plugin, a full queue set off a long test, even of a link that an agent had taken out](NC11-a-full-queue-sets-off-a-long-test.md).
- [NC12: The plugin took back a link that still lost 0.5%](NC12-a-gray-link-is-taken-back.md).
- [NC13: `qualify` failed sound servers for a gray link's probes, and could wait for ever](NC13-qualify-fails-a-gray-link-for-its-probes.md).
- [NC14: On a busy machine the plugin named a gray link after up to 45 s](NC14-a-busy-machine-names-a-gray-link-late.md).
- [NO1: `MemoryStrategy` passes over the checkpoint of Lightning's requeue](NO1-memorystrategy-passes-over-a-requeues-checkpoint.md).
- [NO5: A scheduler kills the watcher, and a finished run is resumed](NO5-a-scheduler-kills-the-watcher.md).
- [NO6 and NO3: A job that a rank submits inherits that rank's place](NO6-a-submitted-job-inherits-its-submitters-rank.md).
- [NO7: A drained host leaves before its copies are remade](NO7-a-drained-host-leaves-before-its-copies-are-remade.md).
- [NO8: A spare with fewer devices ends the run](NO8-a-spare-with-fewer-devices-ends-the-run.md).
- [NO9: With a folder for each step, a drain never happens](NO9-with-a-folder-for-each-step-a-drain-never-happens.md).
- [O1 = A3 = L1 = K12: A store that comes back with less decides a call again](O1-a-store-that-forgets-decides-again.md).
- [O2 = A4: A store with an old or empty disk never catches up](O2-a-store-never-catches-up.md). Mended. This is also the store's half of O1.
- [O3 = O13: A fenced rank that skips or retries adds up different steps](O3-a-fenced-rank-guesses.md).
- [O4: A recovery throws away messages that were sent OK](O4-recovery-drops-messages.md).
- [O6 = H3, K4: A full disk starts stores without end, and a slow one fences every rank](O6-a-full-disk-spawns-stores.md).
- [O7, O5 = K11, K22: A call commits though a member never made it](O7-a-call-commits-without-a-member.md).
- [O8: Two jobs on one machine become one](O8-two-jobs-become-one.md).
- [O9 = T9 = K13: A send followed by an orderly exit is lost](O9-send-lost-at-exit.md).
- [O11: A refused receive eats its message](O11-refused-receive-eats-its-message.md).
- [O14: Jobs run back to back with one key sometimes cannot start](O14-the-next-job-meets-the-last-store.md). Mended. The repro ran 420 jobs, but it does not always show the bug.
- [O15: The default store deletes a live job's log](O15-the-store-deletes-a-live-log.md).
- [OA1, GA1: A drain is confirmed before its machine has it](OA1-a-drain-is-confirmed-too-soon.md).
- [OA2: Two drains at once take the last rail](OA2-two-drains-at-once-take-the-last-rail.md).
- [OA3: `status` and `drain` lose the store with the master's link](OA3-status-loses-the-store-with-the-masters-link.md).
- [OA4: A hung job vanishes from the metrics](OA4-a-hung-job-vanishes-from-the-metrics.md).
- [OA5: Old failures page after a blind scrape](OA5-old-failures-page-after-a-blind-scrape.md).
- [OA6: A server that was shrunk away goes on paging](OA6-a-server-that-was-shrunk-away-pages-for-ever.md).
- [OA7: `drain` silently skips a job whose store is down](OA7-drain-skips-a-job-whose-store-is-down.md).
- [OA8: A restarted agent forgets a submitted verdict](OA8-a-restarted-agent-forgets-a-submission.md).
- [OA9: A second job restarts the first's alerts](OA9-a-second-job-resolves-the-firsts-alerts.md).
- [OA10: A lost store pages for every healthy rank](OA10-a-lost-store-pages-for-every-healthy-rank.md).
- [OA11: A replacement that reaches a restored store first is `Superseded`](OA11-a-replacement-on-a-restored-store-is-superseded.md).
- [OA12: To withdraw a submission erases a dead link's record](OA12-a-withdrawal-erases-a-dead-links-record.md).
- [OA13: A dead link's record that met a full disk is never written](OA13-a-record-that-met-a-full-disk.md).
- [OA14: `--clear` at the link's other end says "withdrawn", and the verdict stands](OA14-clear-at-the-other-end-withdraws-nothing.md).
- [OA15 and SC19: A key with a final newline locks `status --store` out](OA15-a-key-with-a-final-newline-locks-the-operator-out.md).
- [OA16: A Kubernetes service named `graywire` stops every rank's `init`](OA16-a-kubernetes-service-named-graywire-stops-every-rank.md).
- [OE1: `status` calls a link free when it could not ask](OE1-status-calls-a-link-free-when-it-could-not-ask.md).
- [OE2: A rank that has exited bars every drain](OE2-a-rank-that-has-exited-bars-every-drain.md).
- [OE3: A job that is starting bars a drain](OE3-a-job-that-is-starting-bars-a-drain.md).
- [OE4: A job of one server bars a drain](OE4-a-job-of-one-server-bars-a-drain.md).
- [OE5: Two jobs of one key and launch drain the wrong link](OE5-two-jobs-of-one-launch-drain-the-wrong-link.md).
- [OE7: `status` calls a link free whose owner has left](OE7-status-calls-a-link-free-whose-owner-has-left.md).
- [OE8: A signal handler that waits for a thread which forks hangs](OE8-a-handler-that-waits-for-a-fork-hangs.md). Mended. CB5's fix caused it.
- [OE9: Under `ulimit -f` a forked child inherits a mixture](OE9-a-mixture-under-ulimit-f.md). Mended. CB8's last fix caused it.
- [OF1: Links that were left are called in use](OF1-links-that-were-left-are-called-in-use.md).
- [OF2: A pulled cable makes a sound job BLOCKED](OF2-a-pulled-cable-makes-a-sound-job-blocked.md).
- [OF4: A lapsed submission takes the `--clear`](OF4-a-lapsed-submission-takes-the-clear.md).
- [OF6: A rank that holds up a new group is not named](OF6-a-rank-that-holds-up-a-new-group-is-not-named.md).
- [OF8: A receive that is posted early pages for a sound job](OF8-an-early-receive-pages-for-a-sound-job.md).
- [OF9: A host that returns in another place obeys and keeps no drain](OF9-a-host-that-returns-in-another-place-keeps-no-drain.md).
- [OF10: A replacement that loads its model pages](OF10-a-replacement-that-loads-its-model-pages.md).
- [OG1, OG3: A sound pin is lifted, and a drained NIC keeps the payload](OG1-a-sound-pin-is-lifted.md). Mended, by undoing their cause.
- [OP1: Spines cut a gray leaf off](OP1-spines-cut-a-gray-leaf-off.md).
- [OP2: A restarted agent takes out the last way to a leaf](OP2-a-restarted-agent-cuts-the-last-way.md).
- [OP3: Any host's cable puts every gray uplink back for 15 s](OP3-a-hosts-cable-puts-a-gray-uplink-back.md).
- [OP4: Two gray uplinks part two leaves again and again](OP4-crossed-uplinks-part-two-leaves.md).
- [OP6: An `ordered` run's snapshot from `7b8df9d9` is refused](OP6-an-ordered-runs-old-snapshot-is-refused.md).
- [OP7: A host's flaps put off the recall by 64 s](OP7-flaps-put-off-the-recall.md).
- [OP8: One odd route keeps every uplink in](OP8-one-odd-route-keeps-every-uplink-in.md).
- [OP10: A large routing table takes the agent past its own memory limit](OP10-a-large-table-passes-the-memory-limit.md).
- [OP11: A key file's comment is taken for the secret](OP11-a-comment-is-taken-for-the-key.md).
- [PK1: The wheel outgrew its limit](PK1-the-wheel-outgrew-its-limit.md).
- [PK2: `train` fails on Python 3.13.0](PK2-train-fails-on-python-3-13-0.md).
- [PK3: A test deletes one of Inductor's options](PK3-a-test-deletes-inductors-option.md).
- [PK4: A program failed to start while another thread was in `init`](PK4-a-program-fails-to-start-beside-init.md). Mended. The fault was the test's.
- [PK5: A test pauses a rank that holds its barrier's lock](PK5-a-test-pauses-a-rank-that-holds-its-barrier.md). Mended. It was a fault of the test alone.
- [PL2: The plugin never judges the last link in service](PL2-the-last-link-is-never-judged.md).
- [PL5: One dead NIC hides a peer's kill until the deadline](PL5-one-dead-nic-hides-a-kill.md).
- [PL6: A job that was suspended as a whole fails as it wakes](PL6-a-suspended-job-blames-its-peers.md).
- [PL8: After a rank's death the second `commit_step` waits 600 s, and raises](PL8-commit-step-waits-for-a-dead-rank.md).
- [PL10: Over RDMA, the plugin never uses a NIC that was down at the start](PL10-rdma-never-uses-a-nic-that-was-down.md).
- [PL11: One paused peer stalls every other connection](PL11-a-paused-peer-stalls-all-others.md).
- [PL12: `commit_step` votes yes when it cannot read a group's error](PL12-commit-step-votes-yes-in-doubt.md).
- [PR1: Two jobs under one torchrun are summed together](PR1-two-jobs-under-one-torchrun.md).
- [PR2, KN15: One host's memory is briefly full, and every host erases its snapshots](PR2-a-full-host-erases-every-snapshot.md).
- [PR4: Spawned ranks never meet in a shell of `srun`](PR4-no-start-in-a-shell-of-srun.md).
- [PR5: torchft never heals tied weights in place](PR5-torchft-never-heals-tied-weights.md).
- [PR6: The first `save_pretrained` ends the run](PR6-save-pretrained-ends-the-run.md).
- [PR7: A step that calls psutil crashes `train`](PR7-psutil-crashes-train.md).
- [PR8: `ShardedTensor.gather` of CPU shards asks for a GPU](PR8-a-sharded-tensor-asks-for-a-gpu.md).
- [PR9: `/dev/shm` is emptied, and a healthy run begins again](PR9-an-emptied-memory-restarts-a-healthy-run.md).
- [PR10, QA6: A Gloo group stalls every rank after one kill](PR10-a-gloo-group-stalls-the-replacement.md).
- [PR11, LD20: With `--log-dir /dev/null`, torchrun's restart forgets the snapshots](PR11-torchrun-without-logs-loses-the-snapshots.md).
- [PR13: Two jobs under one torchrun swap their snapshots](PR13-two-jobs-swap-their-snapshots.md).
- [PT1: After a DDP has been made, an interrupted all-reduce is counted and not fenced](PT1-after-ddp-an-interrupted-call-is-not-fenced.md).
- [PT2: A late rank aborts at its exit](PT2-a-late-rank-aborts-at-its-exit.md).
- [PT3: Subgroups outlive `_reconfigure`, and break `new_group` and `recover`](PT3-subgroups-outlive-a-reconfigure.md).
- [PT4: FSDP2 gets real memory for complex weights](PT4-fsdp2-gets-real-memory-for-complex-weights.md).
- [PT5: DDP's `finalize_backward()` fails under `inference_mode`](PT5-finalize-backward-fails-in-inference-mode.md).
- [PT6: `recover` waits for a separate job's listener, and times out](PT6-recover-waits-for-a-separate-jobs-listener.md).
- [PY1: A later future's callback overtakes an earlier one's](PY1-a-later-callback-overtakes.md).
- [PY2: Beside Gloo, a recovery with no step adds up different steps](PY2-recover-with-no-step-beside-gloo.md).
- [PY3: DDP's hooks in Python outlive a recovery](PY3-ddps-python-hooks-outlive-a-recovery.md).
- [PY4: `new_group` leaves a join behind, which ends the job](PY4-new-group-leaves-a-join-that-ends-the-job.md).
- [PY5, CA7: A receive that nobody waits for ends the job, or stops the next](PY5-a-receive-that-nobody-waits-for-ends-the-job.md).
- [PY6, LD17: A functional collective's result crashes the rank](PY6-torchft-crashes-on-a-functional-collectives-result.md).
- [PY7: A running callback aborts the exit](PY7-a-running-callback-aborts-the-exit.md).
- [PY8: A chain of callbacks leaks two threads a call](PY8-a-chain-of-callbacks-leaks-threads.md).
- [PY9: A sparse tensor in open calls of two groups is not refused](PY9-a-sparse-tensor-in-two-groups.md).
- [PY10: An earlier `atexit` handler finds the job closed](PY10-an-earlier-atexit-handler-finds-the-job-closed.md).
- [PY11, PR12: A rank that `multiprocessing` forked counts as crashed when it returns](PY11-a-multiprocessing-rank-that-returns-counts-as-crashed.md).
- [PY12: The start ignores a longer join timeout](PY12-the-start-ignores-a-longer-join-timeout.md).
- [PY13: A forked child's future never ends](PY13-a-forked-childs-future.md).
- [PY14: A retry raises the failure from before `recover`, on one rank](PY14-a-retry-raises-an-old-failure.md).
- [PY15: An interrupted `recover` leaves FSDP2 as it was](PY15-an-interrupted-recover-leaves-fsdp2-as-it-was.md).
- [PY16: A call that outlasts the profiler writes into freed memory](PY16-a-call-outlasts-the-profiler.md).
- [Q1, E1: The 30 s after SIGTERM last 0.05 s](Q1-no-time-to-save-after-sigterm.md).
- [Q2: A switch's restart sends the job back to `start`](Q2-an-outage-replaces-healthy-hosts.md).
- [Q3: Two drains lose the snapshot](Q3-two-drains-lose-the-snapshot.md).
- [Q5, QA2: A named run is trained twice](Q5-a-named-run-is-trained-twice.md).
- [Q6: A drain parks every rank for ever](Q6-a-drain-parks-for-ever.md).
- [Q7: A drain under `--max-restarts 0` ends the run](Q7-a-drain-counts-as-a-failure.md).
- [Q8: `--no-python` turns off all recovery](Q8-no-python-has-no-recovery.md).
- [Q11: A returning host resets the plan](Q11-a-returning-host-resets-the-plan.md).
- [Q12: A suspended job exits when it is resumed](Q12-a-resumed-job-exits-at-once.md).
- [Q13: A replayed datagram evicts hosts](Q13-a-replayed-datagram-evicts-hosts.md).
- [Q14: With one dead NIC, the next killed rank ends the run](Q14-one-dead-nic-stops-every-restart.md).
- [Q16: Another user ends a run by taking its directory's name](Q16-another-user-takes-the-directorys-name.md).
- [Q17: New snapshots commit with one good copy](Q17-damage-outlives-new-snapshots.md).
- [Q19: Snapshots outlive a killed launcher if a loader has workers](Q19-snapshots-outlive-the-run.md).
- [Q21: No spare replaces a host that is lost while Gloo ranks join](Q21-a-host-is-lost-while-gloo-ranks-join.md).
- [QA1: A restart disowns its snapshot, for unwritten memory or a drawn seed](QA1-a-restart-disowns-its-snapshot.md).
- [QA3, QA7: A host that is done leaves while rank 0 still saves](QA3-a-done-host-leaves-too-soon.md).
- [QA4: A resumed run seats the empty hosts](QA4-a-resumed-run-seats-the-empty-hosts.md).
- [QA5: Two drains lose a second call's snapshot](QA5-two-drains-lose-a-second-calls-snapshot.md).
- [QA8: A spare that missed a run's end fails the next run](QA8-an-old-spare-ends-the-next-run.md).
- [QA9: A spare disowns a second call's snapshot](QA9-a-spare-disowns-a-second-calls-snapshot.md).
- [QA10: A restart's first call takes the second call's snapshot](QA10-a-restarts-first-call-takes-the-seconds-snapshot.md).
- [QA11: A named pipeline cannot be resumed](QA11-a-named-pipeline-cannot-be-resumed.md).
- [R1: A link that worsens gradually is found seconds late, and may be taken back](R1-gradual-worsening.md).
- [R4: In direct mode a lossy leaf keeps one host for ever, and sets off a storm on healthy links](R4-a-lossy-leaf-sets-off-a-storm.md).
- [R5: Slow links are left although that is far slower](R5-slow-links-are-all-left.md).
- [R11: A dead or nearly dead leaf is left late](R11-dead-leaf-left-late.md).
- [R12: Incast takes a healthy uplink out](R12-incast-silences-an-uplink.md).
- [R13: A link at 1% is kept beside a slow one that loses nothing](R13-gray-kept-beside-slow.md). Mended. Beside one with under a fifth of its rate, P3's two halves cannot both be had, and the gray link is kept.
- [R17, R18, R19: The judge says "held", or exits with 0, when P3 or P4 broke](R17-the-judge-flatters.md).
- [RA1: After any earlier replacement, a shrink or a new subgroup may need the store (lost job)](RA1-an-old-replacement-blocks-a-shrink.md).
- [RA2: A rank that is fenced until a resync still sends, and calls in subgroups](RA2-a-fenced-rank-still-sends.md).
- [RA3: After a shrink, `flush` and `close` raise for good](RA3-flush-fails-for-good-after-a-shrink.md).
- [RA4: A send waits with only 240 to 256 MiB unread, and the job stands until the deadline (needless failure)](RA4-a-send-waits-below-256-mib.md).
- [RA5: A receive behind a refused one takes its message](RA5-a-receive-takes-a-refused-ones-message.md).
- [RA6: A replacement in a shrunk job can never rejoin the job's subgroups (lost job)](RA6-a-shrunk-jobs-replacement-has-no-parent.md).
- [RB1: Two jobs in which a process has different ranks share no errors](RB1-other-ranks-share-no-errors.md).
- [RB2, RB19, VB6: A refused send or receive leaves no gap](RB2-a-refused-send-leaves-no-gap.md).
- [RB4: An answered error lets a reopening discard a message](RB4-an-answered-error-lets-a-reopening-discard.md).
- [RB5: A subgroup's resync answers for the whole job](RB5-a-subgroups-resync-answers-for-the-job.md).
- [RB6: A subgroup that is opened after an error mixes steps](RB6-a-subgroup-opened-after-an-error.md).
- [RB7, VB1: `flush` fails for good after a regrowth](RB7-flush-fails-for-good-after-a-regrowth.md).
- [RB8: A future hears a refusal for its caller](RB8-a-future-hears-a-refusal.md).
- [RB9, VB4: Closing a side job stops the main one](RB9-closing-a-side-job-stops-the-main-one.md).
- [RB10: An old future's error is not counted after a shrink or a new default group](RB10-an-old-future-after-a-shrink.md).
- [RB11: Equal calls are said to differ](RB11-equal-calls-are-said-to-differ.md).
- [RB12, VB7: Abandoning a call that has just failed is not counted](RB12-abandoning-a-failed-call-is-not-counted.md).
- [RB13, HR4: A shrink loses the last holders' steps unsaid](RB13-a-shrink-loses-the-last-holders-steps.md).
- [RB14: A job in between uses up the error](RB14-a-job-in-between-uses-up-the-error.md).
- [RB15, VB2: `flush` and `close` confirm a refused send](RB15-flush-confirms-a-refused-send.md).
- [RB16: A side group's ranks recover differently](RB16-side-groups-recover-differently.md).
- [RB18: `shrink_group` discards a confirmed message](RB18-a-shrink-discards-a-message.md).
- [RB20, VB8: A failed `init` is not counted](RB20-a-failed-init-is-not-counted.md).
- [RD2: A spare receive fails later receives from anyone](RD2-a-spare-receive-fails-a-receive-from-anyone.md).
- [RF1: Spare kits use up a user's descriptors in flight](RF1-spare-kits-use-up-descriptors-in-flight.md). Mended. The fix of [LD22](LD22-a-paused-rank-keeps-the-store-down.md) caused it.
- [RF2: One failed trial of a sweep fails every later one](RF2-a-failed-trial-fails-every-later-one.md).
- [RF3: An exception takes back a send that had returned](RF3-an-exception-takes-back-a-send.md). Mended. The fix of [RD3](RD3-a-crashed-rank-flushes-until-the-deadline.md) caused it.
- [RF4: A living replacement is said to have exited](RF4-a-living-replacement-is-said-to-have-exited.md).
- [S1 = T5, S2 = K14, T6 = S11: Under PyTorch the key protects nothing, and groups share it](S1-the-key-under-pytorch.md).
- [S3: VLAN-tagged traffic with DSCP 5 or 7 condemns a healthy link](S3-tagged-traffic-condemns.md).
- [S4: The agent erases DSCP 5 and 7 from other people's traffic](S4-dscp-erased.md). Mended, but for the first frames of a clash, which is impossible.
- [S5: The metrics ports let anyone exhaust the root daemon](S5-the-metrics-ports.md).
- [S6: Another user can make jobs deaf to the agent](S6-jobs-deaf-to-the-agent.md).
- [S7: A trickle of broadcasts blinds every agent on the LAN](S7-broadcasts-blind-the-agents.md).
- [S8: A link that is still dead is declared fit](S8-a-dead-link-declared-fit.md).
- [S10: A recorded `drain` is obeyed by the next run](S10-a-recorded-drain.md).
- [S12: One agent's pause ends colours on other ports, for good](S12-a-pause-ends-colours.md).
- [S13: Under libfabric, one message from a stranger kills a rank](S13-libfabric-open-to-strangers.md). Mended. A provider that cannot be closed, as `verbs` cannot, is refused unless it is declared trusted.
- [S14: Another user can hang a replacement](S14-another-user-hangs-a-replacement.md).
- [S15: Another user can mislead `graywire status`](S15-another-user-misleads-status.md).
- [S16, K35: A verdict outlives its agent, and a clock that is behind voids a verdict or a drain](S16-a-verdict-outlives-its-agent.md).
- [SA1: A sweep's next trial replaces its own rank in the first](SA1-the-next-trial-goes-back-into-the-first.md).
- [SA2: The directory is missed if the wrapper is no shell](SA2-a-wrappers-directory-is-missed.md).
- [SA3: Rank 0 is not replaced, despite `GRAYWIRE_STORE`](SA3-rank-0-is-not-replaced.md).
- [SA4: `--seed 1` passes for rank 1 after a preparation](SA4-a-seed-passes-for-a-rank.md).
- [SA7: `GRAYWIRE_LAUNCH` does nothing under `graywire.run`](SA7-the-remedy-does-nothing-under-graywire-run.md).
- [SA9: Workers of two torchruns never meet at a store of their own](SA9-two-torchruns-workers-never-meet.md).
- [SB1 and SB15: Seeds pass for ranks, side by side or in containers](SB1-seeds-pass-for-ranks.md).
- [SB2: A wrapper's directory is still missed](SB2-a-wrappers-directory-is-still-missed.md).
- [SB3: The master's name in a command splits the job](SB3-the-masters-name-splits-a-job.md).
- [SB4: A new `MASTER_PORT` forgets the count of jobs](SB4-a-new-port-forgets-the-count.md).
- [SB5: `python -um` hides the module](SB5-python-um-hides-the-module.md).
- [SB7: An orphan joins a group of two torchruns](SB7-an-orphan-joins-a-larger-group.md).
- [SB8 and SC20: A replacement misses the next trial, or its own job](SB8-a-replacement-misses-its-job.md).
- [SB9: A rank that answers has not kept the drain](SB9-a-rank-that-answers-has-not-kept-the-drain.md).
- [SB10: A replacement erases another job's drain](SB10-a-replacement-erases-another-jobs-drain.md).
- [SB11 and SC18: A step for each node never starts](SB11-a-step-for-each-node-never-starts.md).
- [SB12: The backend with a store excuses nothing](SB12-the-backend-with-a-store-excuses-nothing.md).
- [SB13: A wrapper that numbers its ranks is not compared](SB13-a-numbering-wrapper-is-not-compared.md).
- [SB14: A rank that gave up vouches for its launcher](SB14-a-rank-that-gave-up-vouches.md).
- [SC1, SC2, SC3, SC6, SC10 and SC11: A wrapper's variables are judged by page faults](SC1-variables-are-judged-by-page-faults.md).
- [SC8: A side job closes the main one to replacements](SC8-a-side-job-closes-the-main-one.md).
- [SC12: A cheap failure leaves no trace](SC12-a-cheap-failure-leaves-no-trace.md).
- [SC13: One rank's bad setting fails the others' start](SC13-a-bad-setting-fails-the-others.md).
- [SC14: A task with several ranks is refused](SC14-a-task-with-several-ranks-is-refused.md).
- [SC15: Accelerate's recipe for Slurm is refused](SC15-accelerates-recipe-is-refused.md).
- [SC22: A late rank slips a trial, after a join that some ranks missed](SC22-late-ranks-slip-a-trial.md).
- [SD0: A rank that has dropped its privileges does not start](SD0-a-rank-that-has-dropped-its-privileges-does-not-start.md).
- [SD4 and SE6: Lightning's launcher is refused if the script has run `git`](SD4-a-script-that-runs-git-is-refused.md).
- [SD6: An old snapshot with a loader is refused](SD6-an-old-snapshot-with-a-loader-is-refused.md).
- [SM1: A call that a stuck worker has failed is put down to the network](SM1-a-stuck-worker-is-put-down-to-the-network.md). Mended. The call had failed on every rank, by its deadline, with its buffers intact. Only the cause was wrong.
- [ST1: A killed torchrun's worker joins the next run](ST1-the-last-runs-worker-joins-the-next.md).
- [ST2: On one node a restart joins the last attempt](ST2-a-restart-joins-the-last-attempt.md).
- [ST3: A second static torchrun evicts a healthy rank](ST3-a-second-torchrun-evicts-a-rank.md).
- [ST4: Two programs of a wrapper meet at PyTorch's store](ST4-two-programs-meet-at-pytorchs-store.md).
- [ST5: The command line does not tell programs apart](ST5-the-command-line-does-not-tell-programs-apart.md).
- [ST6: The backend ignores `GRAYWIRE_ATTEMPT`](ST6-the-attempt-is-ignored.md).
- [ST8: Another user holds up a replacement](ST8-another-user-holds-up-a-replacement.md).
- [ST9: A stateful firewall hides exits](ST9-an-exit-behind-a-stateful-firewall.md).
- [ST10: Any user gets the key of a job that runs as `nobody` in a user namespace](ST10-any-user-passes-for-nobody.md).
- [ST11: Two containers' `mpirun`s are one job](ST11-two-containers-mpiruns-are-one-job.md).
- [ST12: Jobs that tasks fork evict each other](ST12-jobs-that-tasks-spawn-evict-each-other.md).
- [ST13 and SA5: A profiler or a `tee` on one rank splits the job](ST13-a-profiler-splits-the-job.md).
- [ST14: A keyless `init` that is tried again never meets](ST14-a-retried-init-never-meets.md).
- [ST15: Survivors miss a store at its other port](ST15-survivors-never-find-the-store-at-its-other-port.md).
- [ST16: A rootless container ignores root's agent](ST16-a-rootless-container-ignores-the-agent.md).
- [ST17: An orphan passes for the new round's worker](ST17-an-orphan-passes-for-a-worker.md).
- [ST18: A stranger joins a job of one machine](ST18-a-stranger-joins-a-job-of-one-machine.md).
- [ST19: Two masters share one log](ST19-two-masters-share-one-log.md).
- [ST20: Consecutive ports split a job](ST20-consecutive-ports-split-a-job.md).
- [ST21: The documented replacement misses an `mpirun` of one machine](ST21-a-replacement-misses-mpiruns-job.md).
- [ST22: A NIC's new address hides exits](ST22-an-exit-after-a-new-address.md).
- [ST23: `--run-path` hides a living agent](ST23-run-path-hides-the-agent.md).
- [ST24: Removing a variable makes jobs of one rank](ST24-an-unset-variable-makes-jobs-of-one.md).
- [ST25 and ST33: torchrun's name and a given launch replace each other](ST25-torchrun-discards-a-given-launch.md).
- [ST26: `graywire store` takes a weak key](ST26-the-store-takes-a-weak-key.md).
- [ST27: A master that comes back at another address is never found](ST27-a-master-at-another-address.md).
- [ST28: Another user hides a paused rank](ST28-another-user-hides-a-paused-rank.md).
- [ST29, ST30 and ST31: Connections to etcd stay open](ST29-connections-to-etcd-stay-open.md).
- [ST32: On one machine, a wrong launch is not explained](ST32-a-wrong-launch-is-not-explained-on-one-machine.md).
- [SZ1: Hosts that stay off make the leader mute](SZ1-hosts-that-stay-off-mute-the-leader.md).
- [SZ2: `train` holds a descriptor for each piece](SZ2-each-piece-holds-a-descriptor.md).
- [SZ3: At 66 hosts a healthy job is restarted again and again](SZ3-dozens-of-launchers-drown-their-leader.md).
- [SZ4: The heaps take a quarter of `ulimit -v`, however little is free](SZ4-the-heaps-take-a-quarter-of-ulimit-v.md).
- [SZ5: Two ranks serve each piece to every replica](SZ5-two-ranks-serve-every-replica.md).
- [T1, W5, W10: `train` loses buffers, or cannot roll them back](T1-buffers-are-not-handed-over-or-rolled-back.md).
- [T2: Replicas part for good after a replacement](T2-replicas-part-after-a-catch-up.md).
- [T3: A replacement that resumes from a newer checkpoint ends the job](T3-replacement-with-a-later-start.md).
- [T4: `train` holds state that no replacement can load](T4-state-that-cannot-be-loaded.md).
- [T7: A failed `init` keeps its engine](T7-failed-init-keeps-its-engine.md).
- [T8: An invalid asynchronous call shifts the rest](T8-an-invalid-call-shifts-the-rest.md).
- [T10: A callback that waits for a later future hangs for ever](T10-callback-waits-for-a-later-future.md).
- [T11: A collective in a signal handler deadlocks](T11-collective-in-a-signal-handler.md).
- [T12 = T19: `new_group` hides a failure, and `recover()` carries the step's label](T12-new-group-hides-a-failure.md).
- [T13: A coalesced call fails with part of its result written](T13-coalesced-call-is-half-written.md).
- [T14: One rank's orderly exit breaks messages between the others](T14-orderly-exit-breaks-messages.md).
- [T15: `train` does not outlive two kinds of pause](T15-train-and-pauses.md).
- [T16: After `shrink_group`, `destroy_process_group` cuts collectives short](T16-destroy-after-shrink.md).
- [T17: Ranks that disagree on unequal blocks, or on a true type, all succeed](T17-unequal-blocks-are-not-compared.md).
- [T20: `train` applies a step twice](T20-a-step-is-applied-twice.md).
- [T21: A replacement's first call of `train` pairs with the survivors' second](T21-replacement-joins-another-call-of-train.md).
- [TA1: The twin fills `build`'s cache](TA1-the-twin-fills-builds-cache.md).
- [TA2: An order is drawn again from later state](TA2-an-order-is-redrawn-from-later-state.md).
- [TA3 (and TA7, KN28): More sound scripts are refused](TA3-more-sound-scripts-are-refused.md).
- [TA4: A snapshot makes tensors unresizable](TA4-a-snapshot-makes-tensors-unresizable.md).
- [TA5 (and TA6, TA8): A redraw misses some of what an order was drawn from](TA5-a-redraw-misses-some-generators.md).
- [TB1, TB2: A load loses which object an attribute holds, a deque's bound or a set's order](TB1-a-load-loses-which-object-an-attribute-holds.md).
- [TB3, TB20: A trial whose options are a `Namespace` gets the last trial's weights](TB3-a-trial-gets-the-last-trials-weights.md).
- [TB4: A sweep runs out of restarts though it makes snapshots](TB4-a-sweep-runs-out-of-restarts.md).
- [TB5: An error and `os._exit` lose the snapshot](TB5-an-error-and-os-exit-lose-the-snapshot.md).
- [TB6, TB7: A loader's workers start from other values and generators](TB6-workers-start-before-the-state-is-loaded.md).
- [TB8, TB10: Some values are refused only at the fault](TB8-an-empty-shard-cannot-be-loaded.md).
- [TB12: A failed named run is erased under torchrun](TB12-a-failed-named-run-is-erased-under-torchrun.md).
- [TB13, TB14: A `state_dict` changes a run with no fault](TB13-a-state-dict-changes-a-run-with-no-fault.md).
- [TB16: Under torchrun, the other hosts erase a named run that has failed on one](TB16-other-hosts-erase-a-failed-named-run.md).
- [TB17, TB18: A new interpreter disowns or refuses its snapshot](TB17-every-restart-of-a-llama-goes-back-to-start.md).
- [TB21: A second call's snapshot from the last release is refused](TB21-an-old-second-calls-snapshot-is-refused.md).
- [TC3: The twin's step changes a run with no fault](TC3-the-twins-step-changes-a-run-with-no-fault.md).
- [TC4: A drawn seed counts as chosen](TC4-a-drawn-seed-counts-as-chosen.md).
- [TC6: A random search gets the last trial's weights](TC6-a-random-search-gets-the-last-trials-weights.md).
- [TC8: A worker's generator is lost](TC8-a-workers-generator-is-lost.md).
- [TC9: A replacement with another setting is taken](TC9-a-replacement-with-another-setting-is-taken.md).
- [TC11: A stream with no `state_dict` that changes declared state is refused](TC11-a-bare-stream-with-declared-state-is-refused.md).
- [TC12: A finished trial's hosts displace the living run](TC12-a-finished-trials-hosts-displace-the-living-run.md).
- [TD1: A dated folder ends the run](TD1-a-dated-folder-ends-the-run.md).
- [TD2: A checkpoint that is read before `train` is refused](TD2-a-checkpoint-read-before-train-is-refused.md).
- [TD3: A stream's last batches end the run](TD3-a-streams-last-batch-ends-the-run.md).
- [TD4: An old snapshot outranks a later checkpoint](TD4-an-old-snapshot-outranks-a-later-checkpoint.md).
- [TD6: Two releases erase each other's snapshots](TD6-two-releases-erase-each-others-snapshots.md).
- [TD7, TD8: A worker draws again as it opens its data](TD7-a-worker-draws-again-as-it-opens.md). Mended, by a refusal where the stream cannot be brought back.
- [TD9: A worker that is killed during a snapshot ends the run](TD9-a-killed-worker-ends-the-run.md).
- [TD10: A `build` that imports torchdata is refused](TD10-build-imports-torchdata.md).
- [TE2: Another word is taken for a log's name](TE2-another-word-is-taken-for-a-logs-name.md).
- [TE3, TE5, TE6: Stricter readings refuse sound scripts](TE3-sound-scripts-lose-their-snapshots-again.md).
- [TE7: A stream shuffles its shards twice](TE7-a-stream-shuffles-its-shards-twice.md).
- [TF1: A slow agent keeps a finished run's snapshots](TF1-a-slow-agent-keeps-a-finished-runs-snapshots.md).
- [TG1: A recovery waits 5 s for each of a loader's workers](TG1-a-recovery-waits-for-each-worker.md).
- [TG2: A killed rank's workers never end](TG2-a-killed-ranks-workers-never-end.md).
- [TG3, TH2: A numbered folder ends the run](TG3-a-numbered-folder-ends-the-run.md).
- [TG6: With a twin, a pause before a snapshot costs the join timeout](TG6-a-twin-makes-a-pause-cost-the-join-timeout.md).
- [TR1: Two ranks that fail together put a sweep out of step](TR1-two-failed-ranks-put-a-sweep-out-of-step.md).
- [TR2: With `ordered` sums, DDP is refused at its first fault](TR2-ordered-sums-end-ddp-at-its-first-fault.md).
- [TR4: A failing script with a dated log is restarted for ever](TR4-a-failing-script-with-a-dated-log-restarts-for-ever.md).
- [TR5: One late host ends an elastic run's requeue](TR5-one-late-host-ends-an-elastic-runs-requeue.md).
- [TR6: A host that is cut off in its 30 s saves over the next job's checkpoint (KB2's first half)](TR6-a-cut-off-host-saves-over-the-next-job.md).
- [TR7: A timer that `ignore` names inside the state ends the run](TR7-an-ignored-timer-in-the-state-ends-the-run.md).
- [TR9: One kill ends a sweep whose trials are named](TR9-one-kill-ends-a-sweep-of-named-trials.md).
- [TR11: A returning host gives a sweep's trial the last trial's weights](TR11-a-returning-host-gives-a-trial-the-last-ones-weights.md).
- [TR13: After `os._exit(0)` under torchrun, a finished run's snapshot is resumed](TR13-os-exit-keeps-a-finished-runs-snapshot.md).
- [TR14: One read error during a load ends the run for good](TR14-one-read-error-in-a-load-ends-the-run.md).
- [TR15: A full memory turns off the comparison of replayed steps](TR15-a-full-memory-drops-the-steps-digests.md).
- [TS1: The test of a full switch times out if the switch shares its core](TS1-a-full-switch-needs-a-core.md). Mended, for root.
- [TS2: Under a profiler, an interrupted asynchronous call lands after its exception](TS2-a-late-write-under-a-profiler.md). Mended. It came with `b2dca654`, and was never released.
- [TS3: Ranks crash if an earlier test has started OpenMP in pytest's process](TS3-ranks-forked-after-openmp.md). Mended. It was a fault of the tests alone.
- [TW1: The seal's walk never ends](TW1-the-seals-walk-never-ends.md).
- [U1: `resync` does nothing on a communicator that has not failed](U1-resync-is-no-rendezvous.md).
- [U2: A join that has timed out still votes](U2-a-timed-out-join-votes.md).
- [U3 = U4: Both sides of a cut shrink each other away, and a second shrink reopens the first](U3-both-sides-shrink.md).
- [U6: A handle that is used twice loses a piece, and both ends are told that all arrived](U6-handle-used-twice.md).
- [U7: The plugin in a forked child writes into the child's memory](U7-plugin-in-a-forked-child.md).
- [U8: Dropping a subgroup forgets a receive that has no deadline](U8-dropped-subgroup-forgets-a-receive.md).
- [U9 = H12 = A6 = K16: A rank that misses a join's commit is not told of the failure after it](U9-a-joiner-misses-the-commit.md).
- [UR1: `MemoryTrainer` drops what an optimizer has made since its first step](UR1-memorytrainer-drops-later-optimizer-state.md).
- [UR2: One killed rank erases every save in memory](UR2-one-killed-rank-erases-every-save-in-memory.md).
- [UR3: PyTorch's backend ignores `GRAYWIRE_STORE_PORT`](UR3-the-backend-ignores-the-stores-port.md).
- [UR4: Two pods of one machine have both copies of a save](UR4-two-pods-of-one-machine-have-both-copies.md).
- [UR5: With `datasets` preloaded, a rank gets another rank's rows](UR5-a-preloaded-generator-gives-a-rank-anothers-rows.md).
- [UR6: Under `graywire.run`, NumPy takes every core in every rank](UR6-numpy-takes-every-core-in-every-rank.md).
- [UR7: After one failed trial, PyTorch's backend refuses every later one](UR7-a-named-trial-is-refused-after-one-that-failed.md).
- [UR9: A run that was rolled back comes back, with its NaN](UR9-a-run-that-was-rolled-back-comes-back.md).
- [UR10: A named run keeps its NaN through a rollback](UR10-a-named-run-keeps-its-nan-through-a-rollback.md).
- [V1, I1, I6: The documented loop spins for ever after two replacements](V1-the-documented-loop-spins-for-ever.md).
- [V2: A flush that fails shifts every later message](V2-a-failed-flush-shifts-messages.md).
- [V3: One rank shrinks the job by an old vote, and the majority is left out (lost job)](V3-one-rank-shrinks-by-an-old-vote.md).
- [V4, VB9: A shrink that has its quorum never succeeds](V4-a-lost-host-blocks-a-shrink.md).
- [V5: The first message or subgroup after a shrink fails](V5-the-first-message-after-a-shrink-fails.md).
- [V6: Committed steps are lost unsaid if their last holder dies in a regrowth](V6-committed-steps-are-lost-unsaid.md).
- [V7: Going back to the whole job is not fenced after steps of messages](V7-going-back-is-not-fenced.md).
- [V8: A communicator that has ended for good comes back (other)](V8-an-ended-communicator-comes-back.md).
- [V9, LD5, VA4: An old handle's error shifts every later message](V9-an-old-handles-error-shifts-messages.md).
- [V10: In the loop for subgroups, a kill costs the whole deadline](V10-an-exit-costs-the-whole-deadline.md).
- [V11: After a resync, a dropped subgroup's name never works again](V11-a-dropped-subgroup-never-works-again.md).
- [VA1: Beside Gloo, recoveries circle a mesh for ever](VA1-recoveries-circle-a-mesh.md).
- [VA2: In a chain of two callbacks, the second ones overtake each other](VA2-nested-callbacks-overtake.md).
- [VA3: A job that is joined after another's error, or on another thread, mixes steps](VA3-a-later-job-mixes-steps.md).
- [VA5: A resync with no error fails a subgroup's earlier calls](VA5-a-healthy-resync-fails-a-subgroups-calls.md).
- [VA6: Opening a subgroup again discards a message unsaid](VA6-opening-a-subgroup-again-discards-a-message.md).
- [VA7: `get_future` waits for a callback that waits for a peer](VA7-a-future-waits-for-peers.md).
- [VA8: A DDP is refused because another shares a frozen layer](VA8-a-shared-frozen-layer.md).
- [VA9: A leader that keeps its step holds back a laggard's mismatch](VA9-a-leader-passes-for-an-echo.md).
- [VA10: A listener that polls undoes each recovery](VA10-a-polling-listener-undoes-a-recovery.md). Mended. It came with [V9](V9-an-old-handles-error-shifts-messages.md)'s fix.
- [VB3: After a reset, a lost handshake or a firewall's refusal passes for an exit](VB3-a-live-rank-passes-for-exited.md). Mended. It was a hole in the second fix of [X7004](X7004-a-destroyed-socket-passes-for-an-exit.md).
- [VB11: An idle side group refuses a recovery with no step](VB11-an-idle-side-group-needs-a-step.md).
- [VF1: A stream's lost generator is no longer refused](VF1-a-lost-generator-is-no-longer-refused.md). Mended, by undoing its cause.
- [VF3: A replacement's arrival restarts the wait for a page](VF3-an-arrival-restarts-the-wait-for-a-page.md).
- [W1, W2, W3: A transfer that times out shifts those behind it, or steals the next](W1-W2-W3-timeouts-shift-messages.md).
- [W4: Ctrl-C is swallowed](W4-ctrl-c-is-swallowed.md).
- [W6, K31: A full window deadlocks tags that are received out of order, and ranks that all send first](W6-K31-full-window-deadlocks.md).
- [W7: The timeouts of `monitored_barrier` and `new_group` are not kept](W7-timeouts-that-are-not-kept.md).
- [W8: Before PyTorch 2.16, DDP's `join` can hang for ever](W8-ddp-join-hangs.md).
- [W9: `torch.compile` traces into the backend, and raises](W9-dynamo-traces-the-backend.md).
- [X1: A test's stranger waits for ever at a port that signs](X1-a-tests-stranger-waits-for-a-signed-port.md). Mended. It was the test's fault.
- [X2: Two jobs that share a key and a port, with no launcher, become one](X2-two-jobs-with-one-key-and-port.md).
- [X4: A test reads PyTorch's flight recorder too soon](X4-a-test-reads-the-recorder-too-soon.md). Mended. It was the test's fault.
- [X5: A test counts a run's switches when they have no name, or have gone](X5-a-test-counts-switches-that-are-not-there.md). Mended. It was the test's fault.
- [X6: The campaign mistakes which calls belong together](X6-the-campaign-pairs-the-wrong-calls.md). Mended. It was the simulator's fault, and neither seed had a wrong sum.
- [X7: A healthy link is left beside other faults](X7-a-healthy-link-is-left-beside-a-pause.md). Mended. Seed 7011708 had another, which is [X5302](X5302-a-lossy-leaf-silences-anothers-link.md)'s.
- [X8: Callers that lose a server before their first join never go on](X8-a-subgroup-never-has-its-first-join.md). Mended. It was the fault of the campaign's callers.
- [X9: In one simulated job, callers that lose a server and the store never settle](X9-callers-never-settle.md). Mended. It was the fault of the campaign's callers.
- [X10: Two rare failures are given a wrong or a second cause, with a store that forgets nothing](X10-two-rare-causes.md).
- [X11: Two ranks abandon a step as a cut begins, and each side names its own](X11-two-abandons-beside-a-cut.md).
- [X12: In two simulated jobs, callers that lose the first of two servers never settle](X12-callers-never-settle-again.md). Mended. It was the fault of the campaign's callers.
- [X13: In two simulated jobs, an error names a rank that is not to blame](X13-a-wrong-name-beside-several-cuts.md).
- [X14: The judge calls a verdict false if its leaf's fault had hidden it](X14-a-link-is-left-after-its-faults.md). Mended. The fault was the judge's.
- [X15: A test's interruption can fall in a finalizer](X15-an-interruption-falls-in-a-finalizer.md). Mended. It was the test's fault.
- [X16: Under libfabric, a NIC that gets its old address back may stay dead for minutes](X16-a-stale-connection-shuts-out-a-new-endpoint.md).
- [X401: The plugin takes a message that is longer than it advertises, and misreports its size](X401-plugin-takes-too-long-a-message.md).
- [X701: `scripts/fuzz` stopped at a stale assertion, and several parsers had no target](X701-the-fuzzer-stopped-early.md).
- [X801: A switch's tick count saturates after 397 days](X801-clocks-of-an-old-switch.md).
- [X901: A step that `train` retries adds to a second optimizer's gradients](X901-a-retry-adds-to-kept-gradients.md).
- [X902: A callback that waits for nothing is overtaken by the next](X902-a-slow-callback-is-overtaken.md).
- [X903: After a signal handler's call, an older result is written over a newer one](X903-an-older-result-is-written-over-a-newer.md).
- [X904, X907: A replacement from a checkpoint joins the wrong call of `train`](X904-a-checkpoint-vouches-for-itself.md).
- [X905, X906: Since `resync` became a rendezvous, `train` fails with no fault](X905-train-fails-with-no-fault.md).
- [X1102: A dead link is kept while its server's healthy one is held out](X1102-a-dead-link-beside-one-that-is-held-out.md).
- [X1104: `init` can take twice its timeout](X1104-init-outlasts-its-timeout.md). Mended. Other waits of the start were bounded later ([X3801](X3801-ranks-that-restart-singly-never-start.md)).
- [X1105: Across a one-way cut between two halves, no shrink may win](X1105-no-shrink-wins-across-a-one-way-cut.md).
- [X1201: Ordinary launches of a job with no key or name are refused](X1201-ordinary-launches-are-refused.md).
- [X1301: Padded checks leave small messages without a path](X1301-padded-checks-strand-small-messages.md).
- [X1302: A full heap stops all of a server's messages, and keeps replacements out](X1302-a-full-heap-wedges-a-server.md).
- [X1303: Deadlines are brought forward too far, or not far enough](X1303-deadlines-are-brought-forward-wrongly.md).
- [X1304: The liveness ring goes on skipping a server that is back](X1304-the-ring-skips-a-replacement.md).
- [X1305: `killall graywire` leaves a launched command's descendants](X1305-killall-leaves-descendants.md).
- [X1401: Two processes with one incarnation split an outcome](X1401-an-incarnation-is-taken-twice.md).
- [X1402: Ranks are told different counts of committed calls](X1402-the-count-of-commits-differs.md).
- [X1403: A close that missed the store keeps a job from ever recovering](X1403-a-close-never-reaches-the-log.md).
- [X1404: A replacement on a store that is behind receives its predecessor's messages](X1404-a-replacement-gets-an-old-message.md).
- [X1407: The loss of the first of two ranks, or of two servers, in mid-commit fences the second](X1407-the-loss-of-the-first-of-two-fences.md). Mended. That is with the embedded store, which is the default; with etcd, or if the store's process is lost too, it is impossible.
- [X1409: A store that forgets now and then costs a name, or fences a rank](X1409-rare-seeds-with-a-store-that-forgets.md). Mended. Sums and outcomes were right in all of these seeds.
- [X1501: A store that forgets lets two shrinks win](X1501-a-store-that-forgets-lets-two-shrinks-win.md).
- [X1502: A rank that reads of a shrink late misses that the job has been whole since](X1502-a-late-reader-misses-that-the-job-is-whole.md).
- [X1504: A rank that was told that its resync timed out goes on with its old streams](X1504-a-missed-resync-shifts-messages.md).
- [X1601: A link that had short outages stays out for 8 s, whatever its hold-down](X1601-outages-outlast-the-hold-down.md).
- [X1602: A link that both duplicates and reorders is left, though it loses nothing](X1602-duplicates-and-reordering-pass-for-loss.md). Mended. It came with the first fix for [R15](R15-duplicates-hide-loss.md), which has been replaced.
- [X1603: A search that is left over from a pause delays the last resort by 200 ms](X1603-an-old-search-delays-the-last-resort.md).
- [X1604: Hosts alone leave a link a second after its loss has ended](X1604-a-link-is-left-on-old-evidence.md).
- [X1801, X1802: Winners that missed the job's regrowth go on beside the next](X1801-old-winners-go-on-after-regrowth.md).
- [X1803: A replacement reopens a winner that the job has outgrown](X1803-a-replacement-reopens-an-old-winner.md).
- [X1804: Replacements that never read of a shrink win its generation again](X1804-replacements-win-a-generation-again.md).
- [X1901: Agents missed an idle gray link for 600 ms](X1901-agents-miss-an-idle-link.md). Mended. A cause with just these signs was reproduced, but the one run that showed it kept no proof that it was the same.
- [X2101: A fault changes the last bits of a gradient that `train` keeps](X2101-a-kept-gradient-is-rounded-otherwise.md).
- [X2102: A signal handler that interrupts a CUDA copy runs on the side stream](X2102-a-handler-runs-on-the-side-stream.md).
- [X2103: A replacement whose checkpoint ends a call of `train` ends the job](X2103-a-checkpoint-that-ends-a-call.md).
- [X2301: Callers whose joins time out in turn never meet](X2301-staggered-joins-never-meet.md).
- [X2401, X2402: A shrunk job of replacements goes on beside another](X2401-replacements-go-on-beside-a-rank-that-saw-only-exits.md).
- [X2403: A shrink that was chosen by ranks that then exit goes on beside the next](X2403-a-win-is-read-after-its-voters-have-exited.md).
- [X2404: A rank that was left out goes on once every witness and the store are lost](X2404-every-witness-of-a-shrink-is-lost.md).
- [X2405: Most of a job that is cut off shrinks, and goes on beside its replacements](X2405-a-majority-goes-on-beside-its-replacements.md).
- [X2407: A call that is submitted before the first join has ended shifts the rest](X2407-a-call-before-the-first-join-shifts-the-rest.md).
- [X2408: A resync that the others only recover from fills the log](X2408-a-lone-resync-fills-the-log.md).
- [X2409: Any collective's error passes for the news of a replacement](X2409-any-error-passes-for-news-of-a-replacement.md).
- [X2410: A shrink goes on from counts that are equal and mean different calls](X2410-a-shrink-joins-counts-that-mean-different-calls.md).
- [X2501: A recovery under PyTorch can take several times its timeout](X2501-a-recovery-takes-several-timeouts.md).
- [X2601: A link that goes gray in its hold-down is kept while its healthy sibling is held out](X2601-a-revived-link-goes-gray.md).
- [X2702: The judge misses faults that follow each other, and excuses too much](X2702-the-judge-misses-more.md).
- [X2703: The judge takes one death for the cause of two failed attempts](X2703-one-cause-excuses-two-failures.md).
- [X2704: One slow link of two or three is left although that is far slower](X2704-one-slow-link-of-two-is-left.md). Mended. It is what the fix for [R5](R5-slow-links-are-all-left.md) had left.
- [X2901: A job's store is taken for a rank's double](X2901-a-store-taken-for-a-double.md).
- [X2902: Hosts' probes make a healthy job several times slower](X2902-hosts-probes-slow-a-healthy-job.md). Mended, by undoing three of A9's and X3's fixes. They are [back](A9-hosts-alone-are-late.md), but only while the process's timers are prompt. A job of small calls on crowded cores may still take half as long again.
- [X3001: A shrink that once timed out goes on from the count that it had then](X3001-a-shrink-that-timed-out-keeps-its-count.md).
- [X3002: A resync breaks the stream of a send that it fails](X3002-a-resync-breaks-the-stream-of-a-send.md). Mended. It came with [X2411](X2411-a-confirmed-send-is-ok-unconfirmed.md)'s fix.
- [X3003: A shrunk job that grows whole by `recover` adds up different steps](X3003-a-regrowth-by-recover-adds-up-different-steps.md).
- [X3101: The start waits without end if PyTorch's store is paused](X3101-a-paused-pytorch-store-hangs-the-start.md).
- [X3202: A NIC's new address is missed at a rank's start](X3202-changes-of-address-that-are-missed.md). Mended. Both cases were left by the fix for [N1](N1-remade-interface.md).
- [X3203: A few small calls leave a healthy link without payload](X3203-small-calls-leave-a-link-idle.md).
- [X3204: Hosts alone no longer leave all of a slow rail](X3204-a-slow-rail-is-not-all-left.md).
- [X3301: Under a profiler or a debugger, a signal can hang a rank for good](X3301-a-handler-hangs-under-a-profiler.md). Mended. The fixes of K10 and W4 had brought it.
- [X3302: `os.system` on another thread leaves Ctrl-C ignored for good](X3302-ctrl-c-is-ignored-for-good.md). Mended. W4's fix had brought it.
- [X3303: Of two signals that come together, one is lost](X3303-one-of-two-signals-is-lost.md). Mended. W4's fix had brought it.
- [X3304 = X3305: A late interrupt does not fence a subclass's call, and a greenlet's switch fences](X3304-the-wrong-frame-is-watched.md). Mended. The first is a case that K10's fix missed, and that fix had brought the second.
- [X3306: On Python 3.10, two signals together leave an interrupted call unfenced](X3306-two-signals-on-python-3-10.md).
- [X3501: Hosts alone take a link that only reorders for silent](X3501-reordering-passes-for-silence.md). Mended. The fix of X1001 had caused it.
- [X3601: One end of a cut is named alone, for a shorter trouble beside it](X3601-one-end-of-a-cut-is-named-alone.md).
- [X3901: Callers that recover a communicator which they had left add up different calls](X3901-callers-come-back-to-counts-that-are-out-of-date.md). Mended. It is what [X3003](X3003-a-regrowth-by-recover-adds-up-different-steps.md)'s fix had missed.
- [X3902: Most of a job cannot shrink without the store if it is all on one server](X3902-one-server-cannot-shrink-without-the-store.md).
- [X4101: A replacement that comes while the job's files are gone begins another job](X4101-a-replacement-comes-while-the-files-are-gone.md).
- [X4201: An exception in a debugger's or a profiler's function does not fence](X4201-an-exception-in-a-trace-function.md). Mended. It is a case that K10's fix missed.
- [X4301: The emulated wire holds a late frame behind a later copy](X4301-late-frames-wait-for-copies.md).
- [X4302: The agent's state is 8 bytes larger than was promised](X4302-the-agents-state-outgrew-its-promise.md).
- [X4501: A very slow link that its own queue silences comes back as if it were sound](X4501-a-very-slow-link-revives-as-sound.md).
- [X4601: A call that failed on a process which then died can succeed with its replacement](X4601-a-dead-process-takes-its-count-with-it.md). Mended. [No count outlives a process](../no-count-outlives-a-process.md) now: after a replacement no collective runs until all have given one step, and the next calls are new ones.
- [X4604: A recovery of 1,024 ranks on eight cores floods a few of them, and does not end](X4604-a-large-recovery-floods-its-cores.md).
- [X4605: A resync that was told as timed out sets the count back, so two calls have one step number](X4605-a-missed-resync-sets-the-count-back.md).
- [X4801: A rank's retries of `init` are all spent within moments](X4801-retries-are-spent-at-once.md). Mended. It came with [X3801](X3801-ranks-that-restart-singly-never-start.md)'s fix.
- [X4901: One lost witness and a late proposal fence every rank of three or four servers](X4901-one-lost-witness-and-a-late-proposal.md).
- [X4902: A healthy rank is named for not replying to a report that it never saw](X4902-a-report-that-missed-the-store.md).
- [X4903: A decider that wakes to an old proposal gives a second cause](X4903-a-stale-proposal-gives-a-second-cause.md). Mended. The outcome and the step were the same for all.
- [X4904 = X4905: A healthy rank is named beside three lost servers, or for a server that was cut off](X4904-two-more-healthy-ranks-are-named.md). Mended. A name is still only the likeliest.
- [X5002 = X5003: Containers that are restarted together are barred, and their error does not say why](X5002-restarted-containers-are-barred.md). Mended. Containers that come back with new networks too still need the launcher's word, if nobody saw the old ones exit.
- [X5004: Replacements bring back a shrunk job that their predecessors had left](X5004-replacements-bring-back-a-shrunk-job.md). Mended. [Two holes in the fix](X6301-a-minority-of-winners-is-replaced.md) are too.
- [X5101: A switch that stalls makes late frames pass for lost](X5101-a-stalled-switch-makes-late-frames-lost.md). Mended. It came with the scoreboard of [R15](R15-duplicates-hide-loss.md).
- [X5102: A host that restarts on a link that reorders loses that link, or hides its loss](X5102-a-restart-on-a-link-that-reorders.md).
- [X5201: On a crowded machine the laboratory's judge finds no cause for a step that a real cut failed](X5201-the-judge-knows-no-shortened-deadline.md). Mended. It was a false alarm of the judge's.
- [X5301: Among three hosts with one paused, a link that loses both ways stays](X5301-a-test-that-waits-starves-the-other.md).
- [X5302: A lossy leaf gets a healthy link of another leaf left](X5302-a-lossy-leaf-silences-anothers-link.md).
- [X5303: A cut that falls within a recovery gets a healthy rank named](X5303-a-cut-in-a-recovery-names-a-healthy-rank.md). Mended. [X5901](X5901-a-recovery-that-times-out-leaves-the-last-cause.md) is another way to a wrong name.
- [X5501: A will's executor is found by `PATH`, keeps the rank's descriptors, and may outlive its revocation](X5501-a-will-is-trusted-too-far.md). Mended. All three needed a kernel that cannot sign.
- [X5601: Without the store, one cut between two servers makes a large shrink time out](X5601-a-large-shrink-times-out-beside-a-cut.md).
- [X5701: Deciders that differ on the cause fence every rank while the store is out](X5701-deciders-that-differ-on-the-cause-fence-everyone.md).
- [X5702: With a store that forgets, a healthy rank is now and then fenced or named](X5702-a-store-that-forgets-fences-or-names-a-healthy-rank.md). Mended. Sums, outcomes and steps were right.
- [X5802: With switches, a step once failed beside a flapping link and a paused rank](X5802-a-step-fails-beside-a-flapping-link.md). Mended as far as it can be. What is left is [H2](H2-a-starved-rank-returns-late.md)'s cost: a rank whose long waits for a core keep coming still gives up early.
- [X6001: Ranks that all send first deadlock if they use several tags or communicators](X6001-sends-of-several-tags-deadlock.md).
- [X6003: A blocking send or receive that times out in its own recovery leaves its stream whole](X6003-a-timeout-in-a-recovery-shifts-a-stream.md).
- [X6004: A negative member, tag or step raises `OverflowError`](X6004-overflow-error.md).
- [X6005: An interrupted receive loses its message, and an interrupted send is sent twice](X6005-an-interrupted-transfer-shifts-its-stream.md).
- [X6006: An all-to-all with a split that is empty at one end blames the network, or rank 0](X6006-an-empty-split-blames-the-network.md).
- [X6101: `train` does not roll back parameters that the forward pass moves](X6101-parameters-that-the-forward-pass-moves.md).
- [X6102: A failed step's callbacks make their calls in the retry](X6102-callbacks-outlive-a-recovery.md).
- [X6103 = X6105: `train` does not hand over every buffer that has changed](X6103-buffers-of-also-are-not-handed-over.md).
- [X6104: `train` neither hands over nor compares parameters that only an optimizer holds](X6104-the-optimizers-own-parameters.md).
- [X6106: A replacement never gets the buffers that DDP hands out only at first](X6106-buffers-that-ddp-shares-once.md).
- [X6107: A result that goes through a copy breaks a backward pass that works on Gloo](X6107-a-copy-breaks-a-backward-pass.md).
- [X6108: Under `TORCH_DISTRIBUTED_DEBUG=DETAIL`, `train` refuses Graywire's own group](X6108-train-under-detailed-debugging.md).
- [X6201 = X6215 = X6216: After a store is restored from a backup, a replayed frame changes a sum](X6201-a-restored-store-lets-a-replay-change-a-sum.md).
- [X6202: `graywire status --watch` keeps a dead job's store alive, and the next job cannot start](X6202-a-watcher-keeps-a-dead-jobs-store-alive.md).
- [X6203: An etcd that is restored on another machine is refused while the old one is silent](X6203-etcd-restored-elsewhere-is-refused.md).
- [X6204: `drain` takes the only path between two servers](X6204-drain-takes-the-only-path.md).
- [X6205: A process that was refused makes `status` call its rank silent](X6205-a-refused-process-hides-its-rank.md).
- [X6206: `status` of another build calls healthy ranks gone](X6206-status-of-another-build.md). Mended. A command from before this fix still does so.
- [X6207: A replacement on another machine than its server's makes all wait, and nothing says why](X6207-a-rank-apart-from-its-server.md). Mended as to the reason, which is now given at once; the wait is impossible to avoid.
- [X6209: A backup from a history that an earlier restore had dropped makes healthy ranks `Superseded`](X6209-a-backup-of-a-lost-branch-evicts-healthy-ranks.md). Mended, unless the machines' clocks put the two starts in the wrong order.
- [X6210: `doctor` often passes a NIC that loses 0.1 to 0.2%](X6210-doctor-misses-a-light-loss.md).
- [X6211, X6208: A replacement goes by claims that the store has lost or given away](X6211-a-failed-start-vouches-for-a-running-rank.md).
- [X6212: The end of one process is taken for that of another with its incarnation](X6212-the-end-of-a-process-with-the-same-incarnation.md).
- [X6213: A restarted agent forgets a link that has no carrier](X6213-a-restarted-agent-forgets-a-lost-carrier.md).
- [X6214: With `GRAYWIRE_STORE`, torchrun cannot restart a job that has lost a node](X6214-torchrun-cannot-restart-with-etcd.md).
- [X6215: A job that is restarted on a restored store sums a lingering rank's input](X6215-a-lingering-rank-feeds-the-restarted-job.md).
- [X6216: A restarted job sums the input of the rank that it replaced](X6216-a-replaced-ranks-piece-is-summed.md).
- [X6217: A superseded rank's late closes fence or fail the restarted job](X6217-a-superseded-ranks-late-close-fences-the-new-job.md). Mended where every member is replaced. The rest was [X7603](X7603-a-replaced-racks-late-closes.md), which is mended too.
- [X6218: A replacement on the master with another `TMPDIR` cannot start](X6218-a-new-tmpdir-keeps-the-masters-rank-out.md).
- [X6219: With no free inode in `TMPDIR`, a killed default store is never started again](X6219-no-inodes-no-restart-of-the-store.md).
- [X6220: With `GRAYWIRE_JOB` naming one job, `drain` acts on another](X6220-drain-acts-on-another-job.md).
- [X6301, X6302: Replacements still bring back a shrunk job that their predecessors had left](X6301-a-minority-of-winners-is-replaced.md). Mended. Both were holes in [X5004](X5004-replacements-bring-back-a-shrunk-job.md)'s fix.
- [X6303: Votes in one subgroup's shrinks end another shrunk subgroup](X6303-votes-in-another-subgroup-end-a-shrunk-one.md).
- [X6304, X6305: A job whose ranks have moved onto one host runs twice, or is barred](X6304-the-first-processes-hosts-are-not-listed.md). Mended. Both were holes in [X5001](X5001-the-loss-of-one-host-bars-a-job.md)'s fix.
- [X6306: An error names a healthy rank, for a stall that was over before the step began](X6306-an-old-stall-is-blamed.md).
- [X6307: A resync of a few hundred ranks floods their cores](X6307-a-large-resync-floods.md).
- [X6401: Ranks that were left out shrink away a job that missed its regrowth](X6401-a-regrowth-that-the-winners-missed.md).
- [X6402: A replacement that reads late of an old winner reopens it](X6402-a-replacement-reads-late-of-an-old-winner.md).
- [X6601: An all-to-all among ranks that read slowly collapses after a server was paused](X6601-an-all-to-all-collapses-after-a-pause.md).
- [X6701: Hosts alone leave a healthy link at a tenant's first volley](X6701-a-first-volley-silences-a-slow-link.md).
- [X6702: A peer's pause holds up the next verdict on a dead link](X6702-a-peers-pause-holds-up-the-next-verdict.md).
- [X6801: With `GRAYWIRE_FLIGHTS=off`, `graywire trace` makes a directory named `off`](X6801-flight-records-in-a-directory-named-off.md).
- [X6802: `init(variables=...)` ignores etcd's credentials](X6802-etcds-credentials-come-only-from-the-environment.md).
- [X6901, X6902: The exit of a winner shows too late that it stayed behind, and then for good](X6901-the-vote-of-a-stay.md). Mended. Both came with [X6401](X6401-a-regrowth-that-the-winners-missed.md)'s fix.
- [X6903: After a store is restored, a start that was refused vouches for a running rank](X6903-a-refused-start-vouches-for-a-running-rank.md).
- [X6904, X6905, X6906: Three holes in the rules of who goes on after a shrink](X6904-three-holes-in-the-succession.md).
- [X7001: A replacement that skips a call of `train` leaves it with a blank optimizer](X7001-a-skipped-call-leaves-a-blank-optimizer.md).
- [X7002: Ranks train different models if they go back to an optimizer whose call a replacement skipped](X7002-a-skipped-calls-optimizer-is-used-again.md).
- [X7003: Thousands of receives into strided tensors never end](X7003-waiting-receives-starve-the-interpreter.md).
- [X7004: A running rank whose sockets are destroyed is taken to have exited](X7004-a-destroyed-socket-passes-for-an-exit.md). Mended. A paused rank whose listening socket is destroyed too, as by `ss -Ka`, or whose firewall then answers dials with resets, cannot be told from a dead one.
- [X7005: NCCL's plugin waits out the deadline to connect to a peer that has exited](X7005-the-plugin-greets-a-peer-that-has-gone.md).
- [X7007: Replacements fail for ever if the script makes a collective call between calls of `train`](X7007-replacements-fail-between-calls-for-ever.md).
- [X7101: A backup from before all ranks had come gives two runs one key](X7101-a-first-process-has-no-salt.md).
- [X7102: A refused process whose rank is beyond the job's size blocks `status`](X7102-a-refused-rank-beyond-the-size.md).
- [X7103: Retries that leave early can lock two ranks apart](X7103-leaving-early-locks-two-ranks-apart.md).
- [X7104: After a restore, a rank's only replacement is superseded](X7104-a-gap-in-the-incarnations.md).
- [X7201: A rollback puts parameters back, but not the flag that says what was done to them](X7201-a-rollback-leaves-its-flag-behind.md).
- [X7202: What `wrap` does to the parameters is undone on a replacement](X7202-wrap-is-undone-on-a-replacement.md).
- [X7203: A survivor takes a peer's table, but not its length](X7203-a-survivors-own-cache-is-replaced.md).
- [X7204: The callback of a posted receive outlives a recovery](X7204-a-receives-callback-outlives-a-recovery.md).
- [X7205: A callback that posts its receive again after every error bars a recovery](X7205-a-listener-bars-every-recovery.md).
- [X7206: A rollback writes to memory that it should leave alone](X7206-what-a-rollback-writes.md).
- [X7207: A chain of callbacks outlives a recovery](X7207-a-chain-of-callbacks-outlives-a-recovery.md).
- [X7301: A transfer that times out while its peer is being replaced leaves its stream whole](X7301-a-timeout-before-a-replacement-shifts-a-stream.md). Mended. It was a hole in the fix of [X6003](X6003-a-timeout-in-a-recovery-shifts-a-stream.md).
- [X7302: A call that failed on a process which then died can succeed after a shrink](X7302-a-shrink-forgets-a-dead-processs-count.md). Mended. Its cause has gone, with the mechanism that this file describes: [no count outlives a process](../no-count-outlives-a-process.md).
- [X7501, X7502: A winner's stay counts for too little, and for too long](X7501-the-last-winner-dies-untold.md). Mended. The first was a hole in the fix of [X6904](X6904-three-holes-in-the-succession.md), and the fix of [X6901](X6901-the-vote-of-a-stay.md) had widened the second.
- [X7503: A replaced winner's try at a regrowth counts against the survivors for good](X7503-a-dead-stays-vote-never-lapses.md). Mended. It was a hole in the fix of [X6902](X6901-the-vote-of-a-stay.md).
- [X7504: A replacement spends its join timeout on a silent server that was left out](X7504-a-replacement-waits-for-every-silent-server.md). Mended. It came with the fix of [X6002](X6002-exits-at-once-are-never-seen.md).
- [X7505: A blocking call that has already failed on the others waits for a recovery](X7505-a-failed-call-waits-for-a-recovery.md). Mended. No sum or outcome was wrong by it, and the wait was within the bound in `docs/bounds.md`.
- [X7601, X7602: Under torchrun, with a store given, a job cannot survive its head node](X7601-attempts-cost-a-job-its-head.md). Mended. Both came with the fix of [X6214](X6214-torchrun-cannot-restart-with-etcd.md).
- [X7603: The late closes of ranks that were replaced disturb the healthy job](X7603-a-replaced-racks-late-closes.md). Mended. It is what remained of [X6217](X6217-a-superseded-ranks-late-close-fences-the-new-job.md) when only some ranks are replaced.
- [X7604: `graywire status` mixes the ranks of two attempts](X7604-status-mixes-two-attempts.md). Mended. It came with [X6214](X6214-torchrun-cannot-restart-with-etcd.md)'s fix.
- [X7605: Only rank 0 keeps an attempt listed](X7605-only-rank-0-keeps-the-attempt-listed.md). Mended. It came with [X6214](X6214-torchrun-cannot-restart-with-etcd.md)'s fix.
- [X7701: A stream passes from a dead sender's messages to its replacement's with no error between](X7701-an-error-on-another-tag-hides-a-streams-end.md).
- [X7702: The check crashes on one of its own planted lies](X7702-the-check-crashes-on-its-own-lie.md). Mended. It was the check's fault.
- [X7801: Liveness connections outlive their processes by weeks, and hold their ports](X7801-liveness-connections-outlive-their-processes.md). Mended for an ordinary end. For the rest, see [X8601](X8601-a-late-fin-holds-its-port.md).
- [X7901: Ranks train different models if they go back to a scheduler whose call a replacement skipped](X7901-also-of-a-skipped-call.md).
- [X7902: After a skipped call, a later one with new random weights raises on every rank](X7902-a-new-model-after-a-skip.md).
- [X8001: Hosts alone keep a link whose outages last 60 to 110 ms](X8001-outages-of-under-100-ms-are-kept.md). Mended. It came with [X6701](X6701-a-first-volley-silences-a-slow-link.md)'s fix.
- [X8003: A link that duplicates from the start hides a loss of large frames](X8003-copies-from-the-start-pass-for-reordering.md). Mended. It came with a fix for [X7](X7-a-healthy-link-is-left-beside-a-pause.md) in `b907c3c1`.
- [X8301: A replacement is given a peer's own labels](X8301-a-ranks-own-labels.md).
- [X8302: A tensor that the script holds is replaced by a copy](X8302-a-shared-tensor-is-cut-off.md).
- [X8303: A tensor that has escaped from `vmap` ends the training](X8303-an-escaped-functorch-tensor.md).
- [X8304: Two views of one table cannot be handed over](X8304-two-views-of-one-table.md).
- [X8305: A flag is parted from the hook that it tells of](X8305-a-hooks-flag.md).
- [X8306: A setting that is made once is rolled back, and never made again](X8306-a-learning-rate-is-rolled-back.md).
- [X8307: Noise on the weights makes every fault fatal](X8307-weight-noise-through-data.md).
- [X8308: A kept loss bars the hand-over of a counter](X8308-a-counter-beside-a-loss.md).
- [X8309: A retry with other data ends the training](X8309-a-retry-with-other-data-raises.md).
- [X8310: A rank's own attribute may still become a peer's](X8310-a-ranks-own-attribute-beside-a-buffer.md).
- [X8311: A counter beside a rank's own statistic is not handed over](X8311-a-counter-beside-a-statistic.md).
- [X8312: A hook or a tensor that `backward` sets once is rolled back for good](X8312-a-change-that-is-made-once-is-lost.md).
- [X8401: A replacement takes no attempt for the latest if the store is away, or has forgotten](X8401-a-replacement-takes-no-attempt-for-the-latest.md). Mended. It is a hole in the fix of [X7602](X7601-attempts-cost-a-job-its-head.md).
- [X8602: A straggler makes an earlier attempt the latest again](X8602-a-straggler-lists-an-old-attempt-anew.md). Mended. The fix of [X7605](X7605-only-rank-0-keeps-the-attempt-listed.md) has widened it from one rank to three.
- [X8603: If the store was late, only rank 0 keeps an attempt listed](X8603-a-late-store-leaves-the-listing-to-rank-0.md). Mended. It is a hole in the fix of [X7605](X7605-only-rank-0-keeps-the-attempt-listed.md).
- [X8701: State that `train` cannot see is neither rolled back nor handed over](X8701-what-train-cannot-see.md).
- [X8702: `train` raises if a replacement needs what could not be recorded](X8702-what-is-lost-with-a-rank.md).
- [X8801: A rank that learns of its joins late gets one warning for the ends of several processes](X8801-one-warning-for-several-joins.md).
- [X8802: In one seed, a recovery times out after every fault has ended](X8802-a-recovery-times-out-after-all-faults.md).
- [X8902: A subgroup that has grown whole cannot shrink, if its last winners had ended unseen](X8902-a-regrown-subgroup-cannot-shrink.md).
- [X8903: A shrink that replacements have won gives way to one that they had never read of](X8903-a-winner-gives-way-to-an-older-one.md). Mended. It was a hole in the fix of [X1804](X1804-replacements-win-a-generation-again.md).
- [X9102: An echo that queued for over 38 ms may not end a silence](X9102-an-echo-of-a-forgotten-probe.md).
- [X9105: Hosts alone leave a healthy link whose queue a tenant keeps standing for a minute](X9105-a-standing-queue-becomes-the-base.md).
- [X9201: A message that is on its way starves its communicator's collectives](X9201-a-message-starves-a-collective.md).
- [X9202: An interrupted `acknowledge` loses its list and lifts the fence](X9202-an-interrupted-acknowledge.md).
- [X9203: An interrupted `resync` may take effect with no fence](X9203-an-interrupted-resync.md).
- [X9204: A refused receive hides its message for good, if the job then shrinks](X9204-a-refused-receive-hides-its-message.md).
- [X9205: `flush` and `close` report success for a message that never arrived](X9205-flush-forgets-a-lost-message.md).
- [X9206: A job that has shrunk twice and gone back a step can take no replacement](X9206-no-replacement-after-going-back-a-step.md). Mended, while the job has a member that it has had since it was last whole. Without one it is [X8901](X8901-a-shrunk-job-ends-with-its-last-founder.md).
- [X9207: After a regrowth, an old shrunk communicator goes on beside the next shrink's winner](X9207-an-old-winner-goes-on-beside-the-next.md). Mended. It was a hole in the fix of [X1801](X1801-old-winners-go-on-after-regrowth.md).
- [X9208: Replacing a sender whose unread messages have many tags stops the receiver's engine](X9208-unread-tags-stall-the-engine.md).
- [X9209: A rank that is paused as another closes in good order has its other messages refused](X9209-a-pause-across-an-orderly-exit.md).
- [X9301: A layer that is frozen during a recovery is never summed again](X9301-a-frozen-layer-is-never-summed-again.md).
- [X9302: A retry moves an optimizer's state twice](X9302-optimizer-state-that-backward-moves.md).
- [X9303: A communication hook's state starts afresh at each recovery](X9303-a-comm-hooks-state-starts-afresh.md).
- [X9304: Weights that part in an update after a hand-over are not caught](X9304-weights-are-compared-before-the-update.md).
- [X9305: A hand-over cuts the optimizer off from the script's learning rate](X9305-the-scripts-learning-rate-is-cut-off.md).
- [X9306: A group that is made between two calls of `train` keeps every replacement out](X9306-a-group-made-between-calls-bars-a-replacement.md).
- [X9307: DDP's built-in `FP16_COMPRESS` hook fails an assertion](X9307-ddps-built-in-fp16-hook.md).
- [X9308: An asynchronous sparse sum takes a later label](X9308-a-sparse-sum-takes-a-later-label.md).
- [X9309: With one survivor, a replacement misses `eval()`](X9309-two-ranks-lose-eval-and-dropout.md).
- [X9310: Buffers that `after_step` moves die with rank 0](X9310-buffers-that-after-step-moves.md).
- [X9311: The plugin never connects by a NIC that got its address late, or was renumbered](X9311-the-plugin-never-greets-by-a-mended-nic.md).
- [X9312: A rank that takes a peer's state skips that step's `after_step`](X9312-the-last-checkpoint-is-never-written.md).
- [X9313: Ranks that call different PyTorch collectives can all succeed](X9313-different-collectives-succeed-together.md).
- [X9314: With `ordered` sums on a ring, a retry changes the weights' last bits](X9314-ordered-sums-change-with-a-retry.md).
- [X9401: Jobs with one key sum each other's inputs, though their names or launches differ](X9401-a-name-or-a-launch-goes-unheeded.md). Mended. It was a hole in the fix of [X2](X2-two-jobs-with-one-key-and-port.md).
- [X9402: Under `torchrun --log-dir /dev/null`, a job with a key and a store cannot restart](X9402-torchrun-with-no-logs-cannot-restart.md). Mended. It was a hole in the fix of [X6214](X6214-torchrun-cannot-restart-with-etcd.md).
- [X9403: A backup of an earlier run bars every replacement, and `status --store` shows the dead run](X9403-a-backup-of-an-earlier-run.md).
- [X9404: Builds that differ only in the Python package join each other](X9404-builds-that-differ-in-python-join.md).
- [X9405: With `GRAYWIRE_STORE` and no torchrun, a second `init_process_group` is no new job](X9405-a-second-init-is-no-new-job.md).
- [X9406: A job that Slurm requeues sums the inputs of its last run's lingering rank](X9406-a-requeued-job-sums-a-lingering-rank.md).
- [X9407: After a restart by torchrun, a script that calls `graywire.init()` sums a lingering rank's inputs](X9407-a-restart-by-torchrun-sums-a-lingering-rank.md). Mended. [X6214](X6214-torchrun-cannot-restart-with-etcd.md) had mended only PyTorch's backend.
- [X9408: If etcd wants a login, `graywire status` on the job's machine calls a healthy job degraded](X9408-status-lacks-the-login-for-etcd.md).
- [X9502: `train` raises over lost state on which no weight depends](X9502-a-change-since-the-last-record-raises.md).
- [X9505: A call that is skipped writes the job's future into the script's settings](X9505-a-skipped-call-rewrites-the-scripts-settings.md). Mended. X9501 is the same for frozen layers.
- [X9506: State that first parts in the update in which a rank dies becomes a peer's](X9506-own-state-that-parts-in-an-update.md).
- [X9507: A meter that grows past 10,000 items makes every later kill fatal](X9507-a-meter-that-outgrows-its-room.md).
- [X9508: A `backward` that writes to the momentum makes every fault fatal](X9508-masking-the-momentum-in-backward.md).
- [X9509: A layer or a hook that is swapped for one of its kind is not noticed](X9509-a-layer-swapped-for-one-of-its-class.md).
- [X9511: A tensor attribute that requires a gradient is not seen](X9511-a-tensor-that-is-trained-by-hand.md).
- [X9512: A replacement's settings get the dead process's own fields](X9512-a-dead-processs-settings.md).
- [X9514: An attribute that only a replacement's script has changed stays changed](X9514-a-change-that-only-a-replacement-makes.md).
- [X9515: A skipped call gives a cache, but not the attribute that tells of it](X9515-a-buffer-without-its-attribute.md).
- [X9516: `train` raises for layers and hooks that a replacement has too](X9516-new-layers-and-hooks-raise.md).
- [X9517: A module that is copied between calls keeps a replacement's own attributes](X9517-a-copy-made-between-calls.md).
- [X9518: A new leaf tensor is cut off, and a leaf's gradient is lost](X9518-a-leaf-made-in-training.md).
- [X9519: A replacement makes a call's optimizer without a layer that an update has unfrozen](X9519-an-optimizer-for-what-an-update-unfroze.md).
- [X9601: A shrunk-away process's failed calls fence the job when it grows whole by `recover`](X9601-a-dead-ranks-count-fences-a-regrowth.md). Mended. Its cause has gone, with the mechanism that this file describes: [no count outlives a process](../no-count-outlives-a-process.md).
- [X9603: A replacement in a shrunk job inherits failures that the old communicator had after the shrink](X9603-a-replacement-inherits-stale-failures.md). Mended. Its cause has gone, with the mechanism that this file describes: [no count outlives a process](../no-count-outlives-a-process.md).
- [X9604: A call that timed out on a process which exits at once succeeds with its replacement](X9604-a-timeout-then-an-exit-loses-the-count.md). Mended. Its cause has gone, with the mechanism that this file describes: [no count outlives a process](../no-count-outlives-a-process.md).
- [X9701: A spare agent of torchrun's is refused if it is not of the first `srun` step](X9701-a-spare-agent-of-another-step.md). Mended. It came with [X9401](X9401-a-name-or-a-launch-goes-unheeded.md)'s fix.
- [X9702: One start without the launch, on an empty store, bars every replacement](X9702-a-start-with-no-launch-takes-the-store.md). Mended. It came with [X9401](X9401-a-name-or-a-launch-goes-unheeded.md)'s fix.
- [X9703: After the store has lost its disk, a lingering rank makes its dead attempt the latest](X9703-a-lingering-rank-lists-its-attempt-last.md). Mended. It was a hole in the fix of [X8401](X8401-a-replacement-takes-no-attempt-for-the-latest.md).
- [X9704: With IPv6 the plugin's greeter does not follow a renumbered NIC](X9704-the-greeter-misses-a-tentative-address.md). Mended. It was a hole in the fix of [X9311](X9311-the-plugin-never-greets-by-a-mended-nic.md).
- [X9705: A worker that a static torchrun restarts alone no longer replaces its rank](X9705-a-static-restart-waits-alone.md). Mended. It came with the first form of [X9407](X9407-a-restart-by-torchrun-sums-a-lingering-rank.md)'s fix.
- [X9706: A restart by torchrun joins a rank that lingers in the last attempt's `init`](X9706-a-rank-that-lingers-in-init.md).
- [X9707: A requeued job still joins a lingering rank if Slurm's tasks are not its ranks](X9707-a-requeue-whose-tasks-are-not-ranks.md). Mended. It was a hole in the fix of [X9406](X9406-a-requeued-job-sums-a-lingering-rank.md).
- [X9708: Two jobs that reuse a key both take the next attempt, and mix](X9708-two-jobs-share-the-next-attempt.md). Mended. It came with [X9407](X9407-a-restart-by-torchrun-sums-a-lingering-rank.md)'s fix.
- [X9709: The nodes of a static torchrun disagree about their attempt, and never restart](X9709-static-agents-disagree.md). Mended. It came with [X9705](X9705-a-static-restart-waits-alone.md)'s fix.
- [X9710: A stranger with no launch is refused, but leaves a named job unable to take replacements](X9710-a-refused-stranger-bars-replacements.md). Mended. It came with [X9702](X9702-a-start-with-no-launch-takes-the-store.md)'s fix.
- [X9711: One start with a wrong launch, on an empty store, bars every replacement](X9711-a-wrong-launch-takes-an-empty-store.md).
- [X9901: A replacement that entered after a step back waits for its own reply](X9901-a-replacement-waits-for-its-own-reply.md). Mended. The fix of [X9206](X9206-no-replacement-after-going-back-a-step.md) had made this state reachable.
- [X9902: No replacement enters between a step back and its first collective](X9902-no-replacement-just-after-a-step-back.md).
- [X9903: After a regrowth, a receive does not wait for a shrunk communicator's message](X9903-a-receive-does-not-wait-after-a-regrowth.md). Mended. It was a cost of [X9207](X9207-an-old-winner-goes-on-beside-the-next.md)'s fix, ea36b287, and two jobs were worse.
- [X10301: After a death between calls, a change that only the replacement makes stays](X10301-a-replacements-change-after-a-death-between-calls.md).
- [X10302: A copy keeps a replacement's value of what was first changed just before it](X10302-a-copy-of-what-has-just-changed.md).
- [X10303: A copy keeps a replacement's value of a buffer that is not persistent](X10303-a-copys-buffer-passes-for-a-constant.md).
- [X10304: A replacement's copy of a model gets a peer's running statistics](X10304-a-copy-gets-a-peers-statistics.md).
- [X10305: A layer that only a replacement swaps in is not noticed if only its function differs](X10305-a-new-layer-with-another-function.md).
- [X10306: No replacement enters once the script has pruned or grown its model between calls](X10306-pruning-between-calls.md).
- [X10307: A death between calls ends a job that makes a new teacher for each](X10307-the-last-teachers-values.md). Mended. It came with the fix of [X9517](X9517-a-copy-made-between-calls.md), before which such a job could end with other weights.
- [X10501: With one survivor, an earlier copy's buffers count as lost though they are alike](X10501-an-earlier-copys-buffers-count-as-lost.md).
- [X10502: With one survivor, an earlier copy keeps a replacement's value of a buffer that is not persistent](X10502-an-earlier-copy-keeps-a-later-buffer.md).
- [X10503: A copy that waits for a later call has a peer's running statistics, however many survive](X10503-a-copy-that-waits-has-a-peers-statistics.md).
- [XS1: On NFS the first save to a new folder always fails](XS1-no-first-save-succeeds-on-nfs.md).
- [XS2: A save outgrows the job's control group, and the kernel kills the rank](XS2-a-save-outgrows-the-control-group.md).
- [XS3: A `fast_dev_run` becomes the run's checkpoint](XS3-a-fast-dev-run-becomes-the-checkpoint.md).
- [XS4: On NFS, an `ls -l` during a save ends the run](XS4-a-listing-on-nfs-fails-a-save.md).
- [XS5: `graywire.run` cannot start under conda's Python](XS5-the-launcher-cannot-start-under-condas-python.md).
- [XS7: A shared folder that one host reaches by a symbolic link is refused](XS7-a-folder-behind-a-link-is-refused.md).
- [XS8: FRR's IPv6 updates put a faulty uplink back](XS8-ipv6-updates-put-a-gray-uplink-back.md).
- [XS9: On NFS a restored checkpoint is not seen, and is then erased](XS9-a-restored-checkpoint-is-unseen-on-nfs.md).
- [Y1: A wait times out and its call goes on, so a retry is a step off](Y1-a-wait-times-out-and-its-call-goes-on.md).
- [Y2: One array in two open calls ends as a mixture](Y2-one-array-in-two-open-calls.md).
- [Y3: `monitored_barrier` and a mesh's groups wait for 30 minutes](Y3-a-missing-timeout-is-30-minutes.md).
- [Y4: Each rejoin on the master's machine leaks a thread](Y4-a-thread-for-each-rejoin.md).
- [Y6: With `TMPDIR=` a job does not start](Y6-an-empty-tmpdir.md).
- [Y7: A script that is started again takes the survivors' place in the count](Y7-a-restarted-script-takes-the-survivors-place.md).
- [Z101: Survivors that close and join again are added to a restarted script's first step](Z101-survivors-join-again-beside-a-restarted-script.md).
- [Z201: `mpirun` inside a Slurm allocation makes jobs of one rank](Z201-mpirun-inside-slurm-splits-the-job.md).
- [Z202: A job that waits for a replacement welcomes any process at PyTorch's store](Z202-pytorchs-store-welcomes-anyone.md).
- [Z203: Ordinary set-ups in which Gloo starts, and Graywire did not](Z203-set-ups-in-which-gloo-starts.md).
- [Z204: Two programs that one task runs are taken for one job](Z204-two-programs-of-one-task.md).
- [Z301: `train` did not see some state, and ended with other bits](Z301-holes-in-the-seal.md).
- [Z302: a step that caught a subgroup's failure was committed](Z302-a-step-swallows-a-failure.md).
- [Z303: a later call of `train` resumed one that the script had given up](Z303-a-later-call-resumes-an-earlier-one.md).
- [Z401: On a mesh, errors name healthy ranks](Z401-a-mesh-blames-healthy-ranks.md).
- [Z402: A subgroup's re-plan names the wrong server](Z402-a-replan-names-the-wrong-server.md).
- [Z403: `status` calls ranks late that are only waiting](Z403-status-hides-the-straggler.md).
- [Z404: A sharded model gives other weights after a recovery](Z404-a-sharded-model-after-a-recovery.md).
- [Z405: A call is accepted while a CUDA graph is being captured](Z405-a-call-in-a-cuda-graph.md).
- [Z406: A rank that waits for a message from a stalled one is blamed](Z406-a-wait-for-a-message-is-not-followed.md).
- [Z601: Dials of the store keep a large job from starting](Z601-dials-keep-a-large-job-from-starting.md).
- [Z602: A delay draws a storm of probes, copies and checks](Z602-a-delay-draws-a-storm-of-checks.md).
- [Z701: A subgroup's first shrink may leave no sign](Z701-a-subgroups-first-shrink-may-leave-no-sign.md).
- [Z801: The plugin ignores NCCL's traffic class](Z801-the-plugin-ignores-the-traffic-class.md).
- [Z802: A `connect` that NCCL gives up is kept for ever](Z802-a-connect-that-nccl-gives-up-is-kept.md).
- [Z803: libfabric's `verbs` provider crashes at exit](Z803-libfabrics-verbs-provider-crashes-at-exit.md).
- [Z901: Survivors that make a new default group are added to a restarted script's first step](Z901-a-new-default-group-after-an-error.md).
- [Z902: A shared search may keep a worse answer, so payload enters a link that is out](Z902-a-shared-search-keeps-a-worse-answer.md).
- [Z1002: On busy cores, `train` spends all its retries on one fault](Z1002-train-spends-its-retries-on-busy-cores.md). Mended. The trial held in one run with its seed, on cores that were less busy than when it failed.
- [Z1101: A stage that leaves after a fault is blamed for leaving](Z1101-a-stage-that-leaves-after-a-fault-is-blamed.md).
- [Z1201: A restarted stage of a pipeline is given a later step's messages](Z1201-a-restarted-stage-takes-later-messages.md).
- [Z1202: A recovery with no step adds up different steps, with no rank replaced](Z1202-a-recovery-with-no-step.md).
- [Z1203: A second call of `train` erases the snapshots under a rank that is still in the first](Z1203-a-second-train-erases-under-a-slow-rank.md).
- [Z1204: A loop that retries a whole step over several communicators adds up different steps](Z1204-a-whole-step-is-retried-over-several-communicators.md).
- [Z1401: torchft's group does not start if a machine has as many ranks as there are replicas](Z1401-torchft-does-not-start.md).
- [Z1501: `train` did not see more kinds of state, and ended with other bits](Z1501-more-holes-in-the-seal.md).
- [Z1601: Workers crowd out TCP, and spin on slow links](Z1601-workers-crowd-out-tcp.md).
- [Z1701: A process that needed no step meets another step's messages and sums](Z1701-a-spared-process-meets-another-steps-calls.md).
- [Z1801: Every rank connects to the store, whose bytes grow with the square of the job](Z1801-every-rank-connects-to-the-store.md).
- [Z2201: Among 4,096 real ranks, the loss of the first server names nobody](Z2201-the-loss-of-the-first-server-names-nobody.md).
- [Z2202: A test of elastic restarts can hang inside torchrun](Z2202-a-test-of-elastic-restarts-hangs-in-torchrun.md).
- [Z2301: A call that fails only for want of a step names a healthy rank](Z2301-a-call-that-needs-a-step-names-a-healthy-rank.md).
- [Z2302: A starved job of 72 ranks gives one failure two causes, with no cut](Z2302-two-causes-with-no-cut.md). Mended, as far as [X1405](X1405-two-causes-for-one-failure.md) can be. Deciders that are stopped for most of the margin cannot be told from ones that are cut off.
- [Z2303: A thread that is too slow to prove its links fast never gets its workers](Z2303-a-slow-thread-never-gets-its-workers.md).
- [Z2304: Two planted lies crash the outside check before its summary](Z2304-two-lies-crash-the-check.md).
- [Z2801: frames of a replaced process are counted as forged](Z2801-frames-of-a-replaced-process-counted-as-forged.md).
- [Z2901: Three probes that are lost with one datagram pass for a full queue](Z2901-three-probes-lost-with-one-datagram.md).
- [Z2902: Probes starve a job on hosts that take 300 us over a packet](Z2902-probes-starve-slow-hosts.md).
- [Z2903: Each job probes by itself, and forgets its verdicts and drains](Z2903-each-job-probes-by-itself.md).
- [Z3201: `train` raises `TypeError` if its seal reaches a type variable](Z3201-the-seal-fails-on-a-type-variable.md).
- [Z3301: `close` returns before an overwritten input has been restored](Z3301-close-returns-before-an-input-is-restored.md).
- [Z3302: Ranks that lack cores run out of time, and the error blames the network](Z3302-crowded-ranks-blame-the-network.md). Mended. The step still fails, since its work does not fit its deadline.
- [Z3304: The check's stubborn caller can retry for longer than the check waits](Z3304-a-stubborn-caller-outlasts-the-check.md). Mended. It was a fault of the check.
- [Z3305: A rank that missed a regrowth is told that its old shrink has won again](Z3305-a-stale-shrink-is-told-ok.md).
- [Z3401: a shrunk job that has outlived its deciders cannot go back](Z3401-a-warned-shrunk-job-cannot-go-back.md).
- [Z3501: One sample with no queue starts workers on a full link](Z3501-workers-start-on-a-full-link.md).
- [Z4001: A load changed a view's strides or a parameter's class, and `train` ended with other bits](Z4001-a-load-changes-a-views-strides.md).
- [Z4002: No spare replaced a host that was lost before any rank had reached `train`](Z4002-a-host-is-lost-before-train.md).
- [Z4100: The fuzzer's insider forges no segment that is accepted](Z4100-the-insiders-forgeries-are-refused.md).
- [Z4101: A receipt that names no rank of the job panics an engine](Z4101-a-receipt-for-no-rank-panics.md).
- [Z4102, BU16: `status` believes any size that a rank claims](Z4102-status-believes-any-size.md).
- [Z4103: A model with a restart reaches no OK call after a resync](Z4103-a-model-reaches-no-call-after-a-resync.md).
- [Z4201: A launch that loses every process and its store runs anew, and a backup of its first run then bars replacements](Z4201-one-launch-that-runs-twice.md). Mended, unless the machines' clocks put the two runs in the wrong order, or the first had come to a later job of its program.
- [Z4202: A healthy rank is fenced where its call should fail](Z4202-two-needless-fences.md). Mended. The cause of the second case is inferred.
