# PY3: DDP's hooks in Python outlive a recovery

**State:** mended.

**Found by.** The testing of the Python client and the PyTorch backend.

**How it showed.** With the reducer that is written in Python, or a delayed all-reduce, survivors summed each gradient twice and the replacement once. All had wrong weights and no error.

**Cause.** A wrapper was retired only if it had a flag that this reducer never sets, and only its hooks in C++ were removed.

**Fix.** Retiring removes every hook that the wrapper has put on parameters or modules, and the delayed parameters' gradients, which are views of its buffer. A wrapper that holds nothing of a step may go on, as documented, and is retired when another takes any of its parameters. That also covers one whose constructor the failure ended. The hooks of DDP's mixed precision are removed by the same rule, but need a GPU and were not run.

**Test.** `python/tests/test_ddp_leftovers.py`.

**Cost.** None in a healthy run.
