# ST19: Two masters share one log

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** With one key and a shared `TMPDIR`, the second job got no store.

**Cause.** The log was named by the key and the port.

**Fix.** The master's address is in the name too.

**Test.** `python/tests/test_starts.py`, `test_a_second_job_with_the_same_key_and_folder_has_a_store_of_its_own`.

**Cost.** None.
