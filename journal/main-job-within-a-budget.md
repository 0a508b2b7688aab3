# The main job at size, with one budget for a server's own traffic

## The questions for separate machines

One machine shows what probes cost behind a tunnel, but its links have no delay or stall of their own, and it holds only four of the user's servers.

1. Before any change: where does a step's time go on 16 machines, with the defaults and with detection off? What is left once probes are gone says what to mend next.
2. What does each change gain there? A rig on one machine charges a fixed price for a packet, while these tunnels take the servers' own cores and carry trains whole.
3. After the changes: what does a step of 2 GB take on 16 and on 64 machines, in turn with `c39960d5`, beside Gloo's and the bare network's?
4. Do 4,096 ranks make every step with a deadline of 20 s, through gray links, a sick leaf and a lost server? How soon are gray links left, by hosts alone and with agents?
5. What does a whole step of 2 GB take at full size with the defaults, and where does its time go? None has yet been completed there.

Sixteen machines of four cores answer the first two. The fourth takes 65 of eight cores, as before, so that the runs compare. The last takes 512 of three cores, the fewest that hold the job.

## 1. Before: `1e806cca` on 16 machines

The [method](where-the-time-goes.md#the-method) is the same, in a release build without LTO. Each cell is one run of a quarter of the step, 500 MB in 20 buckets. No element was wrong.

| | Defaults | Detection off |
|---|--:|--:|
| Bare TCP into the median server; the slowest, MB/s | 154; 77 | The same |
| The limit: two buffers at the median's rate, or one at the slowest's | 6.5 s | 6.5 s |
| **The quarter** | **39.6 s** | **20.1 s** |
| **Seconds until half of the servers, 90% and the last** | | |
| The first bucket is held | 5.2, 5.3, 5.3 | 2.8, 2.8, 2.8 |
| The middle one | 25.5, 25.5, 25.5 | 12.6, 12.6, 12.9 |
| All have returned | 39.6, 39.6, 39.6 | 20.1, 20.1, 20.1 |
| 25 MiB alone: typical; the slowest 1% | 1.9; 4.3 s | 1.6; 1.7 s |
| 4 KiB | 44; 707 ms | 11; 139 ms |
| **The median server's cores, until 90% hold the result** | | |
| Computing: the ranks' own time | 18% | 14% |
| Sending: the ranks' time in the kernel | 10% | 7% |
| Sending: the tunnel, and interrupts | 26% | 13% |
| On disk | 0 | 0 |
| Waiting for the host | 2% | 2% |
| Waiting for other servers | 45% | 64% |
| Payload, in buffers; all bytes | 2.62; 3.22 | 2.55; 2.57 |
| Packets for each MB of buffer | 337 | 106 |

**The last was a slower machine.** It had 46 and 49% of its cores stolen and was 9 and 11% idle, and it was last with half of the buckets. The others waited for it all along, so there is no tail.
Probes double the step. Without them it is still 3.1 times its limit on this set, since that machine's cores pay for every packet and turn, and it has a full share.

## 2. What was changed

| Change | Its own gain |
|---|---|
| [One budget for a server's probes](one-budget.md) | Behind a tunnel of 10,000 packets a second, a step takes 1.02 times that with detection off, where it took 1.9 to 2.7 |
| [One window for retries](retry-window.md) | LM6's job makes steps, where it made none |
| [No trains on links that agents watch](watched-links.md) | Not measured apart from the budget on machines |
| [Fewer bytes](fewer-bytes.md) | 2.55 buffers become 2.24, and a step a tenth shorter |
| [Sparing busy servers](busy-servers.md) | A fifth beside a machine that has lost half of its cores |
| [One neighbour's entry, and not the table](bugs/AS1-ranks-list-every-neighbour.md) | 4,096 ranks outlast a storm of faults, where they stopped |
| [Fewer keepalives](bugs/AS2-keepalives-are-half-of-a-large-jobs-packets.md) | A server's TCP packets fell from about 510 a second to 75 |

## 3. Among 4,096 ranks

    NICS=8 DIR/spread HOST,... INDEX 512 DIR --patience 45 '8:2000000:200:20:resync:none,storm@100,leaf@32,power:PIN=on'

That is 65 machines of 8 cores, so a server has one core and eight share a tunnel. **Each column is one run on another set of machines.** The first is [the earlier run](last-runs-at-size.md#2-gray-links-among-4096-ranks-missed), which was not pinned and needed a deadline of 60 s.
The second build is `c622fd30` with the window for retries. The third is that with `424fd37f`'s other changes and the fixes of AS1 and AS2. It lacks the budget's last changes (`8a92f131` to `95877003`).

| Hosts alone | `f401d804` | With the budget and the window | And with AS1 and AS2 |
|---|--:|--:|--:|
| A healthy step of 2 MB: the median; the worst | 11.4 s | 1.2; 4.5 s | **0.73**; 2.6 s |
| The same with detection off, in two spans | | 1.0 and 0.58 s | Not run |
| A step among 100 faulty links | 16.0 s | 4.8; 47 s, and then none | **0.97**; 3.7 s |
| Steps that failed needlessly at 20 s | All | It stopped | **None of 49** |
| A server that lost power | Not run | Not reached | One step failed on all 4,088 others, which named it. A good one came 2.4 s after its restart |
| Of 25 dead links, all senders had left within 200 ms; within 2 s | 0; 23 | 0; 0 | 1; 25 |
| **Of 75 gray links, left within 2 s** | 38 | 1 | **4** |
| Of a sick leaf's 32 | 26 | Not reached | 5 |
| Verdicts on links that were never faulty | Up to 2 | 0 | 0 |
| A server's packets a second while healthy; of which probes; TCP | | 1,339; 29%; 38% | 755; 48%; 10% |
| The median machine among the faults: ranks' and others' own time; the kernel; interrupts; stolen; idle | 75% busy | 8; 75; 2; 1; 11% | 24; 11; 5; 4; 53% |
| The machines' echoes among the faults: the median; the slowest 1% | 41 ms | 19; 107 ms | 4; 109 ms |
| Results; wrong; split | 49,152; 0; 0 | 49,150; 0; 0 | 204,792; 0; 0 |

**The job now makes every step at 20 s, and hosts alone seldom find a gray link within its 2 s.** That is the trade that [the budget](one-budget.md#why-the-200-ms-cannot-be-had-there) chose. The median link carried 88 frames of payload in its onset, so at 0.5% most onsets lost none.
A gray link that stays costs these steps little: they took 0.84 s beside the sick leaf.

The second column's stop had nothing to do with probes. A profile on a further set of machines showed ranks reading the table of neighbours. That run was given 5 s for its first step by mistake, and so has only the start.

### With agents on one server of each machine

On the third column's machines, one server of each had agents at both ends of its eight cables (`AGENTS=on:WATCHERS=64`), and the faults fell on those 64. The ranks had their defaults.

| Within 200 ms of the onset; the median | 48 gray links | 16 dead ones | A sick leaf's 32 |
|---|--:|--:|--:|
| **The agent's verdict** | **48; 52 ms** | 16; 90 ms | 32; 59 ms |
| Half of the servers had left | 47; 73 ms | 16; 106 ms | 23; 148 ms |
| 90% had | 46; 96 ms | 15; 123 ms | 3; 270 ms |
| **All senders had** | **0; 682 ms** | 0; 947 ms | 0; 977 ms |

No verdict was false, and none of 90,112 results was wrong or split. The machines' own echoes took 4 ms at the median, 164 at the slowest 1% and up to 8.5 s.

**So the target of 99 links in 100 within 200 ms is met for the verdict, and missed for the last sender.** The same few servers were last: one for 17 of 48 gray links, and another for 30 of the leaf's 32. The worst machine had over half of its cores stolen, and agents take 0.6 of their server's only core.
Steps were slow beside those verdicts, at 2.6 s and up to 16 s, and **one failed needlessly,** since a starved rank [shortened its deadline](bugs/KN27-steps-fail-with-no-grave-fault.md). A server sent six times the packets for each MB during the storm. By reading, each verdict and each return is flooded in 40 to 100 messages a server, which was not traced.

### With agents on every server

Agents take half of a core, so this run gave each server two, on 129 machines of eight. That shows whether cores were what the last sender lacked. The build is `feadc611`, the ranks had their defaults, and it is one run.

| Within 200 ms of the onset; the median | 75 gray links | 25 dead ones | A sick leaf's 32 |
|---|--:|--:|--:|
| **The agent's verdict** | **75; 51 ms** | 25; 90 ms | 31; 58 ms |
| Half of the servers had left | 74; 65 ms | 25; 105 ms | 30; 124 ms |
| 90% had | 74; 77 ms | 24; 115 ms | 11; 212 ms |
| **All senders had** | **12; 329 ms** | 1; 353 ms | 0; 1,728 ms |
| No payload crossed the link after 200 ms | 75 | 24 | 30 |

Steps took 1.0 s while healthy, and 1.1 s among the faults, at worst 3.2. None failed needlessly, and no verdict was false. A server that lost power failed one step, and a good one came 2.1 s after its restart. None of 200,696 results was wrong or split.

**The last sender is still late.** Three servers of one machine were last for 44 of the 75, and one of them for 29 of the leaf's 32. The worst machine had 64% of its cores stolen. The machines' own echoes took 3 ms at the median, 58 at the slowest 1% and up to 501.
So these machines cannot show the 200 ms for all 512, and we have not shown that better ones would.

A server sent to up to 1,287 NICs in one span, which is more than Linux's table of neighbours holds by default. The rig's entries are static, so that limit has still not been met.
