# UR3: PyTorch's backend ignores `GRAYWIRE_STORE_PORT`

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Behind a firewall that admitted that port, the store took another, and the start timed out.

**Cause.** Rank 0 always reserved a free port.

**Fix.** It takes the given one, unless the job is a side group's or its process has another open.

**Test.** `python/tests/test_given_store_port.py`.

**Cost.** Two jobs that have one master and inherit one value now want the same port, as under `graywire.init()`.
