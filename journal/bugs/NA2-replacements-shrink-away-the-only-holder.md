# NA2: Replacements shrink away the only holder of the state, unwarned

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The one survivor was paused as it sent step 41's state. The replacements shrank it away, and committed step 0 with no `LeftOut`. It showed in 4 jobs of 4.

**Cause.** Only the replacements of a shrunk job remembered who had the state.

**Fix.** Every replacement does. In a whole job it is warned only if it shrinks the last holder away. If all the holders die and are replaced, the job starts afresh, as after any restart.

**Test.** `crates/engine/tests/job/histories.rs`, `replacements_that_shrink_away_the_only_holder_of_the_state_are_warned`.

**Cost.** That shrink raises `LeftOut` once.
