# X8401: A replacement takes no attempt for the latest if the store is away, or has forgotten

**State:** mended. It is a hole in the fix of [X7602](X7601-attempts-cost-a-job-its-head.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A replacement that torchrun had not started never found its job, and the survivors timed out. Either rank 0 and the store's disk had both been lost, or the store was down for the first 4 s of its start.

**Cause.** Only rank 0 kept the attempt listed. And the replacement looks once, for 2 s, since that connection does not fail over to another NIC.

**Fix.** The list is in a directory that every client of the key can use, whatever its attempt. So the client that takes a rank's place looks there, and it waits for the store on every NIC.
Every rank lists its attempt by an ordinary claim, which any survivor gives back to a store that has lost it. A replacement that has found the list empty starts again if an entry comes while it waits (`join/attempts.rs`).

**Test.** `python/tests/test_attempts.py`: `test_a_replacement_finds_the_latest_attempt_in_a_store_that_is_late`, and `test_any_rank_keeps_its_attempt_listed_for_a_replacement_that_comes_before_the_refill`.

**Cost.** A rank with an attempt makes two or three more requests of the store as it starts, and checks one or two more entries when it reconnects. No rank keeps a second connection any more.
