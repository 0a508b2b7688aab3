# X4602: Where a kernel cannot sign, the loss of a whole server is told only at the deadline

**State:** open. It is what the fix of [K27](K27-an-exit-is-faked-in-the-handshake.md) cost, and limit 16.

**How it showed.** By comparing the documents with the list of promises. At `5ce9171` an exit was told within 500 ms (D16) on any kernel, and where one could not sign, a stranger could fake it (D39).
Now it cannot be faked, and on such a kernel, or one older than Linux 5.4, it waits for the deadline.

**Cause.** The close of an unsigned connection counts for nothing, unless `GRAYWIRE_AUTHENTICATE_DATA=false`.

**Fix.** None was built. Take a server whose ranks are paused while a stranger forges the closes of their connections, and one whose ranks have exited. Without signatures the same segments arrive, so nothing that
listens only to the ranks and their kernel keeps both promises. A process that outlives the ranks of its server, and says with the key that they have gone, would keep both unless it was killed with them. That is left to try.

**Test.** `crates/graywire/src/watch/liveness_connection/tests.rs`, `known_issue_an_exit_goes_unseen_where_kernels_cannot_sign`.

**Cost.** None.
