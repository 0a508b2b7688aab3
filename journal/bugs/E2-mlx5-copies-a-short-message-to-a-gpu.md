# E2: With GPUDirect, a short message crashes the receiver on mlx5

**State:** mended, by the specification. It has not been run on hardware.

**Found by.** A reading of rdma-core and NCCL beside the code.

**How it showed.** It was only read. With `GRAYWIRE_GPU_DIRECT` on mlx5, a job's first short message should crash its receiver.

**Cause.** By default mlx5 puts a short receive in its completion, and `ibv_poll_cq` copies it to the posted address, which faults on a GPU's memory.

**Fix.** With that setting, queue pairs on mlx5 are made by `mlx5dv_create_qp` with `MLX5DV_QP_CREATE_DISABLE_SCATTER_TO_CQE`. To set `MLX5_SCATTER_TO_CQE` would have changed the environment under other threads.

**Test.** `an_mlx5_nic_is_told_to_put_no_payload_in_completions` in `crates/verbs/src/mlx5.rs`, against a stand-in. Its offsets and constants were checked with a C compiler and the headers of rdma-core 44. It tests new code, so it was not seen to fail on the old.

**Cost.** None.
