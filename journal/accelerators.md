# Reaching GPUs: a plugin under NCCL, and CUDA tensors

Training runs on GPUs, and Graywire took only CPU tensors. On one H200 with three ranks and four NICs each, NCCL's own socket transport went from 101 ms a step to 516
(4,514 at worst) when one NIC lost 5%, and hung when it died. Through the plugin, and on CUDA tensors, the same model ended with the weights of a fault-free run.
