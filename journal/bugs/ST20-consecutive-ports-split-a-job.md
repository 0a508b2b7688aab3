# ST20: Consecutive ports split a job

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** With one key and the ports 29500 and 29501, the second job's early rank stayed at the first's store.

**Cause.** That was at its spare port.

**Fix.** A store at its spare port says which port it stands in for, and a rank uses no other there.

**Test.** `python/tests/test_starts.py`, `test_a_second_job_with_the_same_key_and_folder_has_a_store_of_its_own`.

**Cost.** One more request for each connection to the spare port.
