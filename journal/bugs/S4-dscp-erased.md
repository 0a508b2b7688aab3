# S4: The agent erases DSCP 5 and 7 from other people's traffic

**State:** partly mended. In the second after a clash begins they are still erased, as they cannot be told from colours.

**How it showed.** If the sender's agent had no eBPF, its neighbour zeroed the field for ever, and nothing was logged.

**Cause.** A port asked for unmarking whether or not it could mark, and only one that marked could see a clash.

**Fix.** It asks only if it can colour and has no clash, and clashes are counted whether or not it is marking.

**Test.** `crates/agent/tests/link`: `nothing_is_erased_for_a_neighbour_that_cannot_colour`, and for that second
`known_issue_no_dscp_is_erased_once_a_clash_is_known`.

**Cost.** Colours begin one round later.
