# LD22: A paused rank 0 keeps its store down

**State:** partly mended.

**Found by.** The testing of leads.

**How it showed.** Rank 0 is alone on its host and is paused, and the store is killed meanwhile. Its replacement's `init` times out, and asks whether the machine's ranks are paused. To kill or resume the old rank ends it.

**Cause.** The paused rank holds the store's door and port, and only a daemon answers there.

**Fix.** Each rank leaves a copy of the store's descriptors and key unread in a socket. A new rank that gets no answer takes that by `pidfd_getfd`, and starts a daemon if there is none (`join/spare_kit.rs`). That needs the right to trace the paused rank, which Yama and a container's own process ids deny. These were weighed for the rest, and not built.

| Option | What is against it |
|---|---|
| The replacement serves a second store at the spare port | A rank that was only slow would be left at a port which nobody serves, or two stores would decide |
| A keeper process restarts the daemon | One more process for each job, and whatever kills the daemon by its name kills that too |

The name that says where the spare is was first a listener's, which nothing served. Whoever connected waited for ever, as `another_user_reads_nothing_and_takes_no_name_that_a_job_needs` did. It is now that of a datagram socket which takes nothing.

**Test.** `python/tests/test_store_places.py`, `test_a_paused_ranks_replacement_starts_their_store_again`, whose case in a container is expected to fail.

**Cost.** Two descriptors for each rank on the store's machine.
