# TB9: Some scripts with DDP fail only at the fault

**State:** partly mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** A thawed layer with bucket views; PowerSGD where only DDP's module is declared; `static_graph` with `no_sync` or PowerSGD.

**Cause.** Buckets were filled only for a declared DDP, and only for what `build` had left unfrozen. A new DDP with a static graph needs one whole synchronous pass, and lays its buckets out only later.

**Fix.** The first two are brought back. A pretended first pass would need the number of times that each parameter's hook fires, which DDP does not show, so the third still raises in its first recovery.

**Test.** The `tb9_` scripts in `test_train_kinds.py`. `test_known_issue_tb9_` is expected to fail.

**Cost.** None.
