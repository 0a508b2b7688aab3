# S7: A trickle of broadcasts blinds every agent on the LAN

**State:** mended.

**How it showed.** With 1,000 small broadcasts a second, a loss of 0.5% was not named in 20 s.

**Cause.** Frames of an unknown protocol add to `rx_dropped`, which excused each round and reset the count of silence. And any frame with
the probes' EtherType counted as a probe.

**Fix.** Both packet sockets take only the nearest-bridge address. A third counts frames of protocols that the kernel has no handler for,
and they are taken out of `rx_dropped`. To ignore `rx_dropped` would have condemned links whose drivers count a full ring there, and to
excuse only as many losses as discards would have left 8 a round excused. A real discard still excuses its round, unless the
kernel leaves the strays out of `rx_dropped` and the driver counts a full ring there: it may then be taken for one. That has not been tried.

**Test.** `tools/cli/tests/agent/verdicts.rs`: `broadcasts_neither_excuse_rounds_nor_pass_for_probes`.

**Cost.** One more socket a port, and a short filter on each frame that arrives; not measured.
