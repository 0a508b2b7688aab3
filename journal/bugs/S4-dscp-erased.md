# S4: The agent erases DSCP 5 and 7 from other people's traffic

**State:** mended, but for the first frames of a clash, which is impossible.

**How it showed.** If the sender's agent had no eBPF, its neighbour zeroed the field for ever, and nothing was logged.

**Cause.** A port asked for unmarking whether or not it could mark, and only one that marked could see a clash.

**Fix.** It asks only if it can colour and has no clash, and clashes are counted whether or not it is marking. Once it stops asking, its neighbour goes on for 64 ms, for the colours in its queue, and not for a second.

**What is impossible.** While colours are in use, 66 kinds of frame cross the link in a field of 64 values, so two kinds must look like colours, whichever are chosen. The first such frames are what shows the clash. `--counting counters` alters none.

**Test.** `crates/agent/tests/link`: `nothing_is_erased_for_a_neighbour_that_cannot_colour`, and
`no_dscp_is_erased_once_a_clash_is_known`. What is left is `known_issue_the_first_frames_of_a_clash_lose_their_dscp`.

**Cost.** Colours begin one round later. At a clash, frames that have queued for over 64 ms keep their colours.
