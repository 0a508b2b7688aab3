# OG5: Another user can forge a nameplate

**State:** partly mended. A made-up job still keeps a cable from being called free.

**Found by.** A reading of the fix of [OE6](OE6-drain-misses-a-job-on-a-subinterface.md), which caused it.

**How it shows.** Any user of a machine can listen on a name under `gw-nic/`. `status` then shows a job that does not exist as still on a drained link, and no `drain` of that link is confirmed.
A name that put nic1 on nic0's cable also made the operator's own job count as a user of nic0, by its healthy nic1.

**Cause.** Nameplates are how other users' jobs are seen, and nothing vouches for them.

**Fix.** Another user's word that two interfaces are one cable counts only if the kernel says so too (`control/src/errands.rs`).

**What is left.** No fix was tried for the made-up job. A user who can forge one can also hold the cable with a real job. The order itself is obeyed, and only its confirmation is withheld.

**Test.** `tools/cli/tests/network/strangers.rs`: `another_user_cannot_make_two_nics_one_cable`, and `known_issue_another_users_made_up_job_holds_a_drained_cable`.

**Cost.** One reading of the kernel's interfaces for each question, only beside another user's job on a VLAN or macvlan.
