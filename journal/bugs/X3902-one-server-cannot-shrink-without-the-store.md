# X3902: Most of a job cannot shrink without the store if it is all on one server

**State:** mended.

**Found by.** An attempt to break the fix of [K3](K3-no-shrink-while-the-first-host-is-away.md).

**How it showed.** The first server had one rank and the store, and lost power. The second had two ranks, and its shrink timed out.

**Cause.** A shrink first ended the epoch that it left, which without the store takes word from a second server.

**Fix.** [V4](V4-a-lost-host-blocks-a-shrink.md)'s. It was once rejected, since the first server would have gone on beside the second with its replacements. [Those are now barred](../one-step-once.md).

**Test.** `crates/engine/tests/job/doubles.rs`, `most_of_a_job_shrinks_without_the_store_though_it_is_one_server`.

**Cost.** Such a shrink takes 2 s.
