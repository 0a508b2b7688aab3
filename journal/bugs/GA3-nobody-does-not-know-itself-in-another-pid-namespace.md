# GA3: `nobody` does not know itself in another PID namespace

**State:** open.

**Found by.** The testing of the fixes for drains and local users, one of which caused it. The older bug was worse.

A job that cannot run. **New: 7c2265bb held, 2 of 2.** ST10's journal entry names it as a cost.
- **Trigger.** No fault. Two ranks and `graywire status` run as 65534 in one user namespace, each in its own PID namespace, like a pod's containers. In 8 s the job makes no step and prints no reason (before: over 100 steps), and `status` finds no job.
- **Cause (by reading).** `pidfd_send_signal` gives EINVAL for a process outside the caller's PID namespace, which `is_same_user` takes for another user. So does a kernel before 6.5.
- **Idea.** Let the peer prove that it can read a secret in the user's private directory. At least say why it is refused.

**Test.** `audit/repros/operator/GA3-nobody-does-not-know-itself-in-another-pid-namespace.py`.
