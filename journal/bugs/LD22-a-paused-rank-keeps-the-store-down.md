# LD22: A paused rank 0 keeps its store down

**State:** open.

**Found by.** The testing of leads.

**How it showed.** Rank 0 is alone on its host and is paused, and the store is killed meanwhile. Its replacement's `init` times out, and asks whether the machine's ranks are paused. To kill or resume the old rank ends it.

**Cause.** The paused rank holds the store's door and port, and only a daemon answers there.

**Fix.** None. These were weighed, and not built.

| Option | What is against it |
|---|---|
| The replacement serves a second store at the spare port | A rank that was only slow would be left at a port which nobody serves, or two stores would decide |
| It takes the descriptors from the paused rank, by `pidfd_getfd` | Yama and containers forbid that, and a keyless job's key is no descriptor |
| A keeper process restarts the daemon | One more process for each job, and whatever kills the daemon by its name kills that too. It is the one to try |

**Test.** `audit/repros/leads/LD22-a-paused-rank-keeps-the-store-down.py`.
