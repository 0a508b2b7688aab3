# Y3: `monitored_barrier` and a mesh's groups wait for 30 minutes

**State:** mended.

**How it showed.** With a timeout and a deadline of 2 s, a `monitored_barrier()` beside a paused rank still waited after 15. With `timeout=5 s`, a mesh that lost a host still waited after 30.

**Cause.** PyTorch puts its own default in the place of a missing timeout, and the backend took that for the caller's.

**Fix.** That default is marked (`torch/_timeouts.py`). A group then takes its parent's timeout, and a barrier its group's deadline. To treat any 30 minutes as missing would need no wrapper, but would cut short a group that had asked for them.

**Test.** `test_a_group_takes_the_jobs_timeout_unless_it_is_given_one`, and `test_a_monitored_barrier_with_no_timeout_keeps_its_groups_deadline`.
