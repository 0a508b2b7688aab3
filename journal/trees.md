# Every event by tree

## The problem

[Relays](relays.md) carried a failure's evidence, and yet the busiest of 4,096 simulated ranks had 7,800 frames from a lost server until two steps after its return. The aim is 1,500 for each of a failure, a recovery and a shrink.
A count of each kind of message at 1,024 ranks showed that over half of the root's frames, and nearly all of the median rank's, came before the deadline, from the watch on the overdue call.
Four things also still went between every rank and a few: reports of stalls, excuses, the withdrawal of a join that timed out, and a shrink's election.

All figures are single simulated runs of `scenarios/direct/lost-server.toml`, or of the engine's test rig at 320 ranks. A frame counts at both ends, and so does its acknowledgement. None of this applies to 64 members or fewer.

## What each change gains

Each row has one change switched off, and the others on.

| Change | Measure | Without it | With it |
|---|---|--:|--:|
| One ping at a time, while each is answered | Frames in a failure of 512 ranks: busiest; median | 1,501; 930 | 789; 252 |
| Questions of progress back off to an eighth of the deadline | The same | 1,242; 244 | 789; 252 |
| They follow a tree of four branches, and not the tree of votes | The same | 977; 276 | 789; 252 |
| A shrink's election goes by a canvass | The busiest rank's frames in a shrink of 512; its time | 30,488; 0.66 s | 1,186; 0.10 s |
| A reason to end an epoch goes up the relays, and the deciders write it | The store's bytes in that shrink; the busiest rank's frames | 23.5 MB; 842 | 0.46 MB; 1,186 |
| The same | Writes when a recovery times out on 319 ranks | 319 | Under 32 |
| A replacement asks 16 members of a shrunk job at a time | Frames sent to it | 652 | Under 200 |
| A subgroup's first shrink warns the job by a canvass | Frames sent to its first member | 961 | Under 200 |
| Reports go by relays, under a quota | Who is named, with no store, after all ranks were paused and one stayed so | The root | That one |

Two more were measured only at the time of the change, at 4,096 ranks. To leave a recovery's close to the log took its busiest rank from 1,777 to 1,508 frames when the root was replaced, and from 1,649 to 1,449 for a witness.
The wider spread of a search's turns was **not measured by itself.** With the narrower watch it took the packets to an ordinary lost server from 2,954 a second to 1,892.

## The canvass

A shrink's election is subtle, and [views](views.md) are to replace it. So it was left as it is, and only its transport changed. A *canvass* floods opaque bytes down the relays, merges answers that are byte for byte alike, and hands each to the asker as if it had come alone.
Words of a process that is known to have ended are dropped, as the links drop them. It knows nothing of shrinks, so views can announce themselves and count their members with it.

The tree is made of the shrink's own members, who have all just joined, and one of them asks each rank that is left out. A tree of the whole electorate was rejected on paper: with half of a job cut off, one rank in eight loses all three parents, and the first half needs every one of its votes.

## Excuses

Thousands of members may have an excuse at once, and only that of the rank that is named matters. To merge them on the way up was the first plan. But a batch is later than the exit that it should excuse, so the deciders would have had to wait out every level's pause.
Each member now leaves its excuse with its three parents, and a decider asks those once it has a suspect. That costs a close one round trip, or a tenth of the margin if all three are silent.

## What went wrong

- **The spread of turns undid the back-off.** A turn that chance had put late was taken for one that nobody wanted, and the count of unanswered rounds began again.
- **The root was also the first relay,** and other deciders were relays by chance. A shrink's busiest rank grew 1.4 times from 72 to 144 ranks. The odd members now relay, and it grows 1.1 times. The first attempt made rank 1 the first relay, so the root's server still took both with it.
- **Sixteen relays at the top** each told nine deciders everything, which was most of a decider's frames after the alarm. There are now nine, with 24 children each in place of 36.
- **A member told its neighbours whenever its suspect changed,** which was in every round, as the ranks of the lost server took turns. It now does so for another server only.
- **Only those who asked for a resync waited for their turn to write.** Those who had first heard of it from a relay did not, and the store moved 48 MB where it now moves 5 to 10.
- **Simulated turns take no time,** so a shrink of 4,096 ranks took 0.15 s there, and 18 s on real hosts with 32 ranks a core. Every turn of a waiting rank hashed the list of members three times and sorted it twice, which was about two thirds of a profile of the simulator. The hash is now kept, and a claim is built only at the start and in a member's turn. The gain on real hosts is not measured.

## Checks

With relays forced on from four members, 600 seeds of the short campaign broke no promise, and the engine's 129 tests of shrinks, replacements, meshes and failures passed unchanged. That was before a recovery's close was left to the log.

## What is left

- A recovery takes several epochs, and more of them the slower the store is. So its frames still grow with the job. The simulated store tells each rank in turn, unlike the real one's tree.
- A lost server that decides is sent over 2,000 packets in the second of the alarm, since every relay at the top and every decider then begins to search for it.
- A shrink of a large job to 64 ranks or fewer has too few members for a tree, and asks every rank directly.
