# X8801: A rank that learns of its joins late gets one warning for the ends of several processes

**State:** mended.

**Found by.** The random callers of `message_fuzz.rs`, in a wider range of seeds.

**How it showed.** In seed 264 a rank heard no frames while a peer was replaced three times. Each of its recoveries was OK, but only once that peer's process had ended again. Two of those processes had sent it messages, which were lost.
It had one error, for the first end, and then received the last process's message with no other.

**Cause.** One warning does for all the processes that come and go during a recovery. The recovery counted as over only once the rank was joined with a process that still ran.

**Fix.** Each join that is learnt of renews the warning for every member whose process of that join has ended, and lets the next end warn again (`renew_warnings`).
A first form did so only if the epoch had ended, and missed this seed, where it was still ending.

**Test.** `crates/engine/tests/job/message_fuzz.rs`, `nor_after_joins_that_were_learnt_of_late`. No other seed up to 3,000 shows it.

**Cost.** A caller that had a receive refused while it recovered may get a second error for the same end.
