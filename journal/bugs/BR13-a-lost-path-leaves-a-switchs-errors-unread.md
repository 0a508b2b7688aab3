# BR13: A lost gNMI path leaves a switch's errors unread

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A switch gave `in-crc-errors`, and later refused that path. The watcher logged that it now used the interfaces' own counts, but a link that lost 0.5% was never named.

**Cause.** The last value of the failed stream is kept, and `crates/gnmi/src/counters.rs` prefers it to `in-errors`.

**Fix.** None has been tried yet. A stream's counters could be forgotten when it fails.

**Test.** Expected to fail: `audit/repros/operations/BR13-a-lost-path-leaves-a-switchs-errors-unread.py`.
