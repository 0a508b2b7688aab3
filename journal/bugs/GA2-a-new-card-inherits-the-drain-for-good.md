# GA2: A new card inherits the drain for good

**State:** open.

**Found by.** The testing of the fixes for drains and local users, one of which caused it. The older bug was worse.

D290 (until the card is replaced). **New: 7c2265bb held, 2 of 2.**
- **Trigger.** A link is drained, its rank is killed, the card gets another MAC address, and the rank restarts in place. The next job holds the new card drained too.
- **Cause.** `has_moved` goes by IP addresses, so the card has the mark `FIRST`, and the job's order is written to its file. The documents admit this for a machine with the same addresses, but still promise that a new card ends a drain.

**Test.** `audit/repros/operator/GA2-a-new-card-inherits-the-drain-for-good.py`.
