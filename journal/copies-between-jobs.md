# Copies of a snapshot between jobs

## The problem

After a host's loss, some pieces of `train`'s snapshot had one copy until the next job entered `train` ([KN14](bugs/KN14-a-second-host-is-lost-before-the-copies-are-remade.md)). That takes as long as the script's start, and with no spare as long as a repair.

## Options

Only the last was built this time.

| Option | Why not |
|---|---|
| A third copy | It was tried before, and takes half as much memory again |
| A third copy in the room that waits for the next snapshot | It takes no more memory and would work under torchrun. But every snapshot sends one more copy, and the third is gone for two steps around each |
| The surviving ranks copy before they are ended | They would have to shrink the job, and no new job could start until they had done |
| The leader says who copies what | With no spare there is no quorum, and so no leader |
| **Each launcher asks its partners what they have, and gives away the rest** | Chosen. It costs nothing while the job is well |

As for [saves](last-copies.md), nothing is judged from memory. The list of partners only says whom to ask first, and a wrong answer costs a needless copy. Pieces go into a folder with no record and no mark, so they prove nothing about descent,
and the next job checks and takes them as it does a dead rank's. The format is unchanged.

Launchers spoke only UDP, so this adds a TCP port with the same number. Pieces hold pickles, and their names are no cryptographic digests, so every frame has an HMAC under the run's key. With no key all launchers are on one machine, and the port is not opened.

A first version read records by mapping them, as ranks do. A new rank may cut such a file short, which would have killed the launcher. That was found by reading.
It also dropped its guests when the quorum came back. But new hosts can make a quorum before the old job has been ended, and the test then lost the last copies, in one run of two. Now only a word from the ranks that they have all met drops them.

## What is left

- A spare has no directory of the run, and a launcher cannot know the script's `memory`. So only the job's hosts take pieces, and a job of two gains nothing.
- The plan does not know of the new copies, and still waits for a second silent host.
- torchrun has no such process.

## Checks and cost

`python/tests/test_run_relays.py` loses two of three real launchers' hosts in turn, with no quorum and with a slow start, and the run goes on from its snapshot. In drawn orders, four of six hosts are lost, and each piece ends with just two copies.
It has run only on the loopback. There 268 MB took 1.0 processor seconds for both ends together, three times, on a busy machine. A launcher gives on one connection, so 10 GB would take about 20 s at best.
