# X4602: Where a kernel cannot sign, the loss of a whole server is told only at the deadline

**State:** partly mended. It is still so if every process of that server is killed at once, as when a container or a control group ends, or if `tail` cannot be run.

**How it showed.** By comparing the documents with the list of promises. At `5ce9171` an exit was told within 500 ms (D16) on any kernel, and where one could not sign, a stranger could fake it (D39).
The fix of [K27](K27-an-exit-is-faked-in-the-handshake.md) closed that, and on such a kernel, or one older than Linux 5.4, an exit then waited for the deadline.

**Cause.** The close of an unsigned connection counts for nothing, unless `GRAYWIRE_AUTHENTICATE_DATA=false`. A stranger can send the same segments for a rank that is only paused.

**Fix.** Each end of an unsigned connection leaves a *will* (`watch/will.rs`): its last status, and a seal under the connection's secret. A `tail -c 18`, in a process group of its own, reads the will and its
amendments from the rank, and writes the last to the connection when the kernel closes the rank's end. Nobody sees a seal before then, so K27 stays closed. A rank that gives a connection up, as after a forged
close, kills the `tail` first. A new unsigned connection has the status repeated on the others, which ends any that a stranger has reset at the far end, with its `tail`.

A fork of the rank would have kept a copy of its memory, and the `graywire` command is not always there. With four Python ranks on two servers, the survivors were told after 11 to 32 ms of a kill, an exit, a kill of the whole process group, and a kill beside a forked child; and 216 ms after `close` was called.

**What is left.** If no process outlives the ranks, only their kernel speaks, and its close is one that a stranger can forge. Two ways of hiding a secret in that were thought through, and not built.
Bytes held back by `TCP_CORK` leave after 200 ms, so a paused rank would give them away. Whether a socket closes or resets is one secret bit, so a seal would take 64 connections for each of today's.

**Test.** `crates/graywire/tests/forgery.rs`, where a filter of system calls refuses `TCP_MD5SIG`: `an_exit_is_seen_where_kernels_cannot_sign`, `a_forged_close_brings_out_no_will` and
`known_issue_an_unsigned_exit_goes_unseen_if_no_process_outlives_it`. `crates/watch/src/liveness_connection/tests.rs`: `a_will_tells_of_an_exit_and_its_last_status` and the three after it.
No kernel that really lacks the option has been tried.

**Cost.** None where both kernels sign. Elsewhere, a child process for each liveness connection, which a rank that waits for all of its children would wait for. Protocol: the seal.
