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

**Test.** `crates/probe/tests/blame.rs`: `a_datagram_that_is_lost_on_the_way_that_is_not_tried_is_no_sign_of_a_queue` and `known_issue_on_busy_cores_a_heavy_loss_both_ways_is_late`. `crates/probe/src/session/tests.rs`: `two_losses_in_a_short_train_are_no_crowd`.

**Cost.** A void train gives no evidence.
