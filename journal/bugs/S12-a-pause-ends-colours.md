# S12: One agent's pause ends colours on other ports, for good

**State:** mended.

**How it showed.** A paused agent's colours leaked through the bridge, whose agent took them for other traffic's and never coloured that
port again.

**Cause.** Marking outlasted the neighbour's unmarking, and only a new neighbour cleared a clash.

**Fix.** The programs alter frames only under a lease that each tick renews: marking ends 0.5 s after the last, and unmarking 2 s after. A
clash lapses once such traffic has been gone for 4 s, and four times as long after each relapse.

**Test.** `tools/cli/tests/agent/verdicts.rs`: `a_paused_agent_stops_altering_frames`. `crates/agent/tests/link`:
`colours_come_back_after_a_clash_but_never_while_it_lasts`.

**Cost.** A coarse clock is read for each frame that is altered. Other traffic with those DSCPs that comes back after a long gap loses them
for a second again.
