# Z301: `train` did not see some state, and ended with other bits

**State:** mended.

Each of these ended with other bits and no error, most of them with no fault, since the rehearsal is a recovery.

| The state | The fix |
|---|---|
| A tensor that a `state_dict` omits | Its digest and its identity had one path, and the second overwrote the first. A path now has a list |
| Tensors that come to share memory, or a view of a gradient in declared state | A load must leave each memory with the same owner |
| A module that a function imports relatively or by a computed name, or that is named like one of Python's | Those modules are sealed |
| What only a global hook or FSDP2's hook reaches | The hooks are followed |
| What only an operator's Python kernel reaches, in any module or package | Each kernel is noted as it is registered, and followed like the step |
| What only a patch to a trusted package reaches, or an entry in its registries | Those packages' globals are searched for others' code |
| The variables of a native operator or function | Refused until it is named in `ignore` |
| How often a NumPy generator has spawned | It is saved |
| A set's order | A set in declared state is refused |
| The parameters that DDP has seen used under `no_sync` | Refused. The reducer's own map cannot be read: its getter gave memory that had never been written |

Each is a case in `python/tests/test_train_scripts.py` or `test_train_callbacks.py`, or a test in `test_train.py`. See [code that libraries hold](../code-that-libraries-hold.md).
