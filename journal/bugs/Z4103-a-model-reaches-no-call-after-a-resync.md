# Z4103: A model with a restart reaches no OK call after a resync

**State:** open.

**Found by.** Running the ignored model checks. Every property of safety holds in its 1,799,350 states, but the check also demands a state in which a call is OK after a resync, and finds none. So it says nothing about such calls. The model without a restart does reach them.

**Cause.** Not traced. It is not known whether the model's bounds are too small for today's joins, or something keeps the protocol from getting there.

**Fix.** None yet.

**Test.** `cargo test -p graywire-engine --test model -- --ignored such_callers_with_two_calls`
