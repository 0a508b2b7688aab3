# S5: The metrics ports let anyone exhaust the root daemon

**State:** mended.

**How it showed.** One endless request grew the agent without bound, one unfinished body stalled all scrapes, and idle connections ended the
metrics or the exporter.

**Cause.** `tiny_http` limits neither lines, threads nor time, and stops at the first error of `accept`.

**Fix.** Both use `crates/exporter`: one thread, 64 connections of which the oldest gives way, and 8 KB and 10 s for each. `httparse` does
the parsing. The unit has `MemoryMax=`.

**Test.** `tools/cli/tests/agent/strangers.rs`: `no_client_holds_up_the_metrics_or_is_given_more_than_a_little`.

**Cost.** No keep-alive, and the agent answers only at `/metrics`.
