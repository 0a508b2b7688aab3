# Z1501: `train` did not see more kinds of state, and ended with other bits

**State:** mended.

**Found by.** 38 new scripts, each written to hide a count that is first read late. 19 ended with other bits and no error.

| The state | The fix |
|---|---|
| What only a function mode, a dispatch mode, a hook on saved tensors or a hook of an autograd node reaches | Each is followed. A node does not show its hooks, so they are noted as they are registered |
| What only a patch to Python's library or its built-in names reaches | The patch is followed if sealed code names it |
| A class that is found through `__subclasses__` | Subclasses are followed if sealed code names that |
| An attribute of a logger, or of a function under a library's decorator; a `defaultdict`'s factory | They are parts like any other |
| Gradients that are views of a declared tensor; views, attributes and shared lists in an optimizer's state or groups | A load must bring those back too |
| The variables of a thread that shares an object with the steps | Refused, if the thread runs when the steps begin. A later one may only be writing a checkpoint, so it is part of the premise |
| Backends' flags, autocast's settings, the working directory | They count as variables |

**Test.** Cases in `python/tests/test_train_scripts.py` and `test_train_callbacks.py`.
