# X2902: Hosts' probes make a healthy job several times slower

**State:** mended, by undoing three of A9's and X3's fixes. They are [back](A9-hosts-alone-are-late.md), but only while the process's timers are prompt. A job of small calls on crowded cores may still take half as long again.

**How it showed.** Eight real ranks with four NICs of 40 Mbit/s each, on three or four cores and with no fault, took 0.3 to 2 s a step, and about 0.15 s with detection off. In the check, steps failed with no fault in force, which may have had this cause.

**Cause.** A job that had not paused for 40 ms gave 6% of its time to probes, a blind test went on sampling, and late trains no longer made a test blind. All three send more when the job is slow, which on busy cores slows it further.

**Fix.** The three are undone. Each was switched off in one build, on three cores of a busy machine, for one or two runs of 7 s:

| Switched off | Most steps, ms |
|---|---|
| Nothing | 300 to 2,300 |
| The 6% | 300 to 1,900 |
| The other two | 300 to 500 |
| All three | 160 to 300 |
| All detection | 140 to 220 |

**Test.** `a_job_that_waits_for_its_cores_is_probed_no_harder_for_never_pausing`, in `crates/probe/tests/cost.rs`, fails if such a job gets the 6%. None shows the slowness itself, which takes real processors.
With the first two back, that job's median step on four cores was 212 and 206 ms, against 198 and 209 without.

**Cost.** On crowded cores a job that never pauses may still miss the 200 ms (A9), and a blind test stops (X3).
