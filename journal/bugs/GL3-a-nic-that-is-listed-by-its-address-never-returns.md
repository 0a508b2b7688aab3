# GL3: A NIC that is listed by its address never returns

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** `GRAYWIRE_INTERFACES` listed addresses, and one was missing at the start. Ten seconds after it was back, its NIC still carried nothing. When the server's other cable was pulled, steps failed. NICs that were listed by name returned.

**Cause.** `crates/net/src/interface.rs` makes a dead rail whose name is the text of the address, and then waits for an interface of that name.

**Fix.** None has been tried yet. Such a rail could wait for its address on any interface, and then take that interface's name.

**Test.** Expected to fail: `audit/repros/links/GL3-a-nic-that-is-listed-by-its-address-never-returns.py`.
