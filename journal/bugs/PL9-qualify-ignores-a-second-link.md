# PL9: `qualify` passes though the plugin has blamed a second link

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A standby NIC lost 0.5% all along, and was found only when the cut gave it load. The log blamed it, but the report left it out and ended in QUALIFIED.

**Cause.** `graywire.qualify` looks for verdicts on other links only before the cut.

**Fix.** None has been tried yet. It could look again at the end, on both servers.

**Test.** Expected to fail: `audit/repros/plugin/PL9-qualify-ignores-a-second-link.py`.
