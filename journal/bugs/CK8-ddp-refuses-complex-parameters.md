# CK8: DDP refuses complex parameters

**State:** mended.

**Found by.** [`audit/models.py`](../../audit/models.py), in its seventh program, on `65e7a27b`.

**How it showed.** With the defaults, wrapping a model that has a complex parameter raised "view_as_complex is not supported for complex tensors". Gloo and `9fe4f9d0` train it.

**Cause.** Since `2dcc37db` the backend allocates DDP's buckets. The reducer needs a complex bucket as pairs of reals. It makes that view of memory that it has allocated itself, and not of a backend's.

**Fix.** When PyTorch's own code asks for complex numbers, `allocate_tensor` gives twice as many reals. Any other caller gets what it asked for.

**Test.** `test_ddp_trains_complex_parameters`, in `test_buckets.py`. Twenty complex programs of `models.py` also give Gloo's bits.

**Cost.** It rests on that omission in PyTorch 2.16. If a later one makes the view itself, the test will fail.
