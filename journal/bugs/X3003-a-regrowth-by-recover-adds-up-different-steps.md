# X3003: A shrunk job that grows whole by `recover` adds up different steps

**State:** mended.

**How it showed.** With four real ranks. Two shrank the others away and made five calls. The others got `LeftOut`, and did as python.md said: `recover`, and wait. The winners came back by `recover` too, and their sixth call was added to the others' first, OK on all four.
In jobs of engines the same befell members that had stopped at different calls of the shrunk communicator, though nobody was left out.

**Cause.** The count of calls goes on through a shrink, but the communicator that was left kept the count that it had. Going back to it forgot every call since.

**Fix.** A caller that has been given a shrunk communicator, and joins one that it comes from by anything but a resync, is fenced there until all resync (`engine/shrinks/detours.rs`). It is spared if it has not used the shrunk one,
or if all its calls there were OK and all who were left out have been replaced, since a replacement has no count. To carry the count back was considered. It would fail as many calls of the others, and a loop that retries would still add up different steps.
[X3901](X3901-callers-come-back-to-counts-that-are-out-of-date.md) has since made the rule general.

**Test.** `crates/engine/tests/job/inheritance.rs`, `winners_that_have_gone_on_cannot_come_back_by_a_recovery` and the two after it.

**Cost.** Availability: in those cases the job now needs `resync` to grow whole, where `recover` did. The fence shows at the first collective, not when `recover` returns.
