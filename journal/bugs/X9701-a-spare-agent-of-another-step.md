# X9701: A spare agent of torchrun's is refused if it is not of the first `srun` step

**State:** mended. It came with [X9401](X9401-a-name-or-a-launch-goes-unheeded.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Under `srun torchrun` with one rank a node, a key and etcd, every restart with a spare from another step was refused for its launch.

**Cause.** The step had as many tasks as the job had ranks, and so was taken for the launch, though its tasks were agents.

**Fix.** Under torchrun with a key, neither Slurm's step nor Open MPI's namespace counts, unless the rendezvous is static. The attempt tells its starts apart.

**Test.** `settings/launch.rs`, `a_step_of_torchruns_agents_is_no_launch`.

**Cost.** None.
