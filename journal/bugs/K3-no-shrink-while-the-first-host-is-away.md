# K3 (the shrink): Survivors cannot go on while the default store's host stays away

**State:** mended, for survivors that are most of the job. For half or fewer it is impossible.

**How it showed.** The master's machine lost power. Both healthy ranks were fenced, and could not leave it out.

**Cause.** Only the store could fail a call, which is mended (A5). A shrink was claimed in the log, so that only one side of a cut goes on, and the default store runs only on the master's machine.

**Fix.** The ranks now choose the winner themselves, and a majority needs no store (X1501). The second of two servers cannot tell a dead first from one that is cut off and has gone on, so it waits for it.

**Test.** `crates/graywire/tests/store.rs`, `survivors_shrink_while_the_first_host_stays_away`; `crates/engine/tests/job/shrinks.rs`, `most_of_a_job_shrinks_without_the_store_and_tells_the_rest_when_they_ask`.

**Cost.** See X1501.
