# What computing costs in a scale model

**The problem.** The model's twin was 8% faster than real processes on `gray-link`, and 18% on `sick-switch`. Sampling every core showed why: while
`sick-switch` communicates, its 192 ranks and their switches keep 21 to 31 of the 32 cores busy.

**The choice.** A fixed delay for each hop cannot show a machine that is full. So each wake-up keeps its rank busy for the price of what it did, and
where more ranks are busy than there are cores, all slow down alike (`sim/processor.rs`). Ranks wake when the real driver would: on a switch's tick, or
at the end of the engine's patience. The byte-for-byte simulator and the campaign are charged nothing, so every seed means what it did.

**The prices** come from `scripts/calibrate-model`. It runs eight shapes of job, none a shipped scenario, and fits the model's counts to the processor
time of the real processes. It never sees how long a step takes. On 32 Intel cores it explains each shape's time to within 16%:

| Wake-up | Frame | Byte on the wire | Message within a server | Byte of input | Byte of result |
|--:|--:|--:|--:|--:|--:|
| 30.9 us | 0.84 us | 2.07 ns | 19.5 us | 0 | 0.04 ns |

The counts rise and fall together, so the sum is better known than any one price. They belong to this machine and this code; measure them again when either changes.

**A wrong measurement.** `perf` on the job's processes alone gave prices about a third as high. It missed half of the time that the kernel counted, as ranks run in short bursts.

**Corvane** has no such machine: at these prices a rank would compute for seconds in a step of 13 ms, which would hide any fault. Its ranks have a core
each, a thousand times as fast, as its NICs are. That is an assumption, and cannot be validated here.

## How close it comes

Thirteen steps, one run each, with prices that were fixed beforehand. The twin's communication in ms, and the first fault's ratio.

| | Uncharged | Model | Real | Real, on an earlier day |
|---|--:|--:|--:|--:|
| `sick-switch` | 190 | 260; 1.078 | 264; 1.021 | 232 |
| `gray-link` | 181 | 185; 1.034 | 211; 1.035 | 196 |
| `dead-link` | | 194; 1.026 | 231; 1.124 | 211 to 225 |

So a full machine is now modelled, but **one that is not full is still 6 to 16% slower than its model**, and the machine's own speed
moves by as much as the 10% wanted. What is missing is probably at the end of a step: the fitted price of a result's byte is far less than
it can be when 64 ranks copy at once, and nothing is charged for waking a core that has halted. Neither was measured.
