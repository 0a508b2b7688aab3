# Journal

One file for each key decision: the problem, the options and their figures, what failed, and why one was
chosen. A figure is as it was measured then, on the code of that time. Reports that a later version has outdated
are no longer in the tree: `git show 1d0dd26:benchmarks/reports` lists them.

- [bugs/](bugs/README.md): every known bug, with its cause, its fix, its test and what the fix cost.
- [one-owner.md](one-owner.md): a block of a retired heap counts as lent for good, and whatever ends calls waits until their memory is free.
- [one-place-for-all.md](one-place-for-all.md): the cases in which ranks must prove by a step, or a copy of the state, that they are at one place.
- [counting-runs.md](counting-runs.md): a wrapper's n-th run meets only the others' n-th.
- [last-copies.md](last-copies.md): every host writes out the pieces that the folder lacks, in place of the launchers' notes of who has the last copy.
- [copies-between-jobs.md](copies-between-jobs.md): launchers make the lost copies of a snapshot again while no job can.
- [descent.md](descent.md): how a snapshot proves that the run descends from it.
- [hidden-state.md](hidden-state.md): digests of the next batches, and files' dates in the label. Both were built, and lost.
- [resuming-frameworks.md](resuming-frameworks.md): the adapters save only where their frameworks could, and a save says what is loaded.
- [shared-folders.md](shared-folders.md): a save removes files only on proof, asks NFS's server before it believes a path, and counts control groups in its room.
- [uplinks-that-never-part.md](uplinks-that-never-part.md): a hidden link no longer shows where it leads, so agents hide none. Detours can still do harm, so they are off by default.
- [plugin-crowds.md](plugin-crowds.md): what thousands of sessions cost the plugin, and what is left of that.
- [cost-of-owning-and-saving.md](cost-of-owning-and-saving.md): the fixes of sums and saves beside `c39960d5`.
- [beside-gloo-at-size.md](beside-gloo-at-size.md): whole steps on 16 and 64 machines beside Gloo, whose steps take 2.3 and 5.2 times as long; among 4,096 real ranks on full cores, most gray links were not left.
- [last-runs-at-size.md](last-runs-at-size.md): `f401d804` leaves three times as many gray links among 4,096 ranks, and its probes make steps on tunnels 2.5 times as long.
- [main-job-within-a-budget.md](main-job-within-a-budget.md): where a step's time went before any budget, and 4,096 ranks after it, with hosts alone and with agents.
- [main-job-after-the-budget.md](main-job-after-the-budget.md): a whole step takes 31 s on 16 machines, 78 on 64 and 120 on 500, and the slowest machines set the pace.
- [one-budget.md](one-budget.md): a server's NICs measure their path together, and share one budget for probes. Where that cannot buy the 200 ms, the step wins.
- [retry-window.md](retry-window.md): repeats, checks of paths and second copies each need a place in their server's window.
- [half-steps.md](half-steps.md): after a recovery, old graphs and steps that did not end are refused.
- [agents-at-size.md](agents-at-size.md): a rig with an agent at both ends of every cable; among 520 ranks their verdicts came in time, and the last sender was late where they took half of the cores.
- [fewer-bytes.md](fewer-bytes.md): results cross slow links compressed. Denser partial sums and longer naps were built, and lost.
- [busy-servers.md](busy-servers.md): a server whose processor holds the others back is spared the sums, and where a step's time goes on 64 machines.
- [checks.md](checks.md): each independent check of the promises, and what it found.
- [check-of-4745b510.md](check-of-4745b510.md): one whole check, promise by promise.
- [ci.md](ci.md): simulations run on the cores that timed tests leave idle, so every stage of CI can run at once; and one rig of namespaces.
- [cost-of-the-fixes.md](cost-of-the-fixes.md): the mended code beside `5ce9171`.
- [documents.md](documents.md): the documents were cut to a manual of 20,000 words, with the exact terms in `docs/internals`.
- [detector.md](detector.md): counts at a link's two ends tell a gray wire from a full queue, where a threshold on drops cannot.
- [loss-rates.md](loss-rates.md): why the switch measures a loss before it acts on it, and what its probes may cost.
- [link-delay.md](link-delay.md): how a switch tells a late link from a queue.
- [impaired-links.md](impaired-links.md): leaving a slow, late or stalling link on a monitor's word alone made some jobs four times slower; now the scheduler must agree.
- [host-detector.md](host-detector.md): hosts see only whole paths, so each NIC judges its own link, by probing other hosts until one clears it.
- [stale-verdicts.md](stale-verdicts.md): 10 of 4,000 long seeds left a healthy link on a withdrawn verdict, so one that may be old is now debounced.
- [memory-cap.md](memory-cap.md): `size_of` misses the stack, so a switch is a `no_std` program that `RLIMIT_DATA` holds to 32 KB.
- [transport.md](transport.md): streams need no handshake, loss is found by order and never by time, and the receiver shares out its link.
- [congestion-control.md](congestion-control.md): sharing a plain network with TCP, finding a path's MTU, and not polling through waits.
- [schedules.md](schedules.md): spreading a lost NIC's load over seven costs 14.3%, so the plan must take load off that server.
- [fault-cost.md](fault-cost.md): short steps lost 20 to 35% where the bytes said 2 to 4%; detours by whole rails and flatter trees won back much of it.
- [large-groups.md](large-groups.md): a lost link cost 44% at 4,096 ranks when its bytes cost 1%, for five reasons, and none was the solver's balance.
- [lost-lanes.md](lost-lanes.md): a degraded server should own nothing in the channel whose link is out, which relays two fifths fewer bytes.
- [slivers.md](slivers.md): one fault cost more than two because it cut chunks of 3 KB, each of which waited for seven other processes.
- [few-nics.md](few-nics.md): why the demo's lost link cost 20% when its bytes cost 9%.
- [fleet.md](fleet.md): when some links are always bad, a detour should leave the healthy NICs alone.
- [near-the-floor.md](near-the-floor.md): a known share of oversubscribed uplinks beats searching for it, and no window makes up for other tenants' bursts.
- [exact-sums.md](exact-sums.md): packed layers of `f64` keep partial sums exact, at 1.1 to 1.4 times the bytes for up to 32 `f32` terms.
- [priority.md](priority.md): acknowledgements and verdicts pass queued payload on the emulated fabric, a full slow link gets more probes, and a busy rank wakes once a batch.
- [tight-sums.md](tight-sums.md): lengths in nibbles take 6% off an exact `bf16` all-reduce's bytes, and are used only while the links are the limit.
- [engine.md](engine.md): ranks as actors that write only their own memory survive each other's deaths, where a shared arena wedges.
- [rails.md](rails.md): two servers with no clean rail in common hung, so a link that is out of service is now the last resort.
- [slow-seeds.md](slow-seeds.md): nearly all the seeds that miss the 200 ms need a second fault to do so, and one class was a leaf that loses frames one way.
- [simulator-against-processes.md](simulator-against-processes.md): the model is within 10% of real processes on ten scenarios, and plain simulation flatters a lost link.
- [path-checks.md](path-checks.md): when the trusted paths are silent, empty checks find one that works, and verdicts only rank those.
- [multipath.md](multipath.md): a table of endpoints lets a rank drive many NICs, under a failover layer that knows nothing of collectives.
- [scheduler.md](scheduler.md): comparing delivery times between rails cut the cost of a link that is 20 ms late from 4.3 times to 1.15.
- [small-messages.md](small-messages.md): a small call uses one rail, so a late link made it 20 times as slow as a dead one; such calls and votes now go by the shortest round trip.
- [shared-memory.md](shared-memory.md): with a file for each rank that only it writes, a death leaves nothing to repair.
- [bounded-turns.md](bounded-turns.md): one send of 2 GiB stalled a rank for 4.2 s; done a little in each turn, it stalls it for 13 ms.
- [integer-plans.md](integer-plans.md): one thread's rounding mode broke 12 sizes of 24, so the planner does its floating point in software.
- [unreadable-peers.md](unreadable-peers.md): a `setuid` made every step fail, so a reader now asks for the slices that it could not read.
- [direct-speed.md](direct-speed.md): polling, pieces that fit the cache and delayed acknowledgements paid most; 2 x 8 ranks beat Gloo twofold at 64 MiB.
- [processor-cost.md](processor-cost.md): probes slowed small calls; buffers that may move save two copies; relaying beats a socket on every NIC.
- [sleeping.md](sleeping.md): 2 x 8 ranks were slow because they slept while waiting for each other, and costly under a rate cap because they woke too often.
- [fabric-speed.md](fabric-speed.md): the gap to the floor was partly the protocol's tail (200 to 179 ms) and partly processor time (5.5 to 3.2 s a step).
- [outcome-protocol.md](outcome-protocol.md): votes on a tree, with a log only for failures, give each step one outcome and keep the store off a healthy step's path.
- [counting-calls.md](counting-calls.md): a loop that skipped a failed step got wrong sums, so a join now agrees on the highest count of calls.
- [unruly-callers.md](unruly-callers.md): an audit of callers that skip, retry and abandon found no wrong sum, one lost message, and errors that differ between ranks.
- [resuming.md](resuming.md): a timeout that failed no call used to fail the next, so a close may now let the epoch go on.
- [naming.md](naming.md): accusations named healthy ranks; it works better for each server to test itself, and to weigh findings by time lost.
- [saying-what-is-wrong.md](saying-what-is-wrong.md): `status` called a stepping job blocked and a missing rank blamed the store; a rank now listens on every rail, and `doctor` tests them with no engine.
- [store.md](store.md): a map whose keys are written once makes every request safe to repeat, on etcd or embedded.
- [no-hooks.md](no-hooks.md): the allocator switch and most prefetching served only the simulator, which is slower without them.
- [size.md](size.md): the product grew by a third, where it was to shrink; what each increase buys, and what switching off each mechanism costs.
- [hostile-input.md](hostile-input.md): a stranger could take a link out of service or forge an exit; reading found more such flaws than fuzzing did.
- [pytorch.md](pytorch.md): a Python `Backend` subclass runs FSDP2 unchanged, and recovering groups one after another deadlocks.
- [python-calls.md](python-calls.md): a result could miss its tensor when nobody waited, so calls are now ordered as on a stream; and two smaller defects.
- [whose-group.md](whose-group.md): a group belongs to its store, and neither its age nor its ranks choose a job.
- [covering-synchronize.md](covering-synchronize.md): why the host, and not the device, waits for a call in `torch.cuda.synchronize()`.
- [accelerators.md](accelerators.md): NCCL gives a plugin no job, so each pair of processes is one; and a CUDA tensor is one more tensor that needs a copy.
- [libfabric.md](libfabric.md): libfabric takes the socket's place and not the transport's, since a provider cannot let go of a dead path.
- [shipping.md](shipping.md): one class with two thin adapters serves every PyTorch from 2.8, and torchft, from one wheel.
- [operator.md](operator.md): every rank answers over UDP, so status works while the job is stuck, and a rank's silence is evidence too.
- [link-carrier.md](link-carrier.md): the kernel charges by the datagram, so any batching gains five to eight times, and a wake-up costs more than its batch.
- [lab.md](lab.md): a barrier in the laboratory keeps checking out of the timed steps, and starved ranks must void a run's times.
- [promises-at-size.md](promises-at-size.md): one run of every promise at 4,096 real ranks missed 200 ms twice, by 1 and 6 ms, and its machines were too noisy for it to count.
- [scaling-out.md](scaling-out.md): 4,096 real ranks gave no wrong element, but packets were the cost and the underlay's stalls looked like dead links.
- [simulator.md](simulator.md): rounds of one link delay let it use every core, and the campaign found a barrier that passed without a member.
- [rulings.md](rulings.md): the judge said "held" of whatever had not broken; now a run must test a promise, and at first the demo failed.
- [many-machines.md](many-machines.md): on 64 small machines six things grew with the job, from flows on a NIC to the store's answers; 512 are still untried.
- [direct-simulation.md](direct-simulation.md): with plain switches the simulator shows direct mode taking out most links under light loss, but misses two real problems.
- [regret.md](regret.md): against ignoring links or unplugging them, Graywire was over 25% worse in 21% of draws, and still is in 7%.
- [server-as-a-unit.md](server-as-a-unit.md): servers of eight ranks took their own work for slow links; what a fixed schedule could gain, buckets, and the work that is left.
- [simulating-large-calls.md](simulating-large-calls.md): no campaign ran workers or trains, so a family of seeds now does, on servers of 8 ranks and 8 NICs.
- [simulator-speed.md](simulator-speed.md): keeping each thread on its own servers, and awake, took a model of 4,096 ranks from 38.5 s to 21.6.
- [model-costs.md](model-costs.md): charging each wake-up for its work brings a model within about 10% of real runs, but only in the hour it was calibrated.
- [reading.md](reading.md): a newcomer who traced an all-reduce and a verdict was lost at the joins between layers, and seldom inside a file.
- [changed-tests.md](changed-tests.md): each test that was changed, with a second reader's ruling. Some were looser, and [loose-ends.md](loose-ends.md) says what became of each, and of the statements that were false.
- [audits.md](audits.md): the audits of older code, and what became of their findings.
- [limits.md](limits.md): 42 caveats had 16 causes; the measurements behind each.
- [baseline.md](baseline.md): the first version that ran end to end left a gray link in 63 ms, and summed 18 billion elements with none wrong.
- [results.md](results.md): over twenty seeds on real processes a fault costs a median of 0.99 to 1.11 times, against a twin that waits for cores.
- [probe-budget.md](probe-budget.md): its redesign, after it did harm on lossy networks and small machines.
- [cheap-probes.md](cheap-probes.md): what probes really cost on small machines, and how they were made cheap.
- [payload-as-evidence.md](payload-as-evidence.md): why a busy job's own frames say too little on a small machine, how they direct the probes, and how probes yield to delay.
- [frames-as-evidence.md](frames-as-evidence.md): how payload clears and blames a link, how probes yield to work that wants the core, and who is told first.
- [payload-pays-for-probes.md](payload-pays-for-probes.md): why probes took half of a slow path, and why hosts alone were late on the rig.
- [gray-links-at-size.md](gray-links-at-size.md): why hosts were late in large jobs: false alarms and stalls spent their budget. It was no regression.
- [agent-counting.md](agent-counting.md): colours, counters or probes on a real Linux link, and why none decides alone.
- [leaves-and-spines.md](leaves-and-spines.md): the rig of Linux leaves and spines, and what it has measured.
- [uplinks.md](uplinks.md): how a switch takes a gray uplink out of ECMP, and why it cannot edit the next-hop groups itself.
- [quiet-agent.md](quiet-agent.md): what a port's processor time goes on, and what a rest, fewer reads and one budget save.
- [watched-links.md](watched-links.md): why ranks leave a link to its agents, what it still sends, and what an agent costs.
- [sick-switches.md](sick-switches.md): detours while FRR catches up, 32 ports in doubt at once, and full-size probes.
- [rigs-in-step.md](rigs-in-step.md): agents over hundreds of onsets, the lock that made uplinks late, runs among thin traffic, and large tables.
- [link-health-next.md](link-health-next.md): the design that is still to be built, piece by piece.
- [agent-protocol.md](agent-protocol.md): how agents find and believe each other, and how jobs follow them.
## Old words

