# LK14: A verdict never crosses a shrunk job

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** B3, D35, D50.

**Trigger.** The last two of four hosts are killed, and the job shrinks. An agent names a link of node1. There is no re-plan, and `status` says `healthy` on both hosts.

**Shown** 3 of 3. If node1 and node3 are lost instead: 0 of 2.

**Cause.** `multipath/src/gossip.rs:81`: news goes to the servers 1, 2, 4, ... places on. Nobody replaces one that has gone.

**Fix.** Count among the servers that remain. **Elsewhere:** drains and withdrawals.

**Test.** `audit/repros/links/LK14-a-verdict-never-crosses-a-shrunk-job.py`.
