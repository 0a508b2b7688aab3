# H2 = A7 = K17: A starved rank returns long after its deadline

**State:** partly mended, and the rest is impossible: a wait for a core that is longer than any of the last 15 s, or nearly as long as the deadline, can make a call late.

**How it showed.** With 0.5% of a core, a call with a deadline of 5 s took 7.6 to 12.2. On a core shared with 24 busy loops, calls were up to 3 s
late.

**Cause.** A busy turn takes some milliseconds of processor time, which is seconds there. The caller took up to three more turns after its call had
ended, and the engine left only a tenth of the margin for all that.

**Fix.** A caller whose call has ended takes no further turn. In a request's margin a turn reads for 1 ms and sends 16 KB by each NIC, and sends
nothing if it has a result to hand over. That alone left 6.0 s, since a single wait for the core is longer than the margin. So the driver also reads
the scheduler's count of its waits (`driver/starvation.rs`), and brings the deadlines of collectives forward by twice the longest of the last 15 s,
and by half at most, or by the wait itself if that is over half. The clock would not do for that: a pause would then shorten the deadline that it has to fit in.
With 0.5% of a core the longest call now took 4.2 and 4.0 s of 5. Beside the busy loops, one call of about 500 was still late, in one of four runs; it was not traced. Waits were then forgotten too soon (X1303), which may be why.

Since [X5802](X5802-a-step-fails-beside-a-flapping-link.md) it allows for the two longest waits, and not twice for the longest.

**Why the rest is impossible.** A call with deadline D is open at time t, and its rank has a core. Take two runs that are alike until then. In one the rank keeps its core, and a straggler comes just after t,
so the call must go on. In the other the rank next runs at t + w. The rank cannot tell them apart, so it goes on in both, and returns late in the second whenever w > D - t. So only a wait that is known beforehand can be
allowed for, by giving up at D - w, and if w > D even a call that fails at once can lose its core on the way out. What can be had is that a rank returns when it next runs, as after a pause.
A known wait of over three quarters of D would leave a call next to no time, and so brings the deadline forward by only half.

**Healthy steps.** By the same argument, a rank that has just waited for w must give up at D - w, though the wait may never come again. So some healthy steps fail, or else some calls are late, and the deadline comes first.
But the job need not end for it. One rank lost its core for 1 s, once, with a deadline of 1.6 s and a peer that was always 0.7 s late. Eleven tries of the next step failed within the 15 s, and `train` raised on both ranks.
Now, once half its retries are spent, `train` waits until the wait is forgotten (`Communicator::shortened_for`). The same run then had five failures, and finished. To forget the wait after a failure would have been simpler, but lets a starved rank be late again.

**Test.** `crates/graywire/tests/stalls.rs`, `a_caller_whose_call_has_ended_does_no_more_work`; `crates/graywire/src/driver/deadlines.rs`,
`waits_for_a_core_bring_it_forward_but_leave_the_margin` and `a_wait_of_most_of_the_deadline_is_allowed_for`; `crates/engine/tests/job/costs.rs`,
`a_call_whose_deadline_is_brought_forward_fails_by_then`. `python/tests/test_train.py`, `test_its_retries_outlast_deadlines_that_one_wait_for_a_core_has_shortened`.
`known_issue_the_first_long_wait_for_a_core_is_not_foreseen` and `known_issue_one_long_wait_for_a_core_fails_a_healthy_step`, in `deadlines.rs`, show what is left.

**Cost.** Availability: on a starved machine a step fails sooner, and a straggler has less time. With a deadline of 5 s, waits under 12 ms cost
nothing, and one of 4 s leaves the calls of the next 15 s only 1 s each. Healthy steps that need longer then fail. On a machine that stays starved, `train` takes up to 15 s longer over each of its later retries. The engine's thread is woken after a call more often than it was.
