# Z4002: No spare replaced a host that was lost before any rank had reached `train`

**State:** mended.

**Found by.** `benchmarks/hsdp/recovery.py kills --seed 4001 --count 90`, under HSDP. No step was done for 120 s.

**Cause.** Launchers were killed so soon after each other that the new leader had no plan, and began a job of which nobody knew that it used `train`. A host of that job was then killed.
Outside `train` the ranks' own deadline decides, and these ranks were still joining, for which they wait 30 minutes. Any run's first job had the same gap.

**Fix.** A rank that has made no collective call tells its launcher while the rank waits to join a group. If a host is then silent and a spare is there, a new job starts, unless `--max-restarts` is 0.

**Test.** `test_z4002_...` in `python/tests/test_run.py`.
