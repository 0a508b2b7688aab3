# LM2: A failure costs the square of the subgroups that have a call open

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Three ranks had one small call open in each of 2,000 subgroups, and one was paused. The others' calls ended in `Fenced`, 3 s after a deadline of 10 s. The same calls in 20 subgroups failed in time.

**Cause.** Every entry of the log is shown to every active communicator (`crates/engine/src/engine/log.rs`), and each failed epoch scans all outstanding messages (`crates/multipath/src/router.rs`). One turn of the engine does all of that.

**Fix.** None has been tried yet. An entry could go only to its own communicator, and a turn could read a bounded number.

**Test.** Expected to fail: `audit/repros/limits/LM2-a-failure-costs-the-square-of-the-busy-groups.py`.
