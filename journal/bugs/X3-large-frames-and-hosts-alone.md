# X3: Hosts alone miss some losses of large frames

**State:** partly mended. A busy link that loses 5% or more is now mostly left in time. A light loss on a slow link is not.

**How it showed.** Loss of 30 to 100% of large frames alone, going down a busy link of 100 Mbit/s, was never found. And beside a working link that was out, rails that passed checks of 1,024 bytes and lost anything larger delivered nothing in 1.5 s.
The second was not looked at here.

**Cause.** So heavy a loss passes for a full queue, after which a large probe counts only if the small one behind it met empty queues. But on a slow link that one always waits for the large one, and the allowance for that was learnt only from long trains that
lost nothing. The test then went blind, and stopped. It had also waited over 100 ms for a test of small frames.

**Fix.** A train of one large probe counts if its head met empty queues and its tail was held up no longer than the least that has been seen. While the transport loses heavily, large probes wait only for a test that has lost small ones.
A blind test also went on sampling, until that was undone for [X2902](X2902-hosts-probes-slow-a-healthy-job.md). The times below were measured with it.

With [A9](A9-hosts-alone-are-late.md)'s second attempt, 4 onsets of 12 are late at 2% in a job that pauses, where 7 were.

**Failed attempts.** Test after test of small frames fills the window that both sizes share. To make those wait while the transport loses heavily gained nothing that 12 onsets could show.

A blind test of large frames samples again, in a 24th of the time, while the transport loses heavily and the cores are not crowded. That does not make it timely: with 30 to 100% lost in a job that never pauses, 11 onsets of 12 were late with it and without.
But with longer calls and all large frames lost, it found the link in 8 runs of 8, in 0.25 to 1.7 s, where one had been missed.

**A second fix.** A queue that counts bytes also refuses large frames and admits small ones, so only trains that met empty queues could count, and a job that never pauses leaves few.
[Ballast, and payload that directs the probes](../payload-as-evidence.md), mended that.

**What is left.** 0.5% of large frames takes more large probes than a link of under about 600 Mbit/s can spare in 200 ms. An idle link gets none.

**Test.** `lab/sim/tests/hosts_alone.rs`: `a_busy_link_that_loses_its_large_frames_is_left`. `known_issue_a_light_loss_of_a_slow_links_large_frames_is_late` is expected to fail.

**Cost.** A link whose queue keeps overflowing gives up to 4% of its time to those probes.

[Later figures](../one-detector.md) are of real processes, with about 200 onsets for each kind of job.
