# AS2: Keepalives are half of a large job's packets

**State:** mended.

**Found by** the run of 4,096 ranks, once the rig counted packets by kind. `c39960d5` has it too.

**How it showed.** With detection off and steps of 2 MB, 44 to 62% of a server's packets were TCP's. No budget knew of them, since the kernel sends them.

**Cause.** A server of eight ranks and eight NICs has 256 liveness connections, and both ends of each sent a [keepalive](ST9-an-exit-behind-a-stateful-firewall.md) every 2 s.

**Fix.** A rank has eight in every 2 s, however many connections it has, but none is idle for over 20 s (`watch/src/handshake.rs`).

**Test.** `a_ranks_keepalives_do_not_grow_with_its_connections`, in `crates/watch`.

**Cost.** With eight NICs, a firewall must remember an idle connection for 8 s in a large job, and for up to 20 s in a small one or with subgroups. It was 2 s. Linux's own remembers for five days.
