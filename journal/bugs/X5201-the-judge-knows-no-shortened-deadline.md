# X5201: On a crowded machine the laboratory's judge finds no cause for a step that a real cut failed

**State:** open. It is a false alarm of the judge's, and no fix of the judge has been tried.

**How it showed.** `a_split_a_stall_and_loss_under_load_reach_real_switches` failed once in eight runs, four at once beside six busy loops on three cores. A split of 3 s failed a step on all six ranks, 1,575 ms after its onset,
and the judge said that nothing explained it. The deadline was 2 s.

**Cause.** `patience` in `lab/judge/src/agreement.rs` asks that some rank have waited for the deadline less its plain margin and 100 ms, here 1,650 ms. But a rank that has had to wait for a core gives up sooner
([H2](H2-a-starved-rank-returns-late.md), [X2903](X2903-fenced-just-after-a-recovery.md)), and a history does not say so. That run had X2903's first, longer margin, with which a wait of 32 ms was enough. Without that it takes one of 63 ms.

**Fix.** None yet. The worker should record how far each call's deadline was shortened, and the judge allow that much and no more. To allow half of every deadline would be looser, and was not done.

**Test.** None. A history cannot yet hold what tells this run from one that failed too early.

**Cost.** None.
