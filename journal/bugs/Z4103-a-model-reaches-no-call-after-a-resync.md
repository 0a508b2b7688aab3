# Z4103: A model with a restart reaches no OK call after a resync

**State:** open.

**Found by.** Running the ignored model checks. Every property of safety holds in its 1,799,350 states, but the check also demands a state in which a call is OK after a resync, and finds none. So it says nothing about such calls. The model without a restart does reach them.

**Cause.** Not traced. It is not known whether the model's bounds are too small for today's joins, or something keeps the protocol from getting there.

**Fix.** None yet.

**Test.** `cargo test -p graywire-engine --test model -- --ignored such_callers_with_two_calls`

**Traced by reading.** The model allows one freeze. One ends the old process's epoch, and the resync needs a second, to end that in which the replacement first joins. So the bound is too small, and jobs of engines do reach such calls. With two freezes the search had not ended after 40 minutes of processor time, so the check is unchanged.
