# LK14: A verdict never crosses a shrunk job

**State:** mended.

**Found by.** The testing of links.

**How it showed.** The last two of four hosts were killed, and the job shrank. An agent then named a link of node1. There was no re-plan, and `status` said `healthy` on both hosts.

**Cause.** News went to the servers 1, 2, 4, ... places on, and nobody replaced one that had gone. Drains and withdrawals go the same way.

**Fix.** The next rank that takes part stands in for one that has exited or been left out. When it does so it is sent all the verdicts, since some may have been lost with the other.

**Test.** `news_reaches_whichever_servers_remain`, in `crates/multipath/src/gossip.rs`, tries every subset of eight servers.

**Cost.** One more message for each contact that was left out, and a list of verdicts for each stand-in.
