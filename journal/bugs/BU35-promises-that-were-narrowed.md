# BU27, BU30, BU31, BU33, BU35 to BU39, KN33, KN34, KN36: Promises that were narrowed, and misses that were understated

**State:** open. Each miss is in the known issues or in the guarantees' limits.

**Found by.** A reading of the documents' history against the journal.

**Cause.** After a failure the promise was reworded, or the known issues kept an older and milder figure.

| | The miss | Its record and test |
|---|---|---|
| BU27 | On a loaded machine, a loss of large frames was late in 23 onsets of 24 | [X3](X3-large-frames-and-hosts-alone.md), [A9](A9-hosts-alone-are-late.md) |
| BU30, KN36 | The outside check has never shown the 15%. Short calls, and jobs that processors limit, cost 1.3 to 1.4 | [R9](R9-short-calls.md) |
| BU31, BU35, KN34 | Neither the 200 ms nor the rate of false alarms has been shown under RDMA, and a loss of RoCE's packets alone is never named | No fix was tried. On a simulated NIC, `a_busy_link_that_loses_packets_of_both_kinds_is_named_in_time` holds, and `known_issue_a_loss_of_rdmas_packets_alone_is_never_named` is expected to fail |
| BU33 | A step that fails beside a very slow NIC names nobody | [KN31](KN31-a-very-slow-nic-is-not-named.md) |
| BU36 | A failed call's buffer is overwritten and restored, where it was untouched | [KN9](KN9-a-forked-child-inherits-a-mixture.md), [Z3301](Z3301-close-returns-before-an-input-is-restored.md). `known_issue_a_call_that_does_not_commit_overwrites_its_input_for_a_while` |
| BU37 | Five silent servers of 512 can stop a shrink | [X2406](X2406-a-minority-cannot-leave-out-the-silent.md). `known_issue_most_of_a_large_job_cannot_shrink_without_most_of_its_deciders` |
| BU38 | The loss of one host can need the launcher's word | [BU20](BU20-a-lost-quorum-needs-the-launchers-word.md), which is impossible. Its test asserts the refusal, and that without it a step commits twice |
| BU39 | `train` does not bring back a lasting thread's state | [KN2](KN2-state-that-cannot-be-seen.md). The case `BU39` in `test_train_replays.py` |
| KN33 | At 4,096 ranks, 6 gray links of 10 were left in time | It was not run again, since that takes many machines |
