# KB8: An exit drops sends that were completed

**State:** mended.

**Found by.** It was a known limit of [the plugin's turns](../plugin-turns.md).

**How it showed.** The plugin completes a short send once it is copied. If the network was out for a second at the exit, the receiver got an error in its place.

**Cause.** The last close and the exit waited for one second, whatever was undelivered.

**Fix.** They wait for such a send until it is delivered, its peer has gone, or the deadline has passed. They do not after an error, or a close with requests open, since an abort must not wait for a peer that hangs.

**Test.** `an_exit_waits_out_an_outage_for_a_completed_send_unless_the_job_was_aborted` in `tools/cli/tests/network/nccl/stalls.rs`.

**Cost.** A clean exit beside a peer that is paused or cut off can take the whole deadline. A process that is killed, or calls `_exit` with connections open, still takes its last sends with it.
