# FB7: Standing warnings delay a new one

**State:** mended.

**Found by.** A tester, on the unchanged programs of 199013a5.

**How it showed.** While warnings stood for 3,000 prefixes, another leaf's gray link was left after 0.4 to 1.3 s.

**Cause.** The pages that went at once were those at each port's cursor.

**Fix.** The agent remembers what it has sent, and sends the pages that differ. It now takes under 0.1 s.

**Test.** `crates/agent/src/uplinks/tests/rules.rs`: `changed_warnings_go_first_and_take_no_more_pages_than_they_must`.

**Cost.** One more copy of the warnings while they change. A page that is lost still waits for its turn.
