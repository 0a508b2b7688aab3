# Z301: `train` did not see some state, and ended with other bits

**State:** partly mended. An operator's state in an object, a nested table or an installed package is still unseen.

Each of these ended with other bits and no error, most of them with no fault, since the rehearsal is a recovery.

| The state | The fix |
|---|---|
| A tensor that a `state_dict` omits | Its digest and its identity had one path, and the second overwrote the first. A path now has a list |
| Tensors that come to share memory, or a view of a gradient in declared state | A load must leave each memory with the same owner |
| A module that a function imports relatively or by a computed name, or that is named like one of Python's | Those modules are sealed |
| A global that is changed by a function which only PyTorch holds: a global hook, an operator, FSDP2's hook | The hooks are followed, and so is the data that any function of the script names |
| How often a NumPy generator has spawned | It is saved |
| A set's order | A set in declared state is refused |
| The parameters that DDP has seen used under `no_sync` | Refused. The reducer's own map cannot be read: its getter gave memory that had never been written |

Each is a case in `python/tests/test_train_scripts.py` or a test in `test_train.py`. The plain data that the functions of the script's own modules name is sealed too, since an operator may be defined in any of them: values, tensors, arrays, and containers of those. A first version followed their tables too, and in a program of many modules that took minutes and 4 GB a rank. So an object or a nested table that only such an operator reaches is not sealed. An operator that belongs to an installed package, and that only PyTorch's dispatcher holds, is not followed: it counts among PyTorch's globals.
