# OP12: A NaN in every step is said to have passed

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Under DDP with a `GradScaler`, one rank had a NaN in one layer's gradient in every step, so every update was skipped. `status` called the job healthy 24 to 29 times in 30, and `BadNumbers` could not fire.

**Cause.** In `crates/control/src/numbers.rs`, a spell of bad numbers ends with the next sound call of the same length. Buckets of one size make such a call within every step.

**Fix.** None has been tried yet. A spell could count as lasting while bad calls keep coming.

**Test.** Expected to fail: `audit/repros/operations/OP12-a-nan-in-every-step-is-said-to-have-passed.py`.
