# X2405: Most of a job that is cut off shrinks, and goes on beside its replacements

**State:** mended.

**How it showed.** In jobs of engines. Ranks 1 and 2 of three lose rank 0 and the store, and shrink. On the other side of the cut both are replaced, and the job is whole again. Each side's sums are right, and they never mix.
The old processes get `Superseded` when they next reach the store. Half of a job with its lowest rank could do the same, and a job that is replaced whole, shrunk or not, needs no shrink at all.

**Cause.** The old processes see just what they would if the first host had lost power, and must then go on ([K3](K3-no-shrink-while-the-first-host-is-away.md)). And a join took any number of replacements, whether or not their predecessors had ended.

**Fix.** The replacements give way (`engine/shrinks/doubles.rs`). A rank whose old process may still run joins nothing, and nobody shrinks, while that process may be the job or become it. That is so if no process remains of the job, or of a claim that has been
accepted, or if those that are gone and [whose votes are unknown](X2404-every-witness-of-a-shrink-is-lost.md) are a quorum. The first such rank of each server logs `barred`. A process is known to have ended if its exit was seen, however late; if it has read of its successor, and said so in the log; if its successor
runs on the same kernel, with the same namespace of process ids or [the same network](X5002-restarted-containers-are-barred.md), and finds it gone; or by the launcher's word, `GRAYWIRE_PREDECESSORS_STOPPED`.
That rule is about the job. [Subgroups have their own](HR5-a-replaced-minority-commits-beside-its-successors.md).

Two other rules were considered. To make every shrink wait for the store brings K3 back, and does nothing for a job that is cut off after its shrink. To refuse only where more than half were replaced misses a shrunk job that is less than half, and refuses a lone server that holds most of the ranks.

*One host.* At first, nothing that was lost on a single server, or [with a single host](X5001-the-loss-of-one-host-bars-a-job.md), barred anyone. Let that server be the whole job, or a quorum of it with the store. In one run it is cut off, and in another the rest of the cluster loses power: its processes have the same input, and in the second they must go on, since "healthy steps go on while the store is down" and
"half with the lowest rank will do if the store answers". In a third it loses power and returns with an empty disk. The new processes and the survivors have the same input as if it was cut off and another machine had taken its name, and "a job survives the loss and return of any one host" makes them go on.
So in the first run both sides do. Only the launcher can prevent that, by stopping the machine. So [the exemption was dropped](../one-step-once.md), and such a host's replacements need the launcher's word too.

**Test.** `crates/engine/tests/job/doubles.rs`, from `most_of_a_job_does_not_go_on_beside_its_replacements` to `one_server_does_not_go_on_beside_its_replacements`; the first in `python/tests/test_second_jobs.py`; `crates/graywire/tests/faults.rs`, `most_of_a_job_is_killed_at_once_and_replaced`. `rivals.rs` follows both sides of a cut after random histories.

**Cost.** Availability: if hosts that are a quorum of the job lose power together, or are replaced elsewhere or in new containers with new networks, with nobody to see their exits, the replacements need `GRAYWIRE_PREDECESSORS_STOPPED=true`.
The log's entry for a replacement has changed. There is a new one, which each replacement writes once, and only in a job that has had an exit with unknown votes.
