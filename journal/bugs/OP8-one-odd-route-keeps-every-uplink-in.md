# OP8: One odd route keeps every uplink in

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** If any route had `congctl`, no uplink was ever taken out.

**Cause.** The netlink crate could not parse that attribute, and one bad message failed the whole list.

**Fix.** The agent reads only the attributes that choose a path, and copies the others that a detour needs as bytes. So a learnt route with `congctl` gets its detour too. A detour that the kernel refuses no longer takes the others with it.

**Test.** `crates/agent/src/linux/routes/tests.rs`: `routes_of_every_form_get_detours_beside_odd_ones_and_then_need_no_change`.

**Cost.** The agent has a parser of its own, which the `netlink` fuzzer drives, in place of `netlink-packet-route`.
