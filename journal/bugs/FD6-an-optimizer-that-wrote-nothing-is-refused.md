# FD6: An optimizer that failed before any write is refused

**State:** by design. The changelog has the upgrade step.

**Found by.** A tester of the first fix of NB5.

**How it showed.** An optimizer whose step begins with a call had to be loaded again after that call failed. `c39960d5` went on.

**Cause.** Writes by fused kernels and `.data` cannot be seen, so a step that wrote nothing looks like one that did.

**Fix.** None: a refusal is better than a step that is taken twice. A closure spared it at first, which was [FG3](FG3-a-step-that-fails-after-its-closure-is-spared.md). The call can be made before `step` instead.

**Test.** `python/tests/test_half_steps.py`.
