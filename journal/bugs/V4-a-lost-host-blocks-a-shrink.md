# V4: A shrink that has its quorum never succeeds (lost job)

**State:** open.

**Found by.** The testing of outcomes, shrinks and messages, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D100 and D24.
- **Trigger.** (a) One fault: rank 0's host is cut off between calls, in a job of four hosts. The job shrinks, but the subgroup (0, 2) cannot, though three of four deciders answer.
  (b) Two of four hosts are cut off while a broadcast waits for a straggler. The store and four of six deciders are left, and the job cannot shrink.
- **Showed** 5 of 5, in both forms, with three tries each; control 0 of 5.
- **Cause.** `engine/shrinks.rs:175` waits for the old epoch's close (`group/joins.rs:211`), which needs that communicator's own deciders and not the job's.
  In (a) it needs the store or the lost side; in (b) a call is in doubt, so `group/termination.rs:206` never closes. X3902 has this root, but lists neither case.
- **Fix.** Leave with a frozen vote and no close, and fence the member until a resync.
- **Elsewhere.** Under etcd, one fault does it to a subgroup of two servers whose first is cut off in mid-commit (2 of 2; 0 of 1 between calls).

**Test.** `audit/repros/views/V4-a-lost-host-blocks-a-shrink.py`.
