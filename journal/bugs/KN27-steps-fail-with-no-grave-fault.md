# KN27: In the outside check, steps fail with no grave fault, and blame a healthy rank

**State:** partly mended. The errors give the true cause. A step whose work does not fit its deadline still fails, and the check still reports it.

**Found by.** The outside check, with 24 new findings for seed 518093 on an idle machine.

**How it showed, and why.** Three were late links. These are the rest:

| Trial | Findings | Cause |
|---|--:|---|
| `types-ordered` | 8 failures | Three calls that take about 0.35 s each on its two cores are queued, with a deadline of 1 s. It fails with no fault too ([Z3302](Z3302-crowded-ranks-blame-the-network.md)) |
| `rooted-six` | 6 failures, of one call | It came again in one run of three, in the same kind of call. The library had counted 303 ms of waits for a core in its 420 |
| `trees-groups` | 1 fence | It came 2.75 s into the call, beside a paused rank of the same server, which may have been its way to the store. That fits the early fence of [Z4202](Z4202-two-needless-fences.md), but is inferred. The trial held in one run after that fix |
| `waits-skippers` | 1 late call | [KN25](KN25-calls-end-a-little-late.md) |
| `lent-lone`, `lent-ordered` | 5 with no name | [KN31](KN31-a-very-slow-nic-is-not-named.md) |

**Fix.** Those of Z3302 and Z4202. The trials' workloads were not changed.

**Test.** Theirs, and `audit/check/run --only types-ordered,rooted-six`. Expected to fail: `known_issue_one_long_wait_for_a_core_fails_a_healthy_step` and `known_issue_a_straggler_in_the_margin_fails_the_step`.
