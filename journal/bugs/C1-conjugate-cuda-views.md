# C1: A conjugate or negative CUDA view is sent with the wrong sign

**State:** mended.

**How it showed.** It was found by reading.

**Cause.** PyTorch changes the sign in the host's buffer before an asynchronous copy has filled it.

**Fix.** The view is resolved on the GPU first.

**Test.** `python/tests/test_gpu_waits.py`, `test_a_views_sign_is_resolved_before_it_is_copied`. On an H200, at `dc44c44`, this passed too:
`python/tests/test_cuda.py`, `test_conjugate_and_negative_views_are_sent_with_their_sign`, which needs a GPU.

**Cost.** None.
