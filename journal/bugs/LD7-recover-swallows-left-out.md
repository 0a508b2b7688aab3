# LD7: PyTorch's `recover` swallows the warning of lost steps

**State:** mended.

**Found by.** The following up of other tests' leads.

**How it showed.** A subgroup shrank a paused rank away, committed 40 steps, and had both its members replaced. All went on from step 10.

**Cause.** The engine gave the warning once, and a hidden join took it. A join of a communicator that had ended for good used it up too.

**Fix.** Every join is refused until a caller has been handed that error, and the hidden joins raise it.

**Test.** `python/tests/test_errors.py`, `test_a_recovery_raises_a_subgroups_warning_of_lost_steps`. The engine's `heard.rs` has both causes.

**Cost.** None.