The older entries use names that the code has since exchanged for the field's own. The laboratory's crates were then in
`crates/`, and are now in `lab/` and `tools/`. Keys in JSON, scenarios and metrics have kept their old words, such as `sick`.

| Old word | New word |
|---|---|
| letter, `Note`, errand | message, `MessageKind`, relay operation |
| the transport's `Message` | `TransportMessage` |
| mail, post, `Pen` | router, send, `SendContext` |
| courier, author, recall, upkeep | relay, origin, cancel, control traffic |
| shun, doubt, hearsay, `Word`, reflex | quarantine, debounce, gossip, `HealthUpdate`, fast reroute |
| sick, fit, sickness | faulty, healthy, fault (`LinkFault`) |
| `Judge` (of a link) | `VerdictSource` |
| weak server | degraded server |
| ballot, canvass, stamp, motion | commit message, vote poll, call digest, log record |
| `Standing` (of a member), seated, settlement, roster | `MemberState`, in the epoch, termination, membership |
| inquest, hearing, plea, testimony | diagnosis, cross-check, self-report, call report |
| complaint, grievance, ailment, `Lapse`, spell | fault report, peer fault, local fault, `StallKind`, interval |
| roll call, checkup, mate, dark | progress probe, self-test, local peer, unreachable |
| `Kit`, `Kept`, stow, landing | `Resources`, `ResultBuffer`, compact, copy-out |
| `Reserve`, `Shelf`, allowance, parcel | `DeferredSends`, `Groups`, budget, reassembly |
| `Misfit`, `Apart`, `Culprit` | `SizeMismatch`, `Partitioned`, `FailedRank` |
| scout | prober, in the crate `probe` |
| court, docket, trial | link judge, test state, sequential test |
| witness, juror; jury, panel | reflector or probe target; target set |
| convict, acquit, indict | fail or declare faulty, pass, suspect |
| hail, patrol, hush, mirror, knock | liveness check, background probing, traffic pause, loopback, queue probe |
| `Cadence`, `Speedometer`, lull | `ProbeSchedule`, `RateEstimator`, idle gap |
| pip, rider, bulletin | minimal probe, piggybacked field, broadcast |
| `Standing` (of a link), hold, amnesty, convalescent | `Damping`, hold-down, clearing after a restart, recovering |
| hobbled, lame, hungry | throttled, suspended, backlogged |
| `Pipe`, `Waste`, the transport's `Agenda` | `BaseRtt`, `RetransmitRate`, `Scheduler` |
| lane | channel; in shared memory, ring pair |
| sliver, strand, weave, district | remainder chunk, channel layout, interleave, region |
| excusal, holdings, `Bundled`, brief | exemption, ownership, `OrderedFlat`, latency-bound |
| fold (of elements) | reduce, local reduction |
| quarters, `Home`, lodging | runtime directory, `Bootstrap`, directory lease |
| keeper, its twin, `Commission`, heir | store daemon, `spawn`, `DaemonArgs`, supervisor |
| card, door, `Post`, `Clerk` | `RankInfo`, listener, `ControlSocket`, `ControlServer` |
| wheel, bed, `Ear`, `Standby`, bell | driver lock, poller, `SocketInterest`, `OuterPoller`, eventfd |
| nap, doze, `GREED`, `Desk`, chore | sleep, coalesce, `BUSY_POLL`, `Completions`, deferred call |
| lifeline, buddy, `Outlook`, `Reach` | liveness connection, monitor peer, `PeerView`, `CmaHandle` |
| `Books`, `Intake`, `Train` | `FreeLists`, `RecvBatch`, `GsoBatch` |
| `Rumour`, `Seat`, the engine's `patience`, land | `Overheard`, `DriverCell`, `coalesce_interval`, copy to callers |
| `Era`, `Spell`, carriage, strike, quarrel | `FaultWindow`, `ActiveInterval`, host load, inject, injected mismatch |
| `Mouth`, cue, mishap, tariff, bay, luck, dice | `Reporter`, command, process fault, wire cost, exchange, rng, rng |
- [no-count-outlives-a-process.md](no-count-outlives-a-process.md): after a replacement, all members give one step, so a restarted script cannot take the survivors' place.
- [launch-identity.md](launch-identity.md): each start has one identity from one launcher, in place of guesses at which job a process is in.
- [store-without-files.md](store-without-files.md): the default store needs no directory, and binds its port before it tells it.
- [one-step-once.md](one-step-once.md): what had to be refused so that no step commits twice.
- [declared-state.md](declared-state.md): `train` is told its state, and proves that nothing else changes.
- [first-cause.md](first-cause.md): naming the rank that failed first, in every group of a mesh.
- [models-after-a-recovery.md](models-after-a-recovery.md): which wrappers are reset after a failure, and which are refused.
- [views.md](views.md): membership as numbered views, its model check, and how the engine's differ from the model.
- [workers.md](workers.md): the seams of the data path, and the workers' design.
- [race.md](race.md): why speed is measured between namespaces, and what the rivals are given.
- [launcher.md](launcher.md): warm restarts, leases and spare hosts, and what a lost host costs.
- [backing-off.md](backing-off.md): why retries at a fixed rate stopped large jobs, and what each way of backing off gained.
- [relays.md](relays.md): how word of a failure reaches thousands of ranks without the store.
- [rdma-carrier.md](rdma-carrier.md): slots, grants and fences for RDMA, and what Soft-RoCE showed.
- [testing-the-refusals.md](testing-the-refusals.md): other loops, launchers and scripts, tried by someone who wrote none of the fixes.
- [trains.md](trains.md): a piece as one train of frames under one tag, and the profile of what is left.
- [short-sums.md](short-sums.md): 16-bit floats are summed in `f32` where that is proved to be enough.
- [whole-steps.md](whole-steps.md): why an error asks for a step on every communicator.
- [code-that-libraries-hold.md](code-that-libraries-hold.md): how `train` seals code that only a library holds.
- [data-path.md](data-path.md): what holds a large all-reduce below twice Open MPI's speed.
- [datapath-crate.md](datapath-crate.md): the seam between the engine and the data path, and why the engine's own share is not a `Worker`.
- [one-loop.md](one-loop.md): one loop and one rule for polling, for the engine, the workers and the plugin.
- [network-cost.md](network-cost.md): what packets cost, and the cliff that a stock kernel's socket buffers were.
- [carried-calls.md](carried-calls.md): small calls need no plan. Their inputs were also their votes, which saved two hops and cost a promise, so that was undone.
- [short-calls.md](short-calls.md): why 1 MiB had become slower, what a short call does without, and what each packet still costs.
- [late-peers-and-shared-cores.md](late-peers-and-shared-cores.md): a rank that computed moved its peers' flows to ports that cannot splice; two callers on one core; what PyTorch itself adds to a call.
- [calm-turns.md](calm-turns.md): failure handling was only 6% of a small call's instructions, and the transport and the router are over half.
- [several-ranks.md](several-ranks.md): plain partial sums, staging first, and workers for neighbours and sends.
- [whole-steps.md](whole-steps.md): DDP lost to threads that spun and sat on the backward pass's core; what remains is the cost of each byte.
- [calls-through-pytorch.md](calls-through-pytorch.md): what moving PyTorch's calls into Rust gained, and that Python does not bound a training step.
- [store-tree.md](store-tree.md): how thousands of ranks share one store.
- [trees.md](trees.md): reports, excuses and shrinks by tree.
- [real-ranks-at-size.md](real-ranks-at-size.md): two runs of 4,096 real ranks in direct mode.
- [where-the-time-goes.md](where-the-time-goes.md): the main job on 500 machines beside its limit: probes were two thirds of the bytes, and everyone waited for a few slow servers.
- [one-detector.md](one-detector.md): how a machine's ranks elect one prober for each link, the idle rate, and onsets on real processes.
- [gnmi.md](gnmi.md): what a closed switch's counters can prove, sampled once a second.
- [one-culprit.md](one-culprit.md): following waits across jobs, and links by the operator's names.
- [gpu-sums.md](gpu-sums.md): one kernel behind the seam for summing, and the emulator that tests it.
- [warnings.md](warnings.md): naming a lost server on busy machines.
- [other-calls.md](other-calls.md): what holds back small calls, all-to-all, sends and training steps.
- [plugin-over-verbs.md](plugin-over-verbs.md): NCCL's plugin on RDMA.
- [plugin-turns.md](plugin-turns.md): the plugin sends on NCCL's own thread, and where its time goes.
- [early-grants.md](early-grants.md): one RDMA write for each of NCCL's messages, and a stall that condemns nothing.
- [plugin-verdicts.md](plugin-verdicts.md): how the plugin names a gray link with no agent, and whose link it is.
- [a-device-for-each-nic.md](a-device-for-each-nic.md): that plugin under the released NCCL with no GPU, the near NIC and its standbys, LL128, a killed peer, and what is left to build.
- [speed-and-its-costs.md](speed-and-its-costs.md): the new data path against the first release, and what got worse.
- [fabric-at-size.md](fabric-at-size.md): the figures of the emulated fabric at 64 to 4,096 ranks.
- [library-crates.md](library-crates.md): how the library was split along its seams, and what that costs.
- [newcomer.md](newcomer.md): what stopped a reader who followed the manual from a wheel to a lost host.
- [one-check.md](one-check.md): what moved from the first audit into the check.
- [shared-bottleneck.md](shared-bottleneck.md): how probes jam a shared network, and their backoff.
- [usable-bandwidth.md](usable-bandwidth.md): what a plan makes of a rail that most servers have lost.
- [last-comparison.md](last-comparison.md): the third comparison with the first release.
- [who-is-in-a-job.md](who-is-in-a-job.md): what is given, what is inferred, and what is compared at the join.
- [record-of-errors.md](record-of-errors.md): one record of the errors that callers are handed.
- [catching-up.md](catching-up.md): why the documented loop span, and how it ends now.
- [life-of-snapshots.md](life-of-snapshots.md): which snapshot a recovery takes, and what may be erased.
- [whose-snapshot.md](whose-snapshot.md): how a snapshot is tied to its call of `train`.
- [the-twin.md](the-twin.md): rehearsing loads without touching the living run.
- [launchers-agreement.md](launchers-agreement.md): numbered plans, leases and drains among launchers.
- [orders-and-devices.md](orders-and-devices.md): how a drain stays with its NIC.
- [cost-of-the-fixes.md](cost-of-the-fixes.md): every run behind the README's figures.
- [trials-that-look-alike.md](trials-that-look-alike.md): what tells one trial of a sweep from the next, and what cannot.
- [uninvited.md](uninvited.md): a new process joins old ones only on the word of the user or a launcher, and the survivors are the ones that refuse.
- [restart-at-once.md](restart-at-once.md): a spare takes a silent host's place under any script, and signals keep the lease for ranks that never look at it.
- [stragglers.md](stragglers.md): a slow host is the one that waits least in every step, and a rank finds its steps by its rarest large call.
- [changing-size.md](changing-size.md): launchers go on with fewer hosts without risking two jobs, and a side group fails apart only on its caller's word.
- [bad-numbers.md](bad-numbers.md): each rank samples its own inputs to sums, and the first whose numbers went bad is named.
- [setting-a-backup-aside.md](setting-a-backup-aside.md): how a running job takes its store back from an earlier history.
- [joins-that-cannot-end.md](joins-that-cannot-end.md): ranks that wait for each other in different communicators.
- [pace-of-settling.md](pace-of-settling.md): why healthy ranks were fenced, and the margins that end that.
- [hints.md](hints.md): what an error says when every rank answered.
- [reading-the-script.md](reading-the-script.md): which of a script's values are its settings.
- [three-rules-of-recovery.md](three-rules-of-recovery.md): every replayed step is compared, a snapshot yields to a checkpoint, and it misses on any doubt.
- [checkpoints-in-memory.md](checkpoints-in-memory.md): a file in the folder names a save's pieces by digest, so memory cannot supply the wrong one.
- [late-ranks-stack.md](late-ranks-stack.md): the rank that makes a call miss its deadline logs where it is.
- [leaving-last.md](leaving-last.md): when a Python process leaves its jobs.
- [forks-and-buffers.md](forks-and-buffers.md): how a forked child gets whole outputs.
- [free-cables.md](free-cables.md): who is asked before a cable is called free.
- [racing-servers.md](racing-servers.md): a seeming regression on servers of eight ranks was a lottery over whether a rank uses its second core.
- [passes-and-waits.md](passes-and-waits.md): a large call is busy with memory and packets, and hardly waits; every shape beside Open MPI; and why a lost NIC changes no plan while links keep up.
- [slow-links.md](slow-links.md): stalls looked like queues and left the links idle; rails that excuse each other send few second copies; and sparing a slow server was undone.
- [full-links.md](full-links.md): exact sums of real gradients send 1.14 times an ordered sum's bytes; two full links share a round trip and take turns at being idle, which an unmerged patch mends; and where the time goes with one core a host.
- [hard-elements.md](hard-elements.md): one hard element cost its whole block, and values of every exponent 300 times; now such elements are summed singly, or travel as their terms.
- [buckets.md](buckets.md): gradients that are read where they lie, a forked child's view of them, and the rival ways to copy a result out.
- [shared-cores.md](shared-cores.md): different ranks' workers gathered on a few cores, which made a large call half as long again; and every collective's times from 64 KiB.
- [memory-traffic.md](memory-traffic.md): a large call is within half again of what memory allows, so hiding the copy out gains nothing; and quicker sums with AVX2.
- [unequal-servers.md](unequal-servers.md): a small server left cores idle and gave its ranks unequal work; several workers on one thread let it have more.
- [bound-by-processors.md](bound-by-processors.md): where a large call's time goes on each shape; longer turns for a lone rank, and huge pages that were left out.
- [beside-the-release.md](beside-the-release.md): `f401d804`, `3da5b65a` and `4cbba83b` beside `7b8df9d9`, the first version and the rivals; large calls on 2 x 8 are 1.4 to 2.1 times as fast as they were, and most aims for speed are missed.
