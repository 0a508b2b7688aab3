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
