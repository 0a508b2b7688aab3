# L2: `launch` exits with 0 though a rank died before it had finished

**State:** mended.

**How it showed.** The last rank was to save a file after the last collective. It raised under `--max-restarts 3`, or its machine was lost, or that machine's launcher stood still for 5 s. Nothing was saved, and the status was 0.

**Cause.** The coordinator ended a job once the remaining ranks could never join again, and took that for success unless one had used up its restarts.

**Fix.** It keeps, for each rank, whether a process of it finished, and what else stopped the last one. The status is 0 only if some rank finished and only events stopped the others, which are then named. A silent machine is awaited for two minutes, as `run` does.

**Test.** `tools/cli/tests/launch.rs`: `a_rank_that_fails_too_late_to_rejoin_fails_the_launch` and `a_launch_in_which_no_rank_finishes_fails`.

**Cost.** A launch whose machine falls silent ends up to two minutes later.
