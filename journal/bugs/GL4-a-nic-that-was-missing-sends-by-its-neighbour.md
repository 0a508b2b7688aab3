# GL4: A NIC that was missing at the start sends by its neighbour

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Two NICs were in one subnet, and one did not exist when the job started. Once it was back, `status` showed no link out, but its neighbour sent both shares. When the neighbour died, every step failed.

**Cause.** By reading: a socket cannot be pinned to a name that does not exist (`crates/net/src/socket.rs`). The pin is tried again only after a refused datagram, and within one subnet none is refused.

**Fix.** None has been tried yet. The socket could be pinned when the NIC returns, and send nothing until then.

**Test.** Expected to fail: `audit/repros/links/GL4-a-nic-that-was-missing-sends-by-its-neighbour.py`.
