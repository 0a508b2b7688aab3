# X1: A test's job once did not end

**State:** open. It has not been traced, and has no test of its own.

**How it showed.** On a machine with a load of 150, `strangers_are_counted_and_change_nothing` still had a rank or its store after 120 s, and no rank had logged a failure. Two Python tests each hung once on that machine too, with no output kept. Some 9,000 more runs of the first did not repeat it.

**Cause.** Unknown. No step can have been waiting, so it is in the start, in `close` or in the store's exit. The waits there that have no limit are the joining of the watch's and the store client's threads, and the store's wait for its directory's gate, which a paused process of another job can hold while it sweeps.

**Fix.** None. The rig now says which ranks and stores are left. Those runs did show a fault of the test itself, four times: a signed connection of an earlier job, in `TIME_WAIT` between the same two ports, drops the stranger's SYNs for a minute. It now dials again from another port.

**Test.** None.

**Cost.** None yet.
