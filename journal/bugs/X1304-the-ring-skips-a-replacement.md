# X1304: The liveness ring goes on skipping a server that is back

**State:** mended.

**How it showed.** By reading. A replacement that began while its successor was away watched the next server, and never the successor's own replacement. If those two servers
then went together, the nearer one's exit was seen by nobody.

**Cause.** A successor was chosen again only when it exited.

**Fix.** A rank goes back to its proper successor as soon as that has been replaced.

**Test.** `crates/graywire/src/driver/ring.rs`, `a_rank_that_began_while_its_successor_was_away_watches_the_replacement`.

**Cost.** None.
