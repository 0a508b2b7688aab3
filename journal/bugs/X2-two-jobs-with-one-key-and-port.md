# X2: Two jobs that share a key and a port, with no launcher, become one

**State:** mended.

**How it showed.** A second job's ranks took the places of a running job's, or filled the gaps in one that was starting, and sums of both jobs' inputs returned OK. So did jobs
with different names in `GRAYWIRE_JOB`. Two PyTorch jobs with one key, port and group's name could be joined by relaying their records.

**Cause.** A key was taken to identify a job, so any second claim of a rank was a replacement.

**Fix.** `GRAYWIRE_JOB` is part of the launch, with a key too. Where no launcher names the launch, each claim says who started its process, when, and with what command (`join/rivals.rs`).
A process is refused if its launcher and the machine's first both run a process for some rank, even one that has yet to call `init`; or if its rank's holder runs and answers, and it is not that
launcher's later repeat of that command in that directory. If any process has come to the job since it was started, that may be its fellow, so it ends the job as well, unless one launcher started all of that. Of six starts of two jobs by one program, three still had a mixed sum before that took effect. So a rank whose launcher runs a double of it now waits 5 s for that to show itself.
Under PyTorch the records say at which machine each rank found the store (`_site.py`), and cover the name and the launch.

Three simpler rules were rejected. To ask for one launcher, as a job with no key does, refuses ranks that are started by `ssh`. To ask for one command or directory refuses `--rank 3`.
And to refuse every running holder breaks a supervisor whose paused rank wakes while the spare is loading.

**Afterwards.** Two ordinary launches were refused. When a script ends before its ranks, process 1 adopts them, and so seemed to have started the same ranks again: a rank that
called `init` after that ended the job, and a replacement that was itself an orphan was turned away. The store's daemon is an orphan too, with a rank's variables. Only a process that is not
the holder, its wrapper or its child, or a store, now counts. A job with no key or name still refuses such a script, since an earlier run's orphan looks the same (O8).

Whether a process has come in another's lifetime is judged by their machines' clocks. One that is ahead by more than the job's age turns a spare for a running rank into the job's end.
One that is behind by more than a process takes to load can let a mixture of the first kind below go on, though its twin is refused. Neither was run.

**What is impossible.** A rank acts only on what it can see, so if a mixture shows it just what some ordinary launch does, to refuse the one is to refuse the other.

1. Rank 0 of A and rank 1 of B run, and no other process of either exists yet. These are exactly the processes of one job that is started by hand, which must sum. Once a twin comes the job is ended, but
   the sums until then are wrong. The same holds if the first twin has not yet called `init`, and cannot be seen from these two, or holds back for as long as a spare would.
2. A's rank is dead, paused or cut off, and B's comes alone. That is exactly a replacement.
3. The launcher of A's rank runs the same command again in the same directory. That is exactly a supervisor's spare.

In each the difference is only in the user's intent, which a fresh key or name expresses. Stores at one address in two networks are likewise one site to PyTorch's ranks.

**Test.** `python/tests/test_rivals.py`, where `test_the_halves_of_two_jobs_are_not_taken_for_one` shows the first case, and `test_a_script_need_not_wait_for_its_ranks` and the two after it cover orphans. `test_keys.py`:
`test_records_that_are_relayed_from_another_machine_join_no_jobs_that_share_a_key_and_a_port`, and the one after it.

**Cost.** New fields in claims, the roster and PyTorch's records, and a few more questions to the store for each rank that has no launcher. A job that is started with its spares begins 5 s late. A replacement on another machine waits 0.4 s for the dead holder's answer.
A running rank is replaced from elsewhere only once it has ended or been stopped. Its replacement waits 2 s for that, and is then refused, so a longer grace period takes a second try.
Two replacements that are started together for one dead rank look like two jobs, and end the job for good. PyTorch's ranks with a key must reach its store at one address, unless one of the two is on that machine. `GRAYWIRE_LAUNCH` lifts all of these.

**In the end.** The guesses above are gone. A start that nothing identifies is refused, and only jobs that are given one launch can mix. The tests are in `test_launches.py`. See [launch-identity.md](../launch-identity.md).
