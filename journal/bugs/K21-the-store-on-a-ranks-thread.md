# K21: A Rust program with no store command serves it on a thread, whose pause fences all

**State:** mended. A rank that is alone on one of two servers takes that server with it, which is A5's unavoidable case.

**How it showed.** Rank 2 served the store, and was paused past a deadline. Ranks 0, 1 and 3 got Fenced.

**Cause.** The pause takes the store with it. Ranks now fail a step without the store (A5), but that needed two deciders on different servers, and rank 2 is its server's only one.

**Fix.** A5's, in which word from any member of a second server is now enough.

**Test.** `crates/graywire/tests/store.rs`: `pausing_the_rank_on_whose_thread_the_store_runs_fences_no_other`, and `nor_does_pausing_that_rank_on_one_of_two_servers`.

**Cost.** None.
