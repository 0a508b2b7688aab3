# FB2: A leaf of many prefixes is left late

**State:** mended.

**Found by.** A tester, on the unchanged programs of 199013a5.

**How it showed.** A leaf with 2,000 prefixes had a gray uplink. The far leaf moved the last after 0.95 s.

**Cause.** Four pages of 32 warnings went at once, and then one every 16 ms.

**Fix.** Changed pages go at once and in each tick until all have gone: 32 a port, falling to 4 with 64 ports or more. The last prefix now moves 0.02 s after the first.

**Test.** `crates/agent/src/uplinks/tests/rules.rs`: `changed_warnings_go_first_and_take_no_more_pages_than_they_must`.

**Cost.** Up to 256 more queries in a tick, or 512 with 128 ports. With 64 ports, 2,000 prefixes should take 0.13 s, which was not measured.
