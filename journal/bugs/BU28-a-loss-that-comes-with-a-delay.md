# BU28: A loss that comes with a delay is never found by hosts

**State:** open.

**Found by.** A reading of [X9105](X9105-a-standing-queue-becomes-the-base.md), of whose fix it is the cost.

**How it shows.** In the simulator a link grows 6 ms longer as it begins to lose 0.5%. Hosts give no verdict.

**Cause.** A train that is over 4 ms late may have met a managed queue, so its losses do not count. The base round trip does not rise while a path loses probes.

**Fix.** None has been tried. A longer wire's delay is steady and a managed queue's is not, which might tell them apart.

**Test.** `known_issue_a_loss_that_comes_with_a_delay_passes_for_a_managed_queue`, in `lab/sim/tests/hosts_alone.rs`.
