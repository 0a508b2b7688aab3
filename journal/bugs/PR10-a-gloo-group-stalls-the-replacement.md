# PR10, QA6: A Gloo group stalls every rank after one kill

**State:** mended.

**Found by.** The testing of public reports' situations, on `7c2265bb`.

**How it showed.** The job still stood 45 s after the kill.

**Cause.** The rank was forked again by itself, and Gloo takes no replacement. QA6 is the same, found before `train` had begun to call the fix.

**Fix.** A rank says whether it is in a group of another backend. Its loss is then a new job.

**Test.** `test_a_rank_in_a_gloo_group_is_not_forked_again_by_itself`, in `test_run_programs.py`.

**Cost.** RPC, or a barrier on PyTorch's store, is not seen. It costs the join timeout before the new job.
