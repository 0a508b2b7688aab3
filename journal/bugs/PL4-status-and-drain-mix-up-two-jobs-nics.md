# PL4: `status` and `drain` mix up two NCCL jobs' NICs

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Two NCCL jobs shared a machine on different NICs, with no `MASTER_PORT` or `SLURM_JOB_ID`, as under `mpirun`. With nic0 dead, `status` named nic2. A drain of nic2 also drained nic0.

**Cause.** With nothing to tell them apart, the processes count as one job. Their links are then merged by place, as in [OP9](OP9-under-nccl-status-and-drain-take-the-wrong-cable.md).

**Fix.** None has been tried yet. The plugin's reports and orders could name interfaces.

**Test.** Expected to fail: `audit/repros/plugin/PL4-status-and-drain-mix-up-two-jobs-nics.py`.
