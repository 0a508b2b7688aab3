# FG1: Some of DDP's old graphs carry no mark

**State:** mended.

**Found by.** A tester of the second fix of NB4.

**How it showed.** After `recover`, a backward pass from before it was neither summed nor refused, and the replicas ended at -7 and -9, for -8. The model was a compiled DDP, or returned an object of its own, or a view that was then changed in place.

**Cause.** The mark goes on the tensors that DDP finds in the output, and not under `torch.compile`.

**Fix.** Nothing is marked in a forward pass. [The recovery finds every graph that exists](../half-steps.md#old-graphs), and has it raise where it leads to a parameter that a DDP has wrapped.

**Test.** `python/tests/test_half_steps.py`, `test_an_old_graph_is_refused_however_it_was_made_and_kept`.

**Cost.** A recovery after a DDP looks through Python's objects, which took 0.1 s for 470,000. An old graph of the bare module is refused too, and so is any with a `torch.autograd.Function`.
