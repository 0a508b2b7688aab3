# X5002 = X5003: Containers that are restarted together are barred, and their error does not say why

**State:** mended. Containers that come back with new networks too still need the launcher's word, if nobody saw the old ones exit.

**How it showed.** Six real processes, each with a namespace of process ids, were killed at once and started again, with `graywire store`. They never joined (X5002).
Every rank's error was "timed out after 8.2s", and only rank 0 logged the reason, which in a job of containers is another's log (X5003).

**Cause.** A replacement could look for its predecessor only by its process id. And the bar was no part of any error.

**Fix.** Each process holds an abstract socket from before it claims its rank until its engine has gone (`join/presence.rs`). A replacement in the same network namespace, as in a pod or with the host's network, takes a refusal there for its end.
A join, resync or shrink that times out while ranks are barred now says which, why, and what to do, on every rank (`driver/bar.rs`). The first barred rank of each server logs that at once.
The request does not end early, since it goes on as soon as an old process wakes or is seen to exit.

A new container with a new network has nothing in common with its predecessor but the kernel, and sees the same whether that one has ended or is frozen and cut off.

**Test.** `python/tests/test_containers.py`, the first two.

**Cost.** One more descriptor for each rank, and a field in its claim. In Rust such a timeout is `NotJoined`; in Python it is still `TimedOut`.
