# ST10: Any user gets the key of a job that runs as `nobody` in a user namespace

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** Both ranks gave `GRAYWIRE_KEY` to another user of the host.

**Cause.** The kernel shows every user whom a namespace does not map as 65534, which was the job's own id.

**Fix.** Under that id, in such a namespace, a peer must also be one that the rank may send a signal to, which goes by the true ids. The peer is named by `SO_PEERPIDFD`, since a process id can be reused. To distrust the id altogether would have kept the job's own ranks apart. A set-user-id program of the job's true user still passes.

**Test.** `a_job_that_runs_as_nobody_in_a_user_namespace_tells_its_key_to_its_own_user_only`.

**Cost.** Such a job needs Linux 6.5, and its ranks must see each other's processes (GA3).
