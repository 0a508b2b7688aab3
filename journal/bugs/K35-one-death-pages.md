# K35: One death pages as several failures

**State:** mended. Its other half, the clock that is behind, is with S16.

**How it showed.** A rank that was in three communicators died once. `graywire_failures_total` rose by three, which is `StepsKeepFailing`.

**Cause.** The flight recorder counted each communicator's failure by itself.

**Fix.** Communicators that fail before any of them returns a result again are one outage. It counts as often as the one that failed most, and once more for each new
cause that is not recovery's own, so a job that keeps failing still pages. A first attempt excused only each communicator's first failure. A
replacement reads of all the old ones, so four deaths in real processes then counted 13, against 16 before.

**Test.** `crates/graywire/src/flight.rs`: `a_death_is_one_failure_however_many_communicators_it_fails`.

**Cost.** None.
