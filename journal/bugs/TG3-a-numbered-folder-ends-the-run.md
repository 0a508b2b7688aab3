# TG3, TH2: A numbered folder ends the run

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `9bd2e6a9`.

**How it showed.** A script numbered its folder by how many there were, and `build` made a checkpoint's path from it. The first kill ended the run as refused. `7c2265bb` had resumed.

**Cause.** Since [TE2](TE2-another-word-is-taken-for-a-logs-name.md), such a text may differ only if it is drawn.

**Fix.** It may also come from a folder that the script makes, and names by a listing or by the scheduler's job number. A listing alone would not do, since it may choose the data.

Left (TH2): a folder that takes the first free number, one that a helper makes and returns, and one of which only a subfolder is made by name. To excuse any directory that this process has made would cover those, but also a cache that is named after a setting.

Since [BK5](BK5-a-path-has-a-dated-namesake.md) no folder is excused. All of these miss, with the line of `ignore` that lets them resume. So this is closed as the contract, and not by making such scripts resume unchanged.

**Test.** `test_tg3_` and `test_th2_` in `python/tests/test_train_checkpoints.py`.

**Cost.** Any numbered folder must be in `ignore`.
