# AU3: Agents hide a sick switch from a light job

**State:** mended.

**Found by.** A tester, on the unchanged programs of `feadc611`. `c39960d5` did not have it.

**How it showed.** With agents, a job that summed 4 KiB every 50 ms took 3 s or more to leave a leaf that dropped 1% inside. It had taken 42 to 359 ms.

**Cause.** On [a watched link](../watched-links.md) only payload could show such a loss, however little of it there was.

**Fix.** A watched link whose payload is under 400 frames a second is probed like any other (`Allowance::is_thin`). A link with no payload, a resting job and a scarce path send what they did.

**Test.** `a_watched_link_with_little_payload_is_still_found_in_time` in `crates/probe/tests/thin.rs` takes 21 to 141 ms. Seven of its eight seeds had no verdict in 2 s before. Four real onsets took 37 to 432 ms, on a loaded machine.

**Cost.** Such a job sends as many probes as it would with no agents. Just above 400 frames a second, payload alone still takes about half a second to lose two frames at 1%, and twice that at 0.5%.
