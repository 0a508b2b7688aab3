# OP9: Under NCCL's plugin, `status` and `drain` take the wrong cable

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** One process of a host had nic0 and nic1, and another had nic2 and nic3. With nic0 dead, `status` named nic2. A drain of nic2 also drained nic0, and kept that for later jobs.

**Cause.** A link is known by its place in each process's list. `tools/console/src/survey.rs` merges links by place, and `drain` gives one place to every process. [PL4](PL4-status-and-drain-mix-up-two-jobs-nics.md) has the same cause.

**Fix.** None has been tried yet. The plugin's reports and orders could name interfaces.

**Test.** Expected to fail: `audit/repros/operations/OP9-under-nccl-status-and-drain-take-the-wrong-cable.py`.
