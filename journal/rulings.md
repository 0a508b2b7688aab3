# What a run must show before the judge says "held"

## The problem

The judge had two answers for most promises, and gave "held" to whatever had not broken. A review ran the demo with a few options, in the simulator:

| `demo.toml` with | Ratio | Bound | It said | It now says |
|---|--:|--:|---|---|
| nothing | 1.199 | 1.067 | held, limit 1.53 | broken, limit 1.15 |
| two NICs a server | 1.606 | 1.425 | held, limit 2.30 | broken, limit 1.568 |
| one backup NIC | 1.800 | 1.067 | broken | broken |
| the same, and 0.002% loss on another link | 1.786 | 1.067 | held, "beside another fault" | broken, limit 1.173 |
| one NIC a server, and that one dead | the job died | none | held | beyond the promise, "and the job could not go on" |

A run with no fault "held" P3, and four seconds with no congestion "held" P4's one reroute an hour. On real processes the headline scenario reported a ratio below 1.

## Five rulings

[scenarios.md](../docs/internals/scenarios.md#the-rulings) has the rules. The choices behind them:

- **P2 is not tested by a run in which no step failed.** Such a run shows that calls were on time, and can break P2. But the promise is about a step that cannot finish.
- **P4 needs an hour of other tenants' load, with queue drops.** We considered a statistical ruling from the frames counted. It would rest on the detector's own model, which is the thing
  under test. No false reroute in *t* seconds only bounds the rate below 3/*t* at 95%, so even an hour is the promise's plain words and no proof of a rate.
  A job's own queue drops make P4 *unsure* and never *held*, since one drop in an hour would otherwise do.
- **P5 is not tested in the simulator,** which has no stack to count.
- **The JSON's `promises` stay as they were:** true unless broken, in step with the exit status. Making them false for *not tested* would have failed every calm run. `rulings` is new.
- **A job that dies with no clean link exits with 0.** No promise broke, and no design could have done better. The text and the page's headline say that it did not finish, and it is charged its reload.

## The limit past 15%

The old limit left 1.15 as soon as sums *twice* as wide as results would have forbidden it, and then allowed 1.15 times the cost of no re-plan, so a planner that did nothing passed.
The limit is now 1.15 if the bound is at most that, and otherwise 1.10 times the bound. It jumps from 1.15 to 1.265 at that point, because 15% is a promise and the other only a limit.

The bound uses the width of the job's own types and mode of summing, from `Reduction::partial_percent`. For the demo that is 1.23, and the bytes on its links give 1.20 (155.0 MB against 141.0 with `ordered` sums).
The difference is at most about 1% of a bound. Taking the width from the links was rejected, since a library that sent wider sums, or sent them twice, would raise its own limit.

Closing the review's hole showed four more of the same kind. Each has a test.

- The bound took any link that any fault touched as lost. So 0.002% loss on *all* links left "no clean path", and P3 held whatever happened.
- Only the time from a gray fault to the next onset was judged. Any other fault, a millisecond later, ended the promise.
- The steps after a link had returned counted toward the median, so a fault that healed early cost 1.00.
- Only the first onset of a flapping link was timed.

Beside a fault of another kind, a ratio between 1.15 and 1.10 times the bound is *unsure*: the bytes do not forbid 15%, but nothing says whose cost the excess is.

The ruling is still on the median, with the worst step printed beside it. On real processes one descheduled rank makes a worst step: a run of the demo on a busy machine had a median of 1.09 and a worst of 1.42.

## A twin that is bound by processors

Such a twin leaves its links idle, so it hides what a lost one costs. `machine_kept_up` does not see it: the emulator keeps time, and no stranger takes the cores.

| Option | Why not |
|---|---|
| The twin over `floor_ms` | The floor has no wide sums, headers or delay. A twin with free computing is at 1.22 floors on `link-bound` |
| Time spent in the run queue | It misses a rank whose one thread is busy all the time, and the scale model has no such figure |
| Simulate the twin with free computing, and compare | It is exact, but takes longer than the run itself |
| **The twin over what its busiest link needed** | Chosen. The emulator has counted the bytes already |

What the links need is the busiest one's payload at its rate, and four crossings of the fabric. The twin's time over that:

| | Computing is free | Computing is charged (`--model`) |
|---|--:|--:|
| `demo` | 0.99 | |
| `faults/carrier` | 0.98 | |
| `compare` | 0.95 | 1.23 |
| `gray-link` | 1.01 | 1.39 |
| `link-bound` | 1.01 | 1.02 |
| `corvane`, cut to 32 servers | | 1.03 |

The line is at 1.15, where the slack could hide all of P3's margin. So `link-bound` is now the headline: it gives 1.034 with free computing and 1.035 with it charged, where `gray-link` gives 1.033 and 1.020.
Our first estimate was 12% too high in scale models, whose count of payload bytes has headers at full size, and 13% too high on a ring, whose delays overlap its bytes. Both erred toward "held".
Other tenants and lossy links also slow a twin. Beside them the run queue has to agree, so a scale model with tenants is never flagged.

## Known failures

[One file](../lab/sim/tests/known_failures.rs) lists the runs that fail on speed. `#[ignore]` would not run them, and `#[should_panic]` would let them get worse. The judge knows nothing of the list.
The demo was on it, at 1.20, until [few-nics.md](few-nics.md).

The campaign had never judged P3. It now counts the seeds that have a detector and miss the 200 ms, apart from violations of safety. Its jobs are too small for a ratio to mean anything.
Of the first 1,000 seeds, 11 missed when it began to count. Eight of those went away when a restarted rank was made to catch up before it sends, which no seed had been able to show.
Three are left, and have not been traced: 121 and 301 never leave a link, and in 534 payload enters two uplinks that had been left.
