# CB15: `status` loses a rank whose NICs all have new addresses

**State:** mended.

**Found by.** The testing of NICs that change their addresses.

**How it showed.** Once both of a host's NICs had new addresses, `status` could not reach its rank. Nor did a NIC answer that got its address after the start.

**Cause.** The control endpoint stayed on its first addresses.

**Fix.** It listens on each new one, and the directory follows the log's announcements of those.

**Test.** `tools/cli/tests/network/reports.rs`, `a_rank_answers_after_all_its_nics_have_new_addresses`.

**Cost.** None.
