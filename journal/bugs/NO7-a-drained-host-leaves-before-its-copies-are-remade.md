# NO7: A drained host leaves before its copies are remade

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A host was drained onto a spare whose `/dev/shm` was full, and the other host was then lost. Step 1 was loaded, though step 20 had been saved.

**Cause.** Only a rank that held a lone piece said so. If the spare's report came first, the leader released the drained host.

**Fix.** Those reports are gone. The drained host writes its pieces to the folder before it leaves, wherever the other copies are. See [the rule](../last-copies.md).

**Test.** `test_no7_` in `python/tests/test_run_rescues.py`.

**Cost.** None beyond the rule's.
