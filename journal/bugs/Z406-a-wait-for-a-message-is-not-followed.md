# Z406: A rank that waits for a message from a stalled one is blamed

**State:** open.

**How it showed.** Rank 7 is paused, rank 6 waits for its message, and rank 4 waits for rank 6 in a collective. Rank 4's error names rank 6. A pipeline's stages wait in this way.
An exit is passed on there too, so it takes a rank that is paused, cut off or late.

**Cause.** The [first cause](../first-cause.md) of a wait comes from the progress probe, which runs only for collectives. A receive that times out names nobody, so its rank has no excuse when it then leaves.

**What would mend it.** The oldest receive from a named sender that has a deadline would ask that sender at the probe's interval, as a collective asks its neighbours. The answer or the silence is a `Holdup`, and a timeout makes that the rank's failure.
A receive that is only posted ahead has no deadline, and must excuse nobody.

**Test.** `known_issue_a_wait_for_a_message_is_not_followed`.
