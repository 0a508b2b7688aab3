# SB5: `python -um` hides the module

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** Two modules of one package were summed under a wrapper. `7c2265bb` was right.

**Cause.** Only a lone `-m` was looked for.

**Fix.** It is found in a cluster of options, and with its value attached, as is `-c`.

**Test.** `python/tests/test_identity_sweeps.py`, `test_two_modules_of_one_package_are_two_programs`.

**Cost.** None.
