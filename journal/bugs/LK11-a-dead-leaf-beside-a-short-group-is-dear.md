# LK11: A dead leaf beside a short last group costs 1.27

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** B3, D37. Limit 10 lists no such case.

**Trigger.** Five emulated servers of eight NICs are in groups of four and one. One leaf dies. The links allow 1.11, and steps are long.

**Shown** 2 of 2. In one group, which loses more links, it costs 1.13: 0 of 1.

**Cause.** Not traced. `plan/src/channels.rs:66` closes a channel only if every server has lost it.

**Fix.** Close it when most have.

**Test.** `audit/repros/links/LK11-a-dead-leaf-beside-a-short-group-is-dear.py`.
