# The main job at size, with one budget for a server's own traffic

## The questions for separate machines

One machine shows what probes cost behind a tunnel, but its links have no delay or stall of their own, and it holds only four of the user's servers.

1. Before any change: where does a step's time go on 16 machines, with the defaults and with detection off? What is left once probes are gone says what to mend next.
2. What does each change gain there? A rig on one machine charges a fixed price for a packet, while these tunnels take the servers' own cores and carry trains whole.
3. After the changes: what does a step of 2 GB take on 16 and on 64 machines, in turn with `c39960d5`, beside Gloo's and the bare network's?
4. Do 4,096 ranks make every step with a deadline of 20 s, through gray links, a sick leaf and a lost server? How soon are gray links left, by hosts alone and with agents?

Sixteen machines of four cores answer the first two. The last takes 65 of eight cores, as before, so that the runs compare.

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
