# Loose tests, false statements and weaker promises

A review of `5ce9171` listed the tests that had been loosened or stepped round a bug, those that depended on the clock, and the statements that were false. Someone who wrote none of the product
went through the lists against the code after `04ee869`. This is what became of each line. [changed-tests.md](changed-tests.md) has the history.

## Tests that were looser

| Test or check | Now |
|---|---|
| `test_a_fenced_rank_never_rejoins_by_itself` had an outside barrier | Strict. The barrier is gone, and K16 is mended |
| `pausing_the_rank_that_started_the_store_fences_no_other` had a store that did not sync | It hides nothing. K4 is mended, and [has tests with a slow disk](bugs/O6-a-full-disk-spawns-stores.md) |
| The agent's two tests that allow 900 ms | They stay as bounds. The 200 ms are asked for beside them, as [X2201](bugs/X2201-a-loss-that-spares-probes.md) |
| The model's "no caller's n-th call is OK while another's has failed" was off with a restart | It is on. It leaves out only what a replaced process alone saw fail, which is now [X4601](bugs/X4601-a-dead-process-takes-its-count-with-it.md) |
| Two large models were dropped | Two epochs of two calls are checked in every run, and three calls among the long checks, both on two ranks. Three overlapping calls on more ranks are left to the campaign |
| `audit/unruly_check.py` leaves out a dead process's last failed calls | X4601 too. Its rule on messages was also looser than today's promise, as any failed call excused a gap. Now only a send that raised may be left out |
| Two tests of interrupts, the audit's client and the laboratory's worker `resync` | O3 and O13 are mended, and tests of interrupts `recover`. The other two ask each other for the step, for which `resync` is the documented way. The unruly callers and the check's `loops-*` cover `recover` |
| `known_failures.rs` let a mended seed stay listed | Strict. Its lists are exact |
| `campaign --direct` counted wrong names and false reroutes apart | They are still listed apart, and now give exit status 3 ([R19](bugs/R17-the-judge-flatters.md)) |
| `has_no_culprit` and `long_gap_began` | What they excused was the open part of [K30](bugs/K30-an-error-names-a-healthy-rank.md), which has since been mended |
| `early_fence` | Sound, by [a second reading](changed-tests.md#the-allowances-for-a-long-gap-and-the-checks-own-changes) |
| `obeys_old_order` let the end of a drain be late without limit | Strict. It has 200 ms, from when any rank heard it or from the end of the last fault. `the_end_of_a_drain_has_200_ms_to_reach_a_rank` holds both sides of that. No seed failed by it among 14,400 of four families |
| `Harm::Quarrel`, now `Harm::Mismatch` | Unchanged. It applies only where a disagreement was planted, and `misnaming` then asks for the odd rank's name. It hides no known bug |
| The judge's `has_cause` | It was [X2703](bugs/X2703-one-cause-excuses-two-failures.md), which has since been mended |
| `time_to_a_verdict`'s snapshot | Its rows over 200 ms are [X3504](bugs/X3504-late-rows-of-the-table.md) |
| `short_queues_that_drop_without_marking_take_no_link_out` had 20 s for its drops | Strict. Its four hosts now cause only 3,456 in 2 s, so `nor_do_5000_such_drops_a_second` has twelve cause the 10,000 in the first 2 s |
| `a_link_is_left_only_if_it_is_worse_than_its_siblings` lets the sibling be reported | It hides nothing. The sibling does lose 0.5%, and the first verdict must be on the worse link |
| `late_frames_are_not_lost` does not ask that a late link be left, or return | `a_verdict_on_a_late_link_carries_its_delay` asks both, of the same 20 ms |
| `a_lossy_link_that_is_in_use_is_a_stall_of_its_own_server` is told by a closure | The way from a verdict to that answer now has `a_rank_relies_on_a_lossy_link_only_while_it_has_no_better`. The one line that joins the two has no test of its own |
| `throughput_by_loss` and `throughput_by_pattern` fell by up to 4 points | **Not restored.** They are exact records, and fail on any change. The fall is what [congestion control](congestion-control.md) and datagrams of one size cost, and is largest at losses for which the link is left. No promise names these figures |
| The ring's bytes, from 1.067 to 1.143 | Not restored. Rings that miss the 15% are [R8](bugs/R8-ordered-ring.md) and [R9](bugs/R9-short-calls.md) |
| `size_of::<Switch>`, from 23 to 29 KB | Not restored, and it hides nothing. The promise is 32 KB, which the kernel enforces and both audits read |
| The laboratory is kinder to a starved switch, a late frame and a burst | Unchanged. Those are faults of the emulator's machine, and limit 14. |
| Payload that is sent to a paused real switch is undated | Still so in the laboratory. The check's new `fabric-paused-leaves` dates it with a tap |
| `benchmarks/agent` and `shallow-queues` have lighter loads | Not restored. At the first loads the rig itself dropped frames or lacked cores. They are measurements, and the check's `agent-*` and `direct-shallow` trials do the judging |
| The audit allowed one needless reroute a trial | Strict. One is a miss |
| It did not count a link that never returns | A trial that waits in vain for a link is broken. It looked only at rank 0, and now looks at every rank |
| It calls a miss on an unsteady baseline "stalled" | Unchanged. That is exit status 3, which is no pass |
| The forwarder's tests and the unruly callers' trial had no second reader | [They have one](changed-tests.md#the-allowances-for-a-long-gap-and-the-checks-own-changes) |

## Tests that depend on the clock

[K37](bugs/K37-doctor-blames-a-sound-nic.md) is mended. The other tests of that list still use real time, as they must to show anything of real processes. Each was read, and run four at once on three cores: first alone, and then
beside six busy loops. No limit, deadline or workload was changed. So few runs can show only a frequent failure.

| Test | Can a busy machine fail it? | Failed alone; beside the loops |
|---|---|---|
| `a_pause_past_the_deadline_fails_the_step_everywhere`, and the two others of `graywire/tests/faults.rs` | Only if a healthy rank suddenly stands still for most of the margin of 250 ms (H2, X2903), or calls 2 s late | 0 of 20; 0 of 20 |
| `pausing_the_rank_that_started_the_store_fences_no_other`, and its two siblings | The same | 0 of 12; 0 of 8 |
| `test_signals.py` | Not by its timer of 20 ms, which is set again until the call has been made | 0 of 8; 0 of 4, for all the Python tests of this table |
| `test_failures.py` | It could: two Ctrl-Cs came after 300 ms, whether or not the call had begun. **Mended:** one waits until the call is counted, and the other's timer starts inside `pytest.raises` | |
| `test_counting.py` | It could, if two ranks took over 500 ms to vote for a join. **Mended:** it waits until their status shows the vote. It still can if a join takes over 3 s | 0 of 20 for the mended test, beside eight loops |
| `test_a_rank_paused_past_the_deadline_catches_up` | It waits for events. Only repeated failures of a deadline of 3 s would fail it | |
| `tools/cli/tests/faults.rs` | **Yes, and it did:** [X5201](bugs/X5201-the-judge-knows-no-shortened-deadline.md), which is mended | 0 of 8; **1 of 8**, and 0 of 24 since |
| `run.rs` | Its partition was open to X5201 too. It asks for an exact count of fenced ranks | 0 of 4; 0 of 4 |
| `operate.rs` | Hardly. It waits for states, and its emulated jobs have a deadline of 600 s | 0 of 4; 0 of 4 |
| `with_no_path_left_every_rank_has_an_error` | Only by standing still for 1 s just before the cut, or for 17 s after it | 0 of 8; 0 of 8 |
| `tools/cli/tests/agent` | Its loss of 0.1 to 2% is measured from a few random losses, and so can fail by chance on any machine. The odds were not measured | 0 of 8 (three tests); 0 of 4 (all) |

Rust's harness cannot be told that a test was skipped, so without root the tests of networks still count as passed. Each now prints that it was skipped, which those of forgery, stalls and eBPF did only where the harness hid it,
and `scripts/test` says so at its end. Those of CUDA are skipped without a GPU.

## Statements that were false

| Where | It said | Now |
|---|---|---|
| The README | "never gives a wrong answer" | Those words are gone. K1, O3, O5, O8, M1, M3, M6, T2 and T8 are mended, and its first line points to the known issues |
| The README | The first two promises hold in every mode | It excepts NCCL's plugin and `ordered` |
| guarantees.md | Healthy steps never wait for the store | True, as K7 is mended |
| guarantees.md | At most one verdict an hour at 0.1% | It says that each frame is lost independently |
| guarantees.md | Loss in runs is in time 95 times in 100 | It was still false. In 40 simulated onsets each, none was late from the first lost frame in runs of 8, 7 in runs of 30, and 26 of 39 in runs of 100. It now speaks only of runs of up to 8, and the rest is open as [R3](bugs/R3-loss-in-runs.md) |
| Strangers | Who can send to the ports can only slow the job | True, as K6 and S13 are mended |
| python.md | After `Fenced`, skip the step | It says to `acknowledge` (O3) |
| runbook.md | BLOCKED and *exited* mean that the others wait | True, as K9 is mended |
| clusters.md | P4 held in every run | It says that no run lasted the hour |
| audit.md | `audit/run` fails until L, M and N are mended | The page was written anew |
| library.md | `GRAYWIRE_DETOUR` is `spread` or `backup` | It lists `relay` |
| The journal | Looser tests have been mended; the demo is a known failure; no case was dropped | The first points here, and the other two were put right |
| CONTRIBUTING.md | Assert on timing only in the simulator | It allows real time with wide margins |

## Promises that are weaker than [the list](../audit/promises.md)

The documents were compared with those of `5ce9171`. Each of these is what a fix cost.

| Promise | What it has lost | Bug |
|---|---|---|
| D10: one cause | Ranks may be told different causes across a cut | [X1405](bugs/X1405-two-causes-for-one-failure.md) |
| D12: who may be fenced | A healthy rank, if most of the deciders are lost | [X1406](bugs/X1406-the-loss-of-two-deciders-fences.md), [X1407](bugs/X1407-the-loss-of-the-first-of-two-fences.md) |
| D12 | Also one that is out of step with a shrink, in place of a wrong sum. The sentence that lists the reasons had left that out | None: it is its caller's doing |
| D15: the margin | It begins earlier by the time to copy a result out, and after waits for a core, by up to half the deadline | [K8](bugs/K8-a-straggler-in-the-margin.md), by H2 and H17 |
| D15 | A pause of all other servers in direct mode must end 25 ms sooner | [X4603](bugs/X4603-a-pause-just-before-the-margin.md), **new** |
| D16: an exit is told in 500 ms | Not where a kernel cannot sign and no process of the server is left | [X4602](bugs/X4602-no-exit-is-seen-where-kernels-cannot-sign.md), **new** |
| D24: `shrink` works | Not for a minority beside silent ranks | [X2406](bugs/X2406-a-minority-cannot-leave-out-the-silent.md) |
| D27: a senseless call is not counted | One that can be refused only after it has begun is counted, and fails on all | None: it was T8's wrong sum |
| D46: an idle rank takes under 1% | Only with `watch_idle_links` off, which is no longer the default | [K34](bugs/K34-an-idle-rank-is-not-cheap.md) |
| D70: libfabric | A provider that cannot be closed to strangers must be declared `trusted` | None: it works as before once it is (S13) |

The limits that grew without a change of behaviour each name an open bug, but for the 1 s before a server of one NIC tries a third, where [none was tried before](bugs/N4-one-nic-no-third-server.md).
No limit was found that a fix had removed and that still stood.
