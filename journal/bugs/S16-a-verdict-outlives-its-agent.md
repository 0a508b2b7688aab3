# S16, K35: A verdict outlives its agent, and a clock that is behind voids a verdict or a drain

**State:** mended.

**How it showed.** Once a link's owner had closed, the agent's verdict on it was never withdrawn. An order or a replacement whose clock was
behind the last version was ignored.

**Cause.** Only the owner spoke for a link, and versions were wall-clock times alone.

**Fix.** The server's first running rank speaks for a link whose owner has exited. The speaker corrects any verdict of the agent's that
differs from what its agent says, with a higher version. A rank likewise raises an order's version above the last that it knows of. K35's
other half, that one death pages as several failures, has [a file of its own](K35-one-death-pages.md).

**Test.** `tools/cli/tests/agent/verdicts.rs`: `another_rank_speaks_for_a_link_whose_owner_has_left` and
`an_order_from_a_clock_that_is_behind_is_obeyed`.

**Cost.** None.
