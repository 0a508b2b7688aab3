# Models that are used again after a recovery

## The problem

An FSDP2 model that was used again after `graywire.torch.recover()` trained to other weights, with no error. A failed pass leaves it with gathered weights, prefetches and unreduced gradients that `zero_grad` does not reach.
To see what the other wrappers do, each call of a step was made to fail in turn, on four ranks, and the step was retried with the same wrapper.

| Wrapper | Result |
|---|---|
| FSDP2 | Other weights |
| FSDP1 | Other weights after each of the first four calls, and a `ValueError` about its state after the fifth |
| DDP, with one bucket and no replacement | The same weights in 4 of 4 |

## Options

| Option | For | Against |
|---|---|---|
| Say in the documents to call `reset_iter_state()` | No code | Wrong by default. It also raises the old error again if a prefetch had failed |
| Refuse every model | One rule | A sharded model can only be built again from a checkpoint, though PyTorch can mend it |
| Reset only a model that is in mid-pass | It keeps finished gradients | Ranks stop at different places. One would keep gradients that another has lost, or a hidden accumulation |
| **Reset FSDP2 always, and refuse the rest** | Every rank is in the same state, whatever each had reached | Gradients are lost, so the step begins again. An update without new ones would silently do nothing, and so it raises |

DDP is refused though it passed. Its buckets' order, its hooks' state and whether it has rebuilt its buckets can differ from a replacement's, and from a rank's that was a step ahead. The documents already asked for a new wrapper.
One that has never run is as good as new, and is left alone.

The wrappers are found by PyTorch's hook on the registration of submodules, and FSDP2's by its own table. A scan of the collector's objects would need no hook, but misses frozen ones and takes time in proportion to the heap.

## What is left

A loop that accumulates gradients and retries only the failed microbatch loses the earlier ones. Nothing tells it from a loop that has begun the step again.
