# Hints: why a step ran out of time though every rank answered

## The problem

"The network is too slow or lossy" was the cause of every failure in which nobody had stalled. It was wrong when the ranks lacked cores ([Z3302](bugs/Z3302-crowded-ranks-blame-the-network.md)), and of no use beside one slow link ([KN31](bugs/KN31-a-very-slow-nic-is-not-named.md)).
Users evict the server that an error names, so a wrong name is worse than none.

## The options

| Option | Verdict |
|---|---|
| Reword the one cause | Rejected. It would list three remedies, and choose none |
| Weigh both like other stalls | Not built. If the whole job is slow then every member has one, and they would fill the round's 64 places before a true stall was read |
| **Keep them apart, eight at most, and use them only if no stall explains the failure** | Chosen. The shortened deadline, which was a special case, became a third kind |
| Name whoever has owed data for longest | Not built. Somebody always has |
| Name the receiver on one sender's word | Not built. A slow sender gives the same report, and the root of a gather is sent more than the rest |
| **Name it if two servers report it, in a call that treats all alike, and it is at one end of every slow path** | Chosen. The simulator's judge, which holds it to the standard of other names, found no wrong one in 12,000 seeds |

## What it did not mend

The rule for slow links is so careful that the two trials which found KN31 gained little: 5 errors with no name before, and 4 after, in single runs. Waits for a core barely helped ranks that are starved in long spells ([BU32](bugs/BU32-starved-ranks-name-a-healthy-one.md)).
