# SC15: Accelerate's recipe for Slurm is refused

**State:** open.

**Found by.** The testing of the fixes for sweeps.

**How it showed.** `accelerate launch --rdzv_backend c10d` is refused, where Gloo starts. The error gives the remedy, `TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1`. `7c2265bb` did the same.

**Cause.** A worker finds the agents' rendezvous by `--rdzv-endpoint`, and Accelerate's command line names it otherwise.

**Fix.** None has been tried. It could be looked for at the lent store, or at `--main_process_ip` and its port.

**Test.** None of its own.
