# X5201: On a crowded machine the laboratory's judge finds no cause for a step that a real cut failed

**State:** mended. It was a false alarm of the judge's.

**How it showed.** `a_split_a_stall_and_loss_under_load_reach_real_switches` failed once in eight runs, four at once beside six busy loops on three cores. A split of 3 s failed a step on all six ranks, 1,575 ms after its onset,
and the judge said that nothing explained it. The deadline was 2 s.

**Cause.** `patience` in `lab/judge/src/agreement.rs` asked that some rank have waited for the deadline less its plain margin and 100 ms, here 1,650 ms. But a rank that has had to wait for a core gives up sooner
([H2](H2-a-starved-rank-returns-late.md), [X2903](X2903-fenced-just-after-a-recovery.md)), and a history did not say so. That run had X2903's first, longer margin, with which a wait of 32 ms was enough. Without that it takes one of 63 ms.

**Fix.** After an error the worker records the longest wait for a core that its calls allowed for (`Act::Starved`, from `Communicator::allowed_wait`). The judge works out for itself what limit 2 of
`docs/guarantees.md` takes from that rank's patience for such a wait, and allows that much and no more. A disturbance must still have held the call up, and nothing more is allowed to a late return, a fence or a join.
To allow half of every deadline would be looser, and was not done.

Twenty runs of that scenario, four at once beside six busy loops on three cores, were each judged with and without the new entries. Without them three were blamed, whose longest waits were 108 to 113 ms; in the other
seventeen no wait was over 51 ms. With them none was blamed. The test itself then passed 24 of 24, beside ten loops.

**Test.** `lab/judge/tests/histories.rs`, `a_wait_for_a_core_explains_an_early_failure_only_as_far_as_it_shortens_the_deadline`: for five waits, zero among them, a failure one millisecond too early is caught, and so is one with no
disturbance. `crates/graywire/src/driver/deadlines.rs`, `a_wait_that_was_allowed_for_is_known_until_the_next_calls_begin`.

**Cost.** Format: a history may have a new kind of entry, which an older `graywire check` refuses. The judge takes the rank's word for its wait, which is the scheduler's count.
