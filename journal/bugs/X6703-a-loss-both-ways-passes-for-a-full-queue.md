# X6703: A loss in both directions passes for a full queue, and the link stays

**State:** partly mended. On busy cores a loss of 5% or more each way is still at times late, or missed.

**Found by.** A developer who traced every train of probes in the check's `direct-onsets`. Few of the check's onsets lose both ways.

**How it showed.** With real ranks on busy cores, a link that lost 5% each way was still in service after 700 ms in 5 onsets of 10, and one that lost 2% in 2 of 10.

**Cause.** A path that passes for congested gives evidence only by probes that met empty queues, which on busy cores none seem to. Its short trains then keep losing, and so the spell never ends. Three things began one with no queue at all.

| What passed for a full queue | Fix |
|---|---|
| On the way that a test does not try, some forty probes share a datagram, and are lost together. The simulator loses frames singly, so it could not show this | The reflector's count tells which way a run was lost. If that is the way that a train does not try, the train is void |
| Two lost probes in a train of eleven are over a sixth | A crowd of small probes must also be over three |
| A heavy loss crowds some train by chance | None that could be kept |

**Failed attempts.** For the third cause, one crowded train only discarded its reflector's evidence, and the spell began with a second within 500 ms. With all three changes, none of 30 real onsets stayed, where 8 had, and those of 5% took 247 ms at worst.
But each form of it broke a test. For all trains, it hid a loss of all large frames on one seed. For all but large probes that were mostly lost, it left a healthy link in `shallow_queues_that_count_bytes_take_no_link_out`. For small probes alone, it failed `nor_do_5000_such_drops_a_second`.
To ask for over three of large probes too left a link in 8 runs of 48 with queues of 4,000 bytes ([X4401](X4401-queues-of-under-three-packets.md)), against 4, and found no more losses.

**What is left.** With real ranks, the first fix and A9's discarded restart of tests, 3 of 20 onsets of 2 and 5% stayed, where 7 had. The two together were not measured so. On the model's busy cores, about 3 onsets of 40 are late at 5% each way, 6 at 10%, and 25 at 20%.

**The second attempt.** A review proposed that a loss must not renew the spell that hides it, unless the train was later than the server's other NICs' are. That changed nothing, since the first spell alone outlasts the 200 ms.
A trace showed what begins one. Four in five began with a train of large probes that had lost two to four by chance, though the path was already losing small ones singly.

| Late onsets of 60, on the model's busy cores | 5% each way | 10% | 20% | 10% down | 20% up | 40% down |
|---|--:|--:|--:|--:|--:|--:|
| Before | 4 | 10 | 13 | 3 | 3 | 6 |
| To renew a spell takes more delay than the other NICs have | 4 | 10 | 13 | 3 | 3 | 6 |
| A crowd of small probes takes that delay | 4 | 11 | 11 | 3 | 3 | 9 |
| A crowd must be lost in one direction | 2 | 7 | 11 | 3 | 3 | 6 |
| **After a train that lost small probes in three places, a spell takes a second crowded train** | 1 | 0 | 2 | 0 | 0 | 2 |

The last is [this patch](X6703-second-crowd.patch). It differs from the failed attempts above in that a path with no such losses is treated as before. The rule was chosen on those seeds, and judged on fresh ones.

| Fresh seeds | Before | After |
|---|--:|--:|
| Late at 20% each way, of 40 | 6 | 0 |
| A link left beside queues of 4,000 to 6,500 bytes, of 90 | 0 | 0 |
| A link left when all lose 5 to 30% for 300 ms ([X3503](X3503-loss-that-rises-everywhere.md)), of 600 | 121 | 132 |
| The same in repeated bursts, of 96 | 56 | 53 |

**It is not applied.** With it, `flows_leave_a_spine_that_loses_much_or_everything` failed: steps cost 2.19 times at 10%, against a limit of 1.5. That was not traced, and the test was not run on the same code without the patch.
The prober's other tests passed, as did the rest of `hosts_alone.rs`, `direct.rs` and `known_failures.rs`. The other simulated tests were not run, nor were real ranks.

**Test.** `crates/probe/tests/blame.rs`: `a_datagram_that_is_lost_on_the_way_that_is_not_tried_is_no_sign_of_a_queue` and `known_issue_on_busy_cores_a_heavy_loss_both_ways_is_late`. `crates/probe/src/session/tests.rs`: `two_losses_in_a_short_train_are_no_crowd`.

**Cost.** A void train gives no evidence.
