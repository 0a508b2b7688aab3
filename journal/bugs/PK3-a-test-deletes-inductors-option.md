# PK3: A test deletes one of Inductor's options

**State:** mended.

**Found by.** A run of the suite on PyTorch 2.8.

**How it showed.** On PyTorch 2.8 a later test failed, since `fx_graph_cache` did not exist.

**Cause.** `test_train_kernels.py` set it with `monkeypatch`, which deleted it afterwards. That file's own expected failure failed for the same wrong reason.

**Fix.** The options are set in the rank's process.

**Test.** `test_train_kernels.py` and then `test_j17_`, in one process.

**Cost.** None.
