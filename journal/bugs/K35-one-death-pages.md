# K35: One death pages as several failures

**State:** mended. Its other half, the clock that is behind, is with S16.

**How it showed.** A rank that was in three communicators died once. `graywire_failures_total` rose by three, which is `StepsKeepFailing`.

**Cause.** The flight recorder counted each communicator's failure by itself.

**Fix.** Communicators that fail before any of them returns a result again are one outage. A further one adds nothing if it has the same cause,
or one that recovery brings about. A second failure of the same communicator still counts, so a job that keeps failing still pages.

**Test.** `crates/graywire/src/flight.rs`: `a_death_is_one_failure_however_many_communicators_it_fails`.

**Cost.** None.
