# W8: Before PyTorch 2.16, DDP's `join` can hang for ever

**State:** mended.

**How it showed.** With `divide_by_initial_world_size=False`, the first backward pass never returned.

**Cause.** The reducer keeps only the C++ half of a work that is written in Python.

**Fix.** The reducer is given a C++ work made from the future. Python cannot tell when C++ lets go of a work, so there is no general way to
keep it alive.

**Test.** `python/tests/test_torch_waits.py`, `test_ddp_joins_uneven_inputs_when_the_group_is_called_directly`, on PyTorch 2.8 and 2.16.

**Cost.** One of PyTorch's private methods is wrapped.
