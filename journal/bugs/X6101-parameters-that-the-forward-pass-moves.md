# X6101: `train` does not roll back parameters that the forward pass moves

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A model with MoCo's trailing encoder, or with `nn.Embedding(max_norm=...)`, lost a rank in one step. All ranks ended with the same weights, with no error, but not with those of a run with no fault.

**Cause.** The snapshot that a failed step goes back to held buffers, extra state and kept gradients, but no parameter. So the retry moved such a parameter twice.

**Fix.** It holds every parameter of the model, of the optimizer and of `also`, with the memory that each had and its place in its module. Nothing cheaper is sound, since a change through `data` leaves a tensor's version as it was.
PyTorch's copy on write was not used: it moves the tensor that is written to, under whatever holds its address.

**Test.** `python/tests/test_train.py`, `test_parameters_that_the_forward_pass_moves_are_rolled_back`.

**Cost.** Memory and time: `train` keeps a second copy of the weights on their device, frozen ones included, and renews it after each step.
