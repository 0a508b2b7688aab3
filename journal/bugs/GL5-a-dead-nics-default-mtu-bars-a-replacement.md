# GL5: A dead NIC's default MTU bars every replacement

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** In a job with an MTU of 9,000, a server came back with one cable dead. That NIC had no address, and an MTU of 1,500. Each replacement there exited, saying that the job's datagrams exceed its MTU.

**Cause.** `crates/graywire/src/driver/ports.rs` takes the least MTU of all listed interfaces that exist, dead ones included.

**Fix.** None has been tried yet. It could count only those that have an address.

**Test.** Expected to fail: `audit/repros/links/GL5-a-dead-nics-default-mtu-bars-a-replacement.py`.
