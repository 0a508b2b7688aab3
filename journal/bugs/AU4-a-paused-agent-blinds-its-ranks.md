# AU4: A paused agent blinds its ranks

**State:** partly mended. A link with thin payload is probed whatever its agents say. One with more relies on that payload for up to 2 s.

**Found by.** A tester, on the unchanged programs of `feadc611`. `c39960d5` did not have it.

**How it showed.** A server's agent was stopped, and its cable then lost 1%. A job that summed 4 KiB every 50 ms took 2 to 4 s to leave it.

**Cause.** A rank believes for 2 s that [agents watch its link](../watched-links.md), and sends no trains meanwhile.

**Fix.** [That of AU3](AU3-agents-hide-a-sick-switch-from-a-light-job.md). Three real onsets in the same job then took 40 to 104 ms.

**Test.** `known_issue_moderate_payload_alone_shows_a_loss_late` in `crates/probe/tests/thin.rs` has what is left.
