# Z4103: A model with a restart reaches no OK call after a resync

**State:** mended.

**Found by.** Running the ignored model checks. Every property of safety held in its 1,799,350 states, but the check also demands a state in which a call is OK after a resync, and found none.

**Cause.** The model allowed one freeze. One ends the old process's epoch, and the resync needs a second, to end that in which the replacement first joins.

**Fix.** After a restart, a resync has one freeze more. That keeps every old state. Two freezes for any purpose were tried first, and the search had not ended after 40 minutes of processor time.

**Test.** `cargo test -p graywire-engine --test model -- --ignored such_callers_with_two_calls`. It passes, in 55,028,780 states.

**Cost.** That test takes 52 minutes of processor time.
