# X5802: With switches, a step once failed beside a flapping link and a paused rank

**State:** open. It was seen once, in the last check, and has not been traced.

**How it showed.** In `flapping`, with `audit/run --seed 580955`, step 19 failed as "rank 5 stopped answering", though no fault then was grave. Earlier in that trial one rank was not seen to leave a flapping link. Every sum was right, and no outcome was split.

**Cause.** Not known. Several trials shared eight cores.

**Fix.** None was tried, since it was found after the last fixes.

**Test.** None that the suite runs. `audit/run --seed 580955 --only flapping` runs that trial.

**Cost.** None.
