# NC4: A NIC that has vanished stops the next start

**State:** mended.

**Found by.** Deleting one of a host's two NICs under a job, and then starting another.

**How it showed.** The running job went on, but every later start with the same settings failed on that host, in the backend and in the plugin.

**Cause.** A name that no interface had was taken for a slip.

**Fix.** It is a dead rail, which keeps its place and is used when it returns. The log says `no-such-nic`, and `doctor` still refuses the name. In a job so large that each rank opens one NIC, the rank takes the next that has an address; no test has that size.

**Test.** `a_job_and_a_connection_start_whatever_ails_one_nic` and the test after it, in `tools/cli/tests/network/nics.rs`.

**Cost.** A mistyped name is a warning, unless no name is right.
