# X5303: A cut that falls within a recovery gets a healthy rank named

**State:** open.

**How it showed.** In the audit's `direct-silences`, with three trials on four cores, two seeds of three each had one step whose error said that a healthy rank had stopped answering. All ranks agreed on the outcome.

**Cause.** One record was read. Server 0 was cut off within a few milliseconds of finishing a recovery. Its ranks made their next call, while the other four were still recovering, and stayed so until the cut healed, about 15 ms before that call's margin.
Rank 3 had not yet joined when the call failed, and was named, though it had only been waiting for server 0. Who gave that name was not traced.

**Fix.** None has been tried.

**Test.** None that is deterministic. In the simulator, twelve cuts that began with a step and healed near its margin broke no promise, so it seems to need the recovery.

**Cost.** None.
