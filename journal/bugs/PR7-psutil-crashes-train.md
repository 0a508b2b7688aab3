# PR7: A step that calls psutil crashes `train`

**State:** mended.

**Found by.** The testing of situations from public bug reports, on `7c2265bb`.

**How it showed.** `AttributeError`, and no remedy.

**Cause.** Its native functions give their module itself as `__module__`.

**Fix.** The module's name is taken, so the refusal says to put `psutil` in `ignore`.

**Test.** `test_pr7_a_native_function_that_holds_its_module_is_refused_by_name` in `test_train_sound.py`.

**Cost.** None.
