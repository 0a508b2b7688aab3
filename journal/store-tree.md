# The store behind a tree

## The problem

Every rank dialled the store, pinged it, and was sent the roster and every entry. That is 1 GB for the start of 4,096 ranks. [Backing off](backing-off.md) ended the storm of dials, but not the bytes.

## The options

| Option | Verdict |
|---|---|
| Pass entries down the engine's tree of votes | Not built. That tree needs the roster, which is the largest thing to be passed |
| Appoint relays by rank | Not built. A rank cannot tell a parent that has not started from one on another machine, so all 4,096 would dial the store to find out. Takeovers would need a second mechanism |
| Pass bytes through, unread | Not built. It saves connections and no bytes |
| Answer reads from a relay's copy | Wrong. A replacement picks its incarnation by such a read, and a rank that changes relays would take a lagging copy for a store that has forgotten. Planted, it fails two tests |
| **Whoever comes first relays, and every read waits for a round begun after it** | Chosen. A start and a takeover are the same code, and nobody waits for an absent rank |

A relay speaks the embedded store's protocol, and closes its callers whenever its own connection ends. So the checks for a store that has forgotten, and the arbiter's instance, needed no change.
Relays hold the job's key, and are trusted as every rank is.

## What it gains

Real ranks on one machine, from the start through one step to the exit. The tree's figures vary with how many ranks took over on busy cores.

| Ranks | 72 | 144 | 288 |
|---|--:|--:|--:|
| The store's KB, with every rank connected | 236 | 776 | 3,124 |
| With the tree (two runs) | 93, 122 | 182, 270 | 526, 577 |

On 16 machines of 8 cores, 128 servers of 8 started in 0.6 s, with 2.2 MB through the store, and had a good step 0.8 s after a lost server's restart. 512 servers started in 2.2, 2.6, 3.3, 3.8 and 5.3 s.
The store carried 15, 23, 16, 17 and 45 MB, which includes the failures that followed: in every job the first steps failed with no fault, and two did not settle. Two restarts took 3.8 and 4.3 s to a good step.

Clients alone, behind a queue (`benchmarks/machines/dials`), on three virtual cores that lost up to half their time to other guests:

| Clients; packets a second | Every client connected | The tree | With patience that doubles at the doors too |
|---|---|---|---|
| 512; 2,500 | Over 25 s | 2.3 s | 2.2 s |
| 512; 1,000 | Not run | 6.5 s | 6.4 s |
| 2,048; 20,000 | 8.4 and 10.6 s, with 20,000 dials | 8.0 and 8.4 s; **over 20 s in five runs** | 6.2 s with 2,600 dials; **over 22 s** |

The last row is bound by processors, at 700 clients a core, and there the tree is less steady than the star. In one run three clients had no roster after 60 s. We think that slow relays
are taken for paused ones, and that their replacement adds load. So every wait for a relay now doubles, and a slow climb lengthens the next hedge. Two runs do not show that this is enough.

At PyTorch's store, rank 0 made two requests a rank, and now makes at most ten beside its polls. Each waiting member also began with 32 requests, to create the records that it would poll. We found that only by counting.

## What went wrong

- A head that had been deposed went on to serve the callers that were waiting for it, though it now read for 16 ranks only. They got none of their subgroups' entries. A relay now sends such callers away.
- A seat cannot be claimed as a new entry. A restarted store holds those back until it has been refilled, and the refill waits for the seat.
- The first test ran ranks as threads. 72 of them could not map each other's heaps in one process.
- 768 real ranks on three cores all started, in 16 s and 4 MB, but with 581 dials from 96 servers, and their first step then failed for want of processors.

## What is left

- Each server dials the store once, since it knows no other address.
- While a step waits for a lost server, each of 96 real ranks woke 100 to 200 times a second, and took 2% of a core. With a deadline of 20 s in place of 5 it was 75 times. That is the engine's thread, and not the store's, but it nearly fills hosts that have 32 ranks a core.
- A server's replacements still make entries of their own, and the roster repeats a server's addresses for each rank.
