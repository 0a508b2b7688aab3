# CN11: Static striping never leaves a dead NIC

**State:** open.

**Found by.** The testing of the connectors, at `7c2265bb`, whose lines are cited. No fix has been tried.

D68, D40. **4 of 4; control 0 of 4.**

- **Trigger.** `GRAYWIRE_STRIPING=static`, a setting meant for comparison, and a dead NIC. The plugin's job fails, as does the library's with detection off (1 of 1).
- **Cause.** `multipath/src/scheduler/stalls.rs:73` waits for a verdict, and `connections/handshake.rs:166` turns detection off.
- **Fix.** Refuse that pair, or resend from a stalled path.

**Test.** `audit/repros/connectors/CN11-static-striping-never-leaves-a-dead-nic.py`.
