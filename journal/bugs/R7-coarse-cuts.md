# R7, R20: A re-plan gives a whole cell to one NIC, and cuts too coarsely for scattered faults

**State:** partly mended. R7 is; scattered faults still cost 1.27 with four NICs and buckets of 512 KiB, and the attempts at that failed. Where a call has only one piece for each owner, [R9](R9-short-calls.md) remains.

**How it showed.** One gray link cost 1.46 on 24 servers of 8 NICs with buckets of 512 KiB (R7). Six of 384 cost 1.18 with buckets of 1 MiB (R20). The bytes allow 1.02.

**Cause.** A cell that was too small to cut stayed with whoever held its middle, in every call, though that might be a sliver. And short calls were cut too coarsely for the shares that the solver chose.

**Fix.** A cell stays with one holder only if that one has most of it. A short call's cuts follow the weights eight times as closely, unless processors are the limit. The repros cost 1.09 and 1.14.
32 servers in groups of 16, with pieces of 4 KiB, went from 1.73 to 1.22.

**What is left.** Other shapes with six scattered faults cost 1.12 to 1.16, where they cost 1.16 to 1.20. With five of 128 links lost among 32 servers of four NICs it is 1.27. The bytes allow 128/123 = 1.04, so it is not impossible.

A trace of every message shows why. The step takes 11.5 ms without faults. Both of its calls are fed at once, and a NIC sends in order, so the first call's later hops wait behind the second's partial sums. The first results reach
a degraded server after 6.4 ms, and its three NICs need 7.3 ms for all of them.

| Attempt | Cost |
|---|---|
| Two rounds or more, or chunks of half the size | 1.26 to 1.28 |
| Chunks of a quarter, sliced among all relays | 1.41 |
| Detours by whole rails | 1.28 |
| A degraded server is relieved by only 75% or 60% of what it has lost | 1.26, 1.23 to 1.28 |
| A third or an eighth of the window while a link is out, so that later hops need not queue | 1.28, 1.22 |

None was kept. The small window also took [a parted leaf](R14-crossed-uplinks.md) from 1.16 to 1.47 at a sixth.

**Test.** `lab/sim/tests/gray_links.rs`: `no_one_nic_gets_the_whole_cell_of_a_lost_channel`, and `a_few_scattered_gray_links_are_cheap`. With its faults a step sooner it once measured 1.157. That shape is now `they_are_cheap_too_if_they_go_gray_a_step_sooner`,
and measures 1.137; which later change did that was not traced.
`known_issue_scattered_gray_links_are_dear_with_four_nics` shows the rest.

**Cost.** Some more, smaller messages in short calls while a link is out; their processor time was not measured. Plans differ from earlier builds', and a fixed order is the same.
