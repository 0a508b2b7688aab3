# BR11: An emptied store keeps a wrapper's replacement out for good

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A wrapper restarted `program.py --rank N` under a `GRAYWIRE_ATTEMPT`. After etcd had come back empty, every replacement timed out.

**Cause.** A wrapped program's launch took its name from the first rank to claim it, even in a job that the user had named. The newcomer won that claim with another name.

**Fix.** A job's name overrides every guess. With a `GRAYWIRE_ATTEMPT` the launch has no word for the program, and nothing is claimed.

**Test.** `python/tests/test_counted_runs.py`, `test_a_replacement_finds_its_job_though_it_comes_first_to_an_emptied_store` and `test_a_named_jobs_ranks_may_differ_in_all_that_is_inferred`.

**Cost.** Different programs of one wrapper that are given one `GRAYWIRE_ATTEMPT` are now taken for one job, as they were with one `GRAYWIRE_LAUNCH`.
