# CA8: Beside Gloo, a split ends with its parent

**State:** open.

**Found by.** The testing of the Python client and the PyTorch backend, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D262, D65.
- **Trigger:** the default group is Gloo's. A group of Graywire's is split, and then destroyed. Every part raises "the communicator has stopped".
- **Cause:** the parent owns the engine (`torch/_job.py:265`), and `torch/_group.py:124` closes it whoever still shares it.
- **Fix:** unless it is the default group, hand the engine to a live member of `_family`, as `succeed` does.

**Test.** `audit/repros/clients/CA8-a-split-ends-with-its-parent.py`.
