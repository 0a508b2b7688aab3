# K28: Another user can keep a job from starting, and read its flight records

**State:** mended. A fixed port can still be taken first, as from any program.

**How it showed.** It was admitted in the documents: the runtime directory's name and the sockets' names could be taken first. Flight
records had mode 0644.

**Cause.** The directory had one possible name. A rank's socket was named by the secret, which runs may share, and its control socket by
things that others can see.

**Fix.** If another user has the directory's name, a number is added, and a directory that is in use is preferred to a name that has become
free. A rank's socket is named by the run's key, and its control socket has a random part. A flight record is created anew with mode 0600,
and never through a link.

**Test.** `tools/cli/tests/network/strangers.rs`: `another_user_reads_nothing_and_takes_no_name_that_a_job_needs`.

**Cost.** None.
