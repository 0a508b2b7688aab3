# X4904 = X4905: A healthy rank is named beside three lost servers, or for a server that was cut off

**State:** mended. A name is still only the likeliest.

**How it showed.** In forgetful seed 5697, three servers of seven and the store are lost, and a fourth is said to have stopped answering (X4904).
In leisurely seed 45002761 a server is cut off as a commit comes down. When it returns, the root is named (X4905). That seed passes since its server has a witness, and failed again with four servers.

**Cause.** In the first, three of the four servers that the rank pings were dead, so it found its own NIC unreachable. Four servers had reported the root silent, but without the store their replies came after the first freeze, and so its absence counted for half.
In the second, the cut server's ranks reported both their own NICs and the root's silence. [K30](K30-an-error-names-a-healthy-rank.md)'s rule discards the first unless another server has written a report. The rest were idle, and the root chose the cause before it had read its own reply.

**Fix.** A rank that three servers report silent, and that has neither reported nor replied, is taken for gone. A member that replies that nothing was wrong with it counts itself as running at once.

**Test.** `lab/sim/tests/known_failures.rs`, `a_rank_that_many_servers_miss_is_named`. `lab/sim/src/campaign/doctored.rs`, `an_idle_root_does_not_name_itself_for_a_server_that_was_cut_off`.

**Cost.** None.
