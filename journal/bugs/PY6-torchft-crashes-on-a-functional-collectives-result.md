# PY6, LD17: A functional collective's result crashes the rank

**State:** mended.

**Found by.** The testing of the Python clients.

**How it showed.** A slice of such a result was passed on unawaited, under torchft or on PyTorch 2.8, and gave SIGSEGV. The whole was refused.

**Cause.** Those groups are called past PyTorch's dispatcher, which would unwrap it. A wrapper's address is only its offset, and only an address of 0 was refused.

**Fix.** Such groups unwrap these results, and `torch.func.grad`'s tensors. Every tensor's storage is then checked, which also refuses other wrappers, and views of storage that has been freed.

**Test.** `python/tests/test_torch_operands.py`, its first two tests.

**Cost.** The best of 40 batches of small calls, by one rank on a loaded machine, took 40.3, 40.2 and 66.4 µs before on PyTorch 2.8, and 44.3, 63.2 and 68.6 after. On 2.16 they took 60.3, 58.1 and 96.9, and then 58.9, 84.3 and 97.7. So it is about 4 µs before 2.16, and within the noise from then on. These include KN9's fix.
