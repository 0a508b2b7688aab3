# K15, K36: What cannot be had by design

**State:** impossible. Each is said where the promise is made.

**Found by.** A reading of the documents.

**How it showed.** Under NCCL's plugin there is no exact sum and no one outcome, a gray link is left in 200 ms only with agents, and a killed peer is noticed at the deadline (K15). With `ordered`, floats are rounded at each step.
Machine 0 of a spread fabric cannot be replaced, and packet buffers and most of an agent are outside the 32 KB (K36).

**Why no network plugin can give an exact sum.** NCCL's kernel adds on the GPU, and gives `isend` the rounded bytes with no type or operation. Take two GPUs of one host with the `f32` inputs 2^24 and 1, or 2^24 and 0, and a third elsewhere with -2^24.
Both cases send the partial 2^24, so every call of the plugin is the same, yet the exact sums are 1 and 0. A job of one host never calls the plugin at all.

**Why it cannot give one outcome.** A rank's kernel ends once its own last receive and sends are done. To agree on an outcome, the plugin would have to hold those back until every member had its result.
It is not told where a collective ends. If it held back a receive that is not the last, the rank could not send what the others need for their results, and all would wait for ever. Nor can it restore a buffer that the kernel has written.

NCCL's CollNet interface is given the type, but only for some collectives and after a host's own GPUs have been summed. Programs that need these promises use Graywire's collectives, which take CUDA tensors.

**The rest.** The 200 ms and the killed peer are limits of the plugin as it is built, and not of every plugin: it has no probes and no liveness connections. `ordered` is the caller's choice of native arithmetic. The spread fabric is a test bench, whose first machine keeps the record.

**Test.** None, since it needs NCCL and several GPUs.

**Cost.** None.
