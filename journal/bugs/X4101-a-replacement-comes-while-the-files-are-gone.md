# X4101: A replacement that comes while the job's files are gone begins another job

**State:** mended.

**How it showed.** `a_job_whose_files_are_removed_makes_them_again` failed once, at idle priority and after 60.9 s, which is the join timeout. That run kept no output. With the survivors paused over the removal, a job fails in that time on every run.

**Cause.** The directory was the only sign that a job on one machine existed. The test kills a rank as soon as a new store has opened its log. If that rank was the one making the files, it died holding the gate, and the survivors, who poll for that ever less often, could lose it to the replacement.
That found no rank's lock, chose a new key and port, and waited for ranks that never came. The survivors found that another job had taken their directory, and were left without a store.

**Fix.** Each rank that would make the files again holds an abstract socket, named by the job, the user and the directory for temporary files (`join/marker.rs`). A process that finds no directory but such a socket waits for the ranks to make it, within its timeout.

It was first thought that another process had taken the store's port. The kernel gives out no port that has a connection in `TIME_WAIT`, as a store that has gone leaves for a minute.

**Test.** `crates/graywire/tests/store.rs`, `a_replacement_that_comes_before_the_files_are_back_waits_for_them`.

**Cost.** One descriptor for each rank, and the first process of a job reads the kernel's list of Unix sockets.
