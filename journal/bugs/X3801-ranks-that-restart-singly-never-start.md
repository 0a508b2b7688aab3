# X3801: Ranks that restart one by one with a short timeout never start, and `init` outlasts it

**State:** partly mended. Ranks may still never meet if their restarts differ by more than their timeout, which cannot be avoided, or if those are longer than it and the store goes with rank 0.

**How it showed.** In `tempest-skippers` of `audit/check/run --seed 763620`, eight ranks give `init` 0.7 s, and each is started again when its `init` fails. The first try failed because two ranks said that they had no answer from the store.
All 292 calls of the next 40 s failed, and the longest took 1.93 s. That breaks D25, as [X1104](X1104-init-outlasts-its-timeout.md) did. That run's records are gone, so the waits below were found by reading, and which of them it met is not known.

**Cause.** A join needs every rank at one moment, and nothing brought ranks that had fallen out of step together again. With eight such ranks on two cores and one of them held back for 6 s, the job had not started after 30 s, and all were never inside `init` together for more than 0.13 s.
Long timeouts only need more ranks: with 600 s and restarts of 30 s, some twenty that are spread evenly leave no moment for a join. Each try was also slower than the last, since it took a round trip to the store for every earlier process of its rank.

These waits had no part in the timeout:

- To list the interfaces, which a start did eight times, takes the kernel's one lock for all changes to any network. Beside other tests that made and removed namespaces, one listing took 0.47 s, not counting waits for a core.
  A start that had lost its time there went on to ask the store with none left, and blamed that.
- The thread that watches for exits listed them too, as it began and at each change of a link. A close waited for that thread, and so did the news of a peer's exit.
- The lookup of `MASTER_ADDR`, the search of `/proc` for rivals, 2.6 s for a rival to leave, 4 s for the port of a store on a thread, the last pause before a lock, and 2 s for the job's files on leaving.
- A log that could not be written cost 1 s at every close, and a failed `init` closes two or three times. With a silent store, one such second makes the 1.93 s.

**Fix.** A process whose first join times out says so in the log. If its predecessor had done that too, the others of which that is true then give up, unless their timeouts are longer, and so all are started again together (`driver/restarts.rs`). The eight ranks then started in each of three runs, 9 to 14 s after the launch.
Ranks are sure to meet in this way if a restart takes less than their timeout, less its margins. Earlier claims are read in batches that double.

Eight real ranks with a timeout of 2 s, the last of them 9 s late, met 0.5 s after it came if restarts took up to 1.4 s. With restarts of 0 to 3 s, 2.2 to 2.6 s, or 1 to 6 s, they had not met after 70 s.
A rank can leave early but never stay late. So if restarts may differ by more than the timeout, they can keep two ranks apart whatever those do. The remedy is a timeout longer than a restart.

Restarts that are long and alike are mended too. A retry that finds in the log a whole timeout of another rank's since its predecessor left knows that a restart takes longer than that. If rank 0 is away [early in its time](X7103-leaving-early-locks-two-ranks-apart.md), it gives up then,
and so comes earlier each time until it overlaps with rank 0, and they fall into step. In the model, four ranks met from every phase that was tried, with restarts of up to three timeouts. That needs a store that outlives the ranks, since nothing is read or written while it is away.
A first version asked that rank 0 had given up before the retry came, and missed a rank 0 that was just leaving, each time round.

Whatever takes no timeout runs on a thread that the start can leave behind (`Countdown::within`), and the error says what it was waiting for. The other waits share the countdown. Links are followed on a thread of their own, for which nothing waits. The log is waited for once, and by a failed start for 0.2 s beyond its time.

**Test.** `crates/graywire/tests/join_timeout.rs`, `a_start_that_is_a_retry_gives_up_with_another_so_that_they_come_back_together` and `a_replacement_that_is_no_retry_outwaits_another_ranks_timeout`; the tests in `driver/restarts.rs` and `join/place.rs`;
`crates/graywire/tests/stalls.rs`, `a_kernel_that_does_not_list_the_interfaces_holds_up_no_start`, `nor_does_it_hold_up_the_news_of_an_exit_or_the_close` and `a_full_standard_error_holds_up_a_failed_start_only_briefly`. `known_issue_restarts_that_differ_by_more_than_the_timeout_can_keep_ranks_apart`, in `restarts.rs`, shows what is left. The waits of the third item have no test of their own.

**Cost.** Availability: a start that is a retry may end long before its timeout, which uses one of its launcher's restarts ([X4801](X4801-retries-are-spent-at-once.md)). A rival is given half of a short timeout to leave. One more thread and two descriptors for a rank on real interfaces. Format: a new kind of entry in the log.
