# RA2: A rank that is fenced until a resync still sends, and calls in subgroups

**State:** mended.

**Found by.** The testing of records of clients' requests.

**How it showed.** A shrunk job went back by `recover` at step 50, and was fenced. Its message was still received as step 10's, and a new subgroup summed the two steps.

**Cause.** Only that communicator's collectives read the fence.

**Fix.** Any other call by such a caller has every communicator need a step. To do so as the fence goes up would have refused the resync with no step that programs of one communicator may make.

**Test.** `crates/engine/tests/job/heard.rs`, `that_fence_stops_messages_and_subgroups_too`.

**Cost.** None.
