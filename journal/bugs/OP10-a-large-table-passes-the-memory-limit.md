# OP10: A large routing table takes the agent past its own memory limit

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** With 40,000 routes by 32 next hops and no fault, the agent took 312 MiB. Its unit allows 256.

**Cause.** It kept every learnt route's parsed message, and read them all every 8 s.

**Fix.** Routes with the same next hops share them, so each takes 48 bytes in a tree. The routes are read once at the start, and then only while there is a verdict or a warning. The same agent takes 33 MiB.

**Test.** `crates/agent/src/linux/routes/tests.rs`: `routes_with_the_same_next_hops_share_them`.

**Cost.** None.
