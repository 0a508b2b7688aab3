# OG1, OG3: A sound pin is lifted, and a drained NIC keeps the payload

**State:** mended, by undoing their cause.

**Found by.** The testing of the fix of [OF11](OF11-a-replacement-on-another-nic-has-a-link-condemned.md), which caused them.

**How it showed.** Each rank named one NIC, and a server moved to a spare. `drain node0:nic0` then succeeded, but nic0 kept half of the payload or all, and to pull it could block the job.

**Cause.** That fix lifted a NIC's pin if the NIC did not seem to lead to a peer's new address. It seemed so if the NIC had no address just then (OG1), or if the spare was in another rack and the routing table preferred another NIC's default route (OG3).

**Fix.** No pin is lifted. To spare a NIC that has no address mended OG1 alone, and was not kept.

**Test.** Both of the finder's real jobs held after the undoing. The suite has no test of them, since the code is gone.

**Cost.** OF11 is open again.
