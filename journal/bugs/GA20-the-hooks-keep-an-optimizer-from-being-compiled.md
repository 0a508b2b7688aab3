# GA20: The hooks keep an optimizer from being compiled

**State:** partly mended.

**Found by.** A developer, and a tester of `440326be`. `c39960d5` has it too, except for a class that skips its base's constructor.

**How it showed.** Once `graywire.torch` was imported, `torch.compile` of the step of a program's own optimizer captured no graph, and `fullgraph=True` raised.

**Cause.** The hooks that refuse [a half-made step](../half-steps.md#updates) and lost gradients break the graph. Dynamo then judges `step` as a frame of its own, and passes over one that has no tensor among its arguments and does not name `torch`.

**Fix.** The hook marks the step's code as `torch.compile` marks a function that it is given. So the step is one graph, with the hooks outside it.

**Test.** `python/tests/test_compiled_optimizers.py`.

**Cost.** A few look-ups in each step.

**What is open.** `fullgraph=True` around the call of `step` still raises. The hooks cannot simply be traced, since Dynamo applies a graph's effects on Python objects only after the graph
has ended, so a traced collective that failed would leave no sign of the step. To skip them while compiling was tried before, and a step was taken twice ([FG3](FG3-a-step-that-fails-after-its-closure-is-spared.md)).
An operator of the backend's own that is ordered before every write might do, and has not been built. The cases `whole` of the test show it.
