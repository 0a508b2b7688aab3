# What computing costs in a scale model

**The problem.** With computing free, the model's twin was 8% faster than real processes on `gray-link`, and 18% on `sick-switch`, whose ranks and
switches keep 21 to 31 of the 32 cores busy. A fixed delay for each hop cannot show a machine that is full. So each wake-up keeps its rank busy for
the price of what it did (`sim/processor/`). The byte-for-byte simulator and the campaign are charged nothing, so every seed means what it did.

The first such model slowed all ranks alike once they outnumbered the cores. It was within 2% on `sick-switch`, but 12% fast on `gray-link` (185 ms
against 211) and 16% on `dead-link`. We guessed that the rest was at the end of a step.

## Where a real step's time goes

`gray-link` without its fault, with every turn of every rank traced: medians of five steps, in ms. The machine was in a slow spell, and other work took 13% of it.

| | Real | First model |
|---|--:|--:|
| From the last call until all hold the first bucket | 169 | 94 |
| From then until all hold the last | 97 | 86 |
| From then until the first rank returns | 5 | 2 |
| From then until the last does | 19 | 2 |

So the guess was a fifth right. Most is lost in the first half, while ranks fold their inputs. Three things were wrong with the model:

- **Ranks queue for a core long before all cores are full.** They were queued for 36% of the step, with a quarter of the cores idle. In that first half one turn in a
  hundred took 5 to 13 ms, and a NIC has only 2 ms of frames in hand. A rank that dozed woke 0.2 ms late at the median, and 1 to 2 ms one time in ten.
- **Inputs were free, and results nearly.** One fit over all counts could not tell inputs from frames, and the script did not know the function that copies results.
- **Switches took five or six cores,** more where frames cross spines, and were priced as part of each rank's frames.

On `dead-link` it also ran another plan: real ranks are told that a spine of one thread blocks, and the model's were not.

## The model now

Switches take their cores first. With `n` ranks ready for each core that is left, work takes `(1 + n^p)^(1/p)` times as long: `p` = 1 is a scheduler that places ranks at
random, and a large one never leaves a core idle. Each turn's wait is drawn from an exponential distribution. All work is also dearer the more cores are busy.

`scripts/calibrate-model` writes the prices. It runs ten shapes of job, none a shipped scenario, and sorts the samples of their processor time by
function: switching, copying results, folding, sleeping, the rest. Each part is fitted to the counts that could cause it, and `p` to how long the kernel says that ranks were queued.
Nothing is fitted to how long a step takes. But we did look at the shipped scenarios while choosing the model's form, so they are not a blind test:

| Tried | Each shape's CPU explained to | Why not |
|---|--:|---|
| `perf` on the job's processes alone | | It missed half of the time, as ranks run in short bursts |
| Eight shapes, the rest fitted to all counts | 23% | A message within a server came to 29 us, and `sick-switch` to 530 ms |
| Ten shapes, likewise | 15% | Now a wake-up came to 122 us. Wake-ups grow fewer in a crowd, so `sick-switch` was hardly slower than `gray-link` |
| Wake-ups pay only for sleeping | 20% | Every busy shape was priced too low, and every light one too high |
| Dearer when busy, by any factor | 6% | It chose a factor of 3, because being busy is made of the time to be explained |
| **Dearer by at most 2, as for two threads of a core** | **10%** | |

**A bug that long waits showed.** A rank's frames bear the time at which it will have sent them, and the wire took that for the last time that it had heard from the host.
So it sent no keepalives meanwhile, and an overloaded model blamed healthy links. Such frames now wait outside the wire.

**Corvane** has no such machine: at these prices a rank would compute for seconds in a step of 13 ms, which would hide any fault. Its ranks have a core
each, a thousand times as fast, as its NICs are. That is an assumption, and cannot be validated here.

## How close it comes

**The machine moves by far more than the 10% wanted.** Real `gray-link` has taken 196 ms on one day, 211 on another, and 240 to 300 within one hour of a third.
So prices are good only for the hour in which they were measured: calibrate, build and run `scripts/validate-model` without a break.

The prices in the tree were measured at `a3b7ce9`, and the runs below followed at once. Thirteen steps, one run each. The twin's communication in ms, and the fault's ratio:

| | Model | Real | The model is off by |
|---|--:|--:|--:|
| `gray-link` | 246; 1.031 | 230; 1.007 | +7.0%; +2.4% |
| `sick-switch` | 278; 1.029 | 278; 1.122 | +0.2%; -8.3% |

An earlier try, with prices half an hour old and no link-time optimisation, was off by +9% and 0% on the same twins, and by **+18%** on `dead-link` (323 against 274 ms).
Its real ratio for `gray-link`, 0.876, was the machine's drift. At such prices the model's steps wait for cores and not for links, which hides part of what a lost link costs.
