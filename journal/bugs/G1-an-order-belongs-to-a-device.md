# G1, G2, G19: A replacement erases a drain, loses one, or takes one to another machine

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** A spare's drain was erased by the undrain of the machine that it replaced (G1). A drain followed its rank to the spare (G2). A drain was not kept if its rank restarted in place, if the operator's clock was behind, or if the job had one server (G19).

**Cause.** Orders named links by the job's numbers. A replacement guessed from the time of day which were for another machine. A job of one server kept nothing.

**Fix.** An order's version ends in a mark of its device, and a machine takes only those with its own mark: see [orders-and-devices.md](../orders-and-devices.md). A job of one server keeps drains too. The first fix knew a device by its IP address, so a spare that took the addresses over passed for it. The roster now has each card's hardware address too.

**Test.** `tools/cli/tests/network/drains.rs`, such as `a_spare_with_the_same_addresses_takes_over_no_drain`.

**Cost.** A rank that moves sends one verdict for each of its links. The files are unchanged. A job of one server with several NICs has one more thread a rank. The roster lists each machine's name and cards. A container that gets a new random MAC address has a new card, and so no drain.
