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
| **Reset FSDP2 always, and refuse the rest** | Every rank is in the same state, whatever each had reached | Gradients are lost, so the step begins again. A loop that went on without them would be wrong, and so it is refused: see below |

DDP is refused though it passed. Its buckets' order, its hooks' state and whether it has rebuilt its buckets can differ from a replacement's, and from a rank's that was a step ahead. The documents already asked for a new wrapper.
One that has never run is as good as new, and is left alone.

The wrappers are found by PyTorch's hook on the registration of submodules, and FSDP2's by its own table. A scan of the collector's objects would need no hook, but misses frozen ones and takes time in proportion to the heap.

## A loop that goes on with its step

The first version refused only an update that had no gradients at all. A loop that accumulates, and retries only the microbatch that failed, then lost the earlier ones in silence. I had thought that nothing tells it from a loop that begins again.
But only the second may clear its gradients. So a recovery leaves them as NaN, and a backward pass or an update that still finds one raises. Any way of clearing will do, before or after the forward pass.

To keep the earlier microbatches instead would need a copy of every gradient before each backward pass, since a failed one has added to some. To ask for `zero_grad` only where gradients were lost would need more of FSDP2's private state,
for they are nowhere to be seen during a reduce-scatter. It would also refuse a loop at one recovery and not at the next. The cost is that a loop which clears its gradients only after its update needs one more line, which the error names.
