# RA1: After any earlier replacement, a shrink or a new subgroup may need the store (lost job)

**State:** open.

**Found by.** The testing of outcomes, shrinks and messages, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D100 ("if most of them answer, a shrink needs no store"), D24 and B9. X3902 and V4 do not cover it: the survivors are on two or three servers, and the old epoch has closed.
- **Trigger.** Ranks are killed and replaced, and the job makes 100 good steps. The first host, with the default store, is then cut off. Every survivor gets `StepFailed`, and `shrink([0])` times out for as long as the store is away.
  With hosts of 1, 2 and 1 ranks, one earlier replacement does it. With four hosts of two, it takes the first rank of each surviving host, which a long job comes to.
  `--subgroup`: with one earlier replacement and only the store cut off, the job goes on, but a new subgroup of two servers never forms. That held for 2 of the 63 subsets of six ranks after one replacement, and 5 after five.
- **Showed** 3 of 3 for the shrinks and 2 of 2 for the subgroup; controls 0 of 3 each. Two random runs stalled in a way that fits it, which is how it was found.
- **Cause.** A new communicator replays every old `Exited` and `Replaced` (`groups.rs:34`). So its epoch 0 is troubled from birth, and long-standing members count as gone (`outcome/ledger.rs`, `apply`), although nothing ever ran there. That epoch needs a close.
  Without the store only a decider that is not gone can propose one (`group/routes.rs:116`, `group/bypass.rs:393`), and only if it is the last or another server has answered (`:345`). Here no decider is left, or those left share a server. A stalled subgroup's `status` showed epoch 0.
- **Fix.** Begin a communicator that has no record with the present processes and no trouble. Or let the replacements close an epoch in which no join can have committed.
- **Elsewhere.** By reading, a dropped subgroup that wakes after a replacement (`groups.rs`, `fetch`).

**Test.** `audit/repros/views/RA1-an-old-replacement-blocks-a-shrink.py`.
