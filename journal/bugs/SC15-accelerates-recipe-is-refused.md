# SC15: Accelerate's recipe for Slurm is refused

**State:** mended.

**Found by.** The testing of the fixes for sweeps.

**How it showed.** `accelerate launch --rdzv_backend c10d` is refused, where Gloo starts. The error gives the remedy, `TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1`. `7c2265bb` did the same.

**Cause.** A worker finds the agents' rendezvous by `--rdzv-endpoint`, and Accelerate's command line names it otherwise.

**Fix.** A worker of Accelerate's takes the endpoint from `--main_process_ip` and its port, or else from Accelerate's file.

**Test.** `python/tests/test_identity_sweeps.py`, `test_accelerate_may_be_the_agent_of_an_elastic_rendezvous`.

**Cost.** None.
