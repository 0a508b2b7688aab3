# BU42, BU43, BU50, BU61: Tests that passed by a change of timing, or were given easier faults

**State:** mended, but for one seed of [X17](X17-two-rare-misjudgements.md). The bugs that they hid have records of their own.

**Found by.** A reading of the journal's changed tests.

| | What had happened | Now |
|---|---|---|
| BU42 | A join was packed so that seed 751 would pass | [Z2601](Z2601-a-loss-that-has-ended-excuses-a-gray-link.md)'s expected failure shows the bug whatever a join's size |
| BU43 | Seeds stopped failing when timing moved | [X8802](X8802-a-recovery-times-out-after-all-faults.md) got a new seed, and was mended. [X4906](X4906-two-rare-seeds-with-a-store-that-forgets.md) has six new ones, and R16's tests sweep their cuts. X17's short seed has no successor in [the latest campaigns](../checks.md) |
| BU50 | The tests of X9403 and X9706 got easier faults | `test_restarts.py` has one launch for two runs again, and one lent store with no agent |
| BU50 | Two groups with one key no longer shared a port | That fault cannot be made any more. `GRAYWIRE_STORE_PORT` and `GRAYWIRE_STORE` were both tried, and such a group heeds neither: each had its own store, on a port that the kernel chose |
| BU61 | A test of [R16](R16-stale-sender.md) that expects no leak passes partly by luck | It is seeded, so it fails always or never. The leak is R16's, whose expected failure forces it by a lost carrier |

**Cost.** None.
