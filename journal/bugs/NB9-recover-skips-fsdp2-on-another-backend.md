# NB9: `recover` skips an FSDP2 that shards on another backend

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** After a call of Graywire's had failed in its backward pass, its layers got no gradients, and nothing raised.

**Cause.** Only wrappers on Graywire's groups were reset.

**Fix.** Any FSDP whose pass was cut short is reset or refused too, unless `recover` is called from within a pass.

**Test.** `python/tests/test_half_steps.py`. FSDP1 on another backend has no test.

**Cost.** None.
