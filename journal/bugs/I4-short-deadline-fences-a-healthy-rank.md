# I4: A healthy rank is fenced because idle deciders keep another call's pace

**State:** open.

**Found by.** The testing of clients' records, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Needless failure.** Breaks B2, D12 and D225. It is of Z4202's kind, but is neither of its two cases.

**Trigger.** The store is paused. One call has a deadline of 0.3 s where the last had 60 s, and the deciders are late for it. Every rank runs and reaches every other. With 1 s it held.

**Seen** 6 of 6, and the control 0 of 3.

**Cause.** An idle decider takes its patience from its own last call (`group/mod.rs:319`), and waits 100 ms for the store (`group/bypass.rs:397`). The asker has only 67 ms from its alarm to its fence. A subgroup's first call has the same 100 ms.

**Fix.** Send the asker's remaining time with its evidence, and use the least.

**Test.** `audit/repros/history/I4-short-deadline-fences-a-healthy-rank.py`.
