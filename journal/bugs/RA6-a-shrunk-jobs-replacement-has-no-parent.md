# RA6: A replacement in a shrunk job can never rejoin the job's subgroups (lost job)

**State:** mended.

**Found by.** The testing of outcomes, shrinks and messages, at 7c2265bb.

**How it showed.** A rank that joined by `init(without_servers=...)` opened a subgroup from before the shrink, and never met its neighbour there.

**Cause.** A subgroup is named by its parent, and Python dropped the job's communicator.

**Fix.** `comm.origin` gives it. To name a shrunk job's subgroups as the job's was rejected: a program that opens new ones after a shrink would find the old ones' messages.

**Test.** `python/tests/test_documented_loops.py`, `test_a_shrunk_jobs_replacement_joins_earlier_subgroups_and_a_regrowth`. It was not run on the old code, which lacks that name.

**Cost.** The replacement must open such a subgroup from `comm.origin`.
