# Skipping failure handling in a healthy turn

## The problem

An all-reduce of 4 KiB takes 0.23 ms from Rust, about seven times Open MPI's. Every turn ran each step of failure handling, though none falls due in a healthy call.
The guess was that this is a large part of a turn.

## How it was measured

`crates/engine/examples/small_calls.rs` runs four ranks in virtual time, with no sockets and no probes. A call is 13 turns. The figures are instructions for one call on all four ranks:
`valgrind --tool=callgrind` on 3,000 calls, less the same on 1,000. Valgrind has no AVX-512, and counts each byte of a long `memset`, so it overstates the work on bytes.

| Each on top of the last, from `7dfb8236` | Instructions | Change |
|---|--:|--:|
| As it was | 590,445 | |
| No times of settling are worked out before `Group::calm_until` | 565,013 | -4.3% |
| Overdue sends and receives are looked for only if there are any | 556,184 | -1.6% |
| Not kept: a tag's parts are gathered, and hashed at once ([the patch](calm-turns-tags.patch)) | 561,252 | +0.9% |

**The guess was wrong: all of it was a seventeenth of the state machines' work.** That is about 7 us of the 117 that the four ranks took together, which no race here could show, so none was run.

`calm_until` is a bound and no new timer: an eighth of the call's span, where the first report cannot come before a quarter. A debug assertion compares it with the true times in every turn of the campaigns.
Seeds 0 to 99 of all nine families run exactly as before.

The diagnosis still runs in every turn, for 1.5%. It answers questions and follows holdups there, so it has more to lose by a turn that is wrongly skipped.

## What is left

| Part | Share |
|---|--:|
| Taking frames: checks, tags, acknowledgements and windows | 21% |
| Making frames | 18% |
| The dataflow, with its sums and copies | 10% |
| The router: choosing a path, and queueing | 9% |
| Planning | 7% |
| The router: arrivals and deliveries | 6% |
| Handling messages, votes included | 4% |
| Finding the next wake-up | 3% |

The transport and the router are over half, and most of that is paid for each message, whatever its size. So to skip the planner and the dataflow would gain a sixth at most.
A short path has to send fewer messages, or keep them out of the windows and the scheduler. Neither has been built.
