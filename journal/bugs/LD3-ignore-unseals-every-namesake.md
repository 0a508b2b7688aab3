# LD3: `ignore` unseals every variable of that name

**State:** mended.

**Found by.** The following-up of other tests' leads, on `7c2265bb`.

**How it showed.** Ignoring a meter's `count` hid a schedule's. Ignoring a list `metrics` hid the module `metrics`.

**Cause.** Names were matched bare.

**Fix.** Where several variables have an ignored name, each is watched, and the second that changes is refused. A name that means a variable means no package. Qualified names were not chosen: two closures of one factory have the same.

**Test.** The two `test_ld3_` tests in `test_train_sound.py`.

**Cost.** A script that ignores two changing variables by one name must rename one.
