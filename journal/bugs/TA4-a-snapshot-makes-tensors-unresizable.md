# TA4: A snapshot makes tensors unresizable

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** Quantization-aware training raised "storage that is not resizable", as did gathered parameters and emptied sparse gradients.

**Cause.** `Tensor.numpy()` marks the memory so, for good.

**Fix.** A snapshot views a tensor by its address. That quantization script is now refused by name, since its buffers change their shapes.

**Test.** The `j5_` script and `j6_a_sparse_gradient_is_emptied_in_place_beside_them` in `test_train_internals.py`.

**Cost.** None.
