#!/bin/bash
# sbatch --nodes=5 examples/spares.sh examples/resilient.py
#SBATCH --ntasks-per-node=1 --cpus-per-task=2 --no-kill
export GRAYWIRE_KEY=$(head -c16 /dev/urandom | od -An -tx1 | tr -d ' \n')
spares=${SPARES:-1}
head=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | head -1)
srun --no-kill --kill-on-bad-exit=0 --wait=0 python -m graywire.run \
    --nnodes $((SLURM_NNODES - spares)) --spares "$spares" --nproc-per-node 2 \
    --rdzv-endpoint "$head:29400" --rdzv-id "$SLURM_JOB_ID" "$@"
