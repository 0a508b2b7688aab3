# Z3303: Hosts alone are sometimes late for a link that loses 5% in both directions

**State:** open.

**Found by.** The outside check's `machine-probers` and `machine-keeps`, with seed 330217.

**How it showed.** Four hosts had three NICs of 100 Mbit/s each, on four busy cores. Links lost 5% each way, one after another, a few seconds apart. Most were left in about 100 ms, and some not in 700.

| Twelve onsets | Over 200 ms | Not left in 700 ms |
|---|--:|--:|
| With one job | 3 | 2 |
| Just as a second job on the same hosts is killed | 1 | 0 |
| With one job, on `cdda146d`, before a machine's jobs shared their probers | 1 | 1 |

**Cause.** Not traced. It is neither the handing on of the probers' duty, nor new.

**Fix.** It is probably [X6703](X6703-a-loss-both-ways-passes-for-a-full-queue.md), whose patch has not been tried here.

**Test.** `audit/check/run --only 'machine-*'` has six such onsets. On the model of busy cores, `known_issue_so_at_times_is_a_loss_of_a_twentieth_each_way` in `crates/probe/tests/blame.rs` is expected to fail: its third seed takes 353 ms.

**Cost.** Slow steps until the link is left. No step failed.
