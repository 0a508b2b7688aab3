# Z406: A rank that waits for a message from a stalled one is blamed

**State:** mended.

**How it showed.** Rank 7 is paused, rank 6 waits for its message, and rank 4 waits for rank 6 in a collective. Rank 4's error named rank 6. A pipeline's stages wait in this way.

**Cause.** The [first cause](../first-cause.md) of a wait came from the progress probe, which runs only for collectives. A receive that timed out named nobody, so its rank had no excuse when it then left.

**Fix.** A send or a receive that has a deadline [asks its peer](../first-cause.md#waits-for-messages), and the answer or the silence is its rank's excuse. Where that shows nothing, no rank is named.

**Test.** `a_wait_for_a_message_is_followed`, and `crates/engine/tests/job/pipelines.rs`.
