# J17: A model under plain `torch.compile` is refused

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** "`os.environ['_TORCHINDUCTOR_PYOBJECT_TENSOR_DATA_PTR']` has changed". On PyTorch 2.8 it was `CUDA_MODULE_LOADING`.

**Cause.** The compiler sets these, and no test used its default backend.

**Fix.** They are not sealed.

**Test.** `test_j17_the_default_compiler_is_taken` in `test_train_sound.py`.

**Cost.** The test takes 25 s.
