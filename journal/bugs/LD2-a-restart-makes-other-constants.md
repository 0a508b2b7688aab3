# LD2: A restart's `build` makes other constants

**State:** mended.

**Found by.** The following-up of other tests' leads, on `7c2265bb`.

**How it showed.** With `labels = list(set(names))` and one restart, the weights matched neither start's plain loop.

**Cause.** Constants were compared only within one process.

**Fix.** Each snapshot holds the first build's constants, and no process goes on from it with others. Of what was there before `build`, a list or table with the same words in another order counts too. The first try also compared the globals that a step reads, and so refused every script that read its count of restarts.

**Test.** The two `test_ld2_` tests in `test_train_sound.py`.

**Cost.** A process's id or a host's name that `build` keeps must be in `ignore`.
