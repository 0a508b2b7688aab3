# GA3: `nobody` does not know itself in another PID namespace

**State:** partly mended. It remains before Linux 6.5, and where `pidfd_getfd` is forbidden.

**Found by.** The testing of the fixes for drains and local users. The fix of ST10 caused it.

**How it showed.** Two ranks and `graywire status` ran as 65534 in one user namespace, each with its own process ids, like a pod's containers. The job made no step and gave no reason.

**Cause.** The right to send a signal stood for being one user, and no signal can be sent into another PID namespace.

**Fix.** There the kernel is asked for the right to take the peer's files (`pidfd_getfd`), which goes by the true ids too. Yama or seccomp may withhold that, and the rank then says why it trusts nobody. `PIDFD_GET_USER_NAMESPACE` was tried first, and gave `EREMOTE`. A secret in a private directory would need the containers to share files.

**Test.** `python/tests/test_store_places.py`, `test_nobody_knows_itself_in_another_container_of_its_pod`. `test_known_issue_nobody_knows_itself_in_a_pod_that_forbids_taking_files`, in `test_pods.py`, forbids the call by seccomp, and is expected to fail. It passes if another call is forbidden. An older kernel was not tried.

**Cost.** None.
