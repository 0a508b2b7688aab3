# Z1101: A stage that leaves after a fault is blamed for leaving

**State:** mended.

**How it showed.** In two pipelines of four stages, rank 7 was killed, and each caller closed on its first error. Rank 4's receive said that rank 2 had exited. With server 3 cut off and callers that crash, four ranks named ranks 0 and 1.

**Cause.** There were four.

- A send or a receive whose peer had closed in good order named that peer, whatever had failed the communicator first.
- A communicator that had carried only messages did not count as relied on, so a stage that its launcher ended had no excuse.
- A failure lapsed only when a collective succeeded. A stage that went on with messages alone would have hidden its own death behind it for good.
- A decider that is cut off still reads an exit in the store, but never gets the excuse that came before it, and its close may be the first.

**Fix.** After a close that is not orderly, transfers give that close's cause. Messages count in both rules. A member whose whole server reaches no other gives its own name for an exit or an abandon that comes with no excuse.

**Test.** `crates/engine/tests/job/pipelines.rs`: `every_stage_names_the_rank_that_was_killed`, `..._server_whose_links_are_dead`, `a_stage_that_its_launcher_ends_...` and `a_stage_that_has_gone_on_...`. The last was written after its fix.
