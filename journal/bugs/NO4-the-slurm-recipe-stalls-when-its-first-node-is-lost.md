# NO4: The recipe for Slurm stalls once its first node is lost

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Under `examples/spares.sh`, the job's first node lost its power. The spare took over, and steps went on until a node had about 1 MB of output. Then all ranks blocked in `print`, and Slurm still showed the job as running after 90 s.

**Cause.** All output goes through `srun`, which ran on the lost node, as did the batch script.

**Fix.** None has been tried yet. Each node could write a file of its own, and the launcher that ends the run could end Slurm's job.

**Test.** Expected to fail: `audit/repros/launching/NO4-the-slurm-recipe-stalls-when-its-first-node-is-lost.py`.
