# X1304: The liveness ring goes on skipping a server that is back

**State:** mended.

**How it showed.** By reading. A replacement that began while its successor was away watched the next server, and never the successor's own replacement. If those two servers
then went together, the nearer one's exit was seen by nobody.

**Cause.** A successor was chosen again only when it exited.

**Fix.** A rank watches the nearest server that runs, and chooses again after each exit and replacement. At first it went back only to its proper successor, and so still skipped the second of two that were away.

**Test.** `crates/graywire/src/driver/ring.rs`, `a_rank_that_began_while_its_successor_was_away_watches_the_replacement` and `whichever_servers_go_and_come_the_next_one_that_runs_is_watched`.

**Cost.** None.
