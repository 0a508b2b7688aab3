# OA6: A server that was shrunk away goes on paging

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** Both links of a server were condemned, and the job shrank without it. `ServerHasNoCleanLink` fired for good.

**Cause.** No rank was left to end the verdicts, and the reports ignored `left_out`.

**Fix.** Servers with no member are left out of both. The first case was run again under a real Prometheus.

**Test.** `tools/console`, `the_verdicts_of_a_server_that_was_shrunk_away_trouble_nobody`.

**Cost.** None.
