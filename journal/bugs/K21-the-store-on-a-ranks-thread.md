# K21: A Rust program with no store command serves it on a thread, whose pause fences all

**State:** partly mended. With four servers the others now fail the step; with two servers of two ranks they are still fenced.

**How it showed.** Rank 2 served the store, and was paused past a deadline. Ranks 0, 1 and 3 got Fenced.

**Cause.** The pause takes the store with it. Ranks now fail a step without the store (A5), but that needs two deciders on different servers, and rank 2 seems to be its server's only one.

**Fix.** A5's. Nothing more was tried. The program could run itself again as the store, from a constructor; or a second rank of that server could be a decider.

**Test.** `crates/graywire/tests/store.rs`: `pausing_the_rank_on_whose_thread_the_store_runs_fences_no_other`, and `known_issue_pausing_that_rank_on_one_of_two_servers_fences_no_other`.

**Cost.** None.
