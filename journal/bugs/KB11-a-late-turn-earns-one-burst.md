# KB11: On busy cores, a plugin's message waits for seconds with no fault

**State:** partly mended.

**Found by.** The outside check, as [the plugin's turns](../plugin-turns.md) records.

**How it showed.** A message of 1 MiB waited 3 to 6 s.

**Cause.** A flow sent one burst in each turn, however late the turn was. A thread that had a core every 50 ms thus moved 32 KB each time, whatever its window. Part of the wait may have been PL11, which is mended.

**Fix.** The rule is that the pacer spreads what a sender could have sent sooner, and does not charge it for time without a core (`crates/transport/src/pace.rs`). A sender that had more to send, and is late by two periods and 5 ms, may catch up.
That allowance grows by an eighth of a burst in each such turn, up to one window, and loses a quarter at each loss. A sender that is on time, or that had nothing to send, is paced as before.

KB delivered in each turn, and the part that was repeated, in virtual time. The path has 200 Mbit/s and 8 ms.

| The queue holds | 4 MB | 400 KB | 150 KB | 60 KB | 30 KB | 15 KB |
|---|--:|--:|--:|--:|--:|--:|
| Before | 49 | 32 | 32 | 32 | 24; 0.7% | 11; 1.1% |
| **Now** | 195 | 86 | 69; 0.1% | 45; 0.6% | 25; 1.5% | 14; 6.3% |
| By quarters of a burst, halved at a loss | 233 | 106 | 70; 0.2% | 39; 0.6% | 22; 1.5% | 13; 4.9% |
| By quarters, and none for 32 turns after a loss | 233 | 78 | 37; 0.5% | 18; 1.1% | 11; 1.8% | 11; 2.5% |

The wrong guess was that to stop at a loss is the careful choice. An overflow also lowers the queue target, and so the ordinary burst. A sender that then stops catching up is slower than it ever was.

**Test.** `crates/transport/tests/late_turns.rs`. The outside check has not been run again, so it is not known how much of the plugin's wait is left.

**Cost.** A starved sender repeats more frames behind a queue of under 60 KB.
