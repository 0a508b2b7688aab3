# The campaign's seeds that miss the 200 ms

## The problem

Of 100,000 seeds, 564 missed P3's 200 ms, and nobody had looked at why. A seed has several faults at once, so a miss may say nothing about the detector.

## How they were sorted

With [path checks](path-checks.md), 498 missed. Each was run again with only the fault that it was late for, and about eighty were read by hand, with every send logged.

| Seeds | The judge said | With that fault alone | What it is |
|--:|---|---|---|
| 203 | Payload still entered the link | In time | About two in three of those read were frames sent *before* the verdict, which another fault had held up, copied or slowed. Most of the others came from a rank just back from a pause, a partition or a restart, that had yet to hear the verdict. A few used the link because no other path answered |
| 147 | Late, or never left | In time | The link's rank was dead or paused, so nobody counted its frames, or a second fault kept the verdict from some rank |
| 115 | An uplink or a spine was never left, with the hosts' detector | Not run | Hosts cannot name an uplink. Their flows change spines, but the judge looks for a switch's decision |
| 33 | Either | Still misses | Below |

Of those 33, ten are loss inside a spine in the direction "up", and a spine sends nothing that way. In two the judge dates an uplink's removal from its first end's verdict, a tick before the other's.
Most of the rest are 0.5% in runs or of large frames alone, which is [timed from the first loss](loss-rates.md) and met 95 times in 100, or are faults that the hosts' detector is slow on.

## The defect among them

Four were **0.5% inside a leaf, in one direction only.** The crossbar had one score, and half of its probes went the clean way, so the loss read as 0.25% and passed for mild.
The test of a faulty leaf had used 1% for that case, which hid it. Each direction now has a score and probes of its own.

| 0.5% one way through an idle leaf, 40 seeds | Not found in 200 ms |
|---|--:|
| One score | 30 |
| **One for each direction** | 0 |

## What was left

The judge could be taught the first and third rows, by counting only frames that were sent after the verdict, and by asking whether flows had left an uplink. Either would make it
pass runs that it now fails, on the word of whoever wants them to pass, so it was left as strict as it was. The count is therefore nearly as it was, and says little about the detector.
