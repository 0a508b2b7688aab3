# OA14: `--clear` at the link's other end says "withdrawn", and the verdict stands

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited.

Wrong report; D52. *Cause.* `outsiders.rs:20-24` confirms though it holds no submission.

**Fix.** An agent that holds no submission passes the withdrawal to its neighbour, by every way that it has, until the neighbour holds nothing against the link.
The message names the neighbour's latest query, and ends only what was submitted before that. So a replay changes nothing.

**Test.** `tools/cli/tests/agent/kept.rs`: `a_submission_is_withdrawn_at_the_links_other_end`.

**Cost.** One more kind of message. An older agent counts it as malformed, and keeps the verdict.
