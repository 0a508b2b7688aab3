# SA2: The directory is missed if the wrapper is no shell

**State:** mended.

**Found by.** A second testing of starts, after the rule had landed.

**How it showed.** A Python wrapper ran `/abs/a.py` in two directories, and the two were summed.

**Cause.** Only shells keep `PWD`.

**Fix.** Under any other parent the working directory counts.

**Test.** `python/tests/test_identity_names.py`, `test_a_directory_counts_though_the_wrapper_is_no_shell`.

**Cost.** None.
