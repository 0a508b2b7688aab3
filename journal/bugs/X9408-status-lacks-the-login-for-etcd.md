# X9408: If etcd wants a login, `graywire status` on the job's machine calls a healthy job degraded

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** With no fault, it said that the other hosts' ranks could not be located, since the store did not answer.

**Cause.** A rank handed the command its key and the store's address, but not its credentials.

**Fix.** It hands those over too, with absolute paths, and again only to its own user (`control/listener.rs`). The command uses them if it has none.

**Test.** `control/client.rs`, `an_operator_is_given_the_jobs_credentials_for_its_store`.

**Cost.** An older command cannot read the store's address from a job that has credentials.
