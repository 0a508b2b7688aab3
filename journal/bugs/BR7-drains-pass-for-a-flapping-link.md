# BR7: Drains pass for a flapping link

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Three drains of a healthy link raised `LinkFlaps`, whose remedy is to change the cable.

**Cause.** `crates/graywire/src/flight.rs` counts every exclusion of a link, an operator's too.

**Fix.** None has been tried yet. It could count only a judge's.

**Test.** Expected to fail: `audit/repros/operations/BR7-drains-pass-for-a-flapping-link.py`.
