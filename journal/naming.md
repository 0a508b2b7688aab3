# Whom an error names

## The problem

"Step 812 failed: rank 1207 (server 150) stopped answering" is acted on: a caller shrinks the job by that server. But in an
all-reduce everybody waits for everybody, silence looks the same from both ends of a path, a letter may go by any NIC of either
server, and whoever used up the deadline may be back when it runs out. The campaign checks every name against the faults that
it applied, and so does the [audit](audits.md).

## First design: accusations, and rules for weighing them

A member that has waited long asks its neighbours in the tree how far they have got, and at the alarm accuses one. A snapshot
and a count of accusers named a healthy rank in 6 of 3,000 seeds, since a deaf rank's accusation gets through like any other.
Two mends from that time remain:

- **The log is a third party.** Accuser and accused must each write that they have read the accusation, which a deaf, mute or
  paused rank cannot. Only eight accusations are heard, two for each accused, so a silent root costs two more writes.
- **The close says how many hearings had time to be answered.** Otherwise an accusation that lands just before it
  would convict whichever party was a millisecond slower.

The rest grew by one rule for each kind of failing seed, to eight ranked grades of evidence and four *views* that an accuser could
have had (`8aef4b7`). The first version was clean on the 20,000 seeds that it was tuned on, and wrong in 15 of the next 30,000.
The last was wrong in 18 of 100,000, and in 8 of the audit's 5,672. Three guesses along the way were wrong:

- "A rank that was fenced was the one cut off" named bystanders in 4 of 20,000 seeds: everyone is fenced when the store is down.
- A root that had lost all its servers accused one, and counted on being outvoted. The others often have no call under way, and so no vote.
- Letting a crowd of accusers outvote one that hears others mended two seeds and broke another.

Reading the 18 showed that no rule could do better, since **the evidence was not there**. In ten a question had gone by a
courier or a NIC that nobody tested. In four the culprit was a root that knew nothing of its own fault, and so was cleared. And ranking by kind
of evidence let a harmless pause at the end outrank 1.6 s of delay before it.

## Options

| Option | For | Against |
|---|---|---|
| A. Record the couriers and NICs of each question and answer | No new traffic | It lengthens the list of suspects and tests none of them. A NIC that no question crosses stays unseen |
| B. Ask each neighbour by every rail | Finds a dead NIC | Still cannot tell the two ends of a rail apart where a rank has one neighbour, which is most of them |
| C. Each server examines itself, and findings are weighed by time lost | Tests have no courier, so a finding names one rank. Idle ranks and non-members take part | Pings, and a timer |

A and B were rejected on paper. C ships (now `engine/src/group/diagnosis/`).

- Once a call has used an eighth of its deadline, the ranks that wait for it, and those they ask, ping their *mates* in shared memory.
  Each of those pings four *witnesses* in other servers from its own NIC, 32 times a deadline. A call that is not overdue sends nothing more.
- Every finding is a rank, a lapse, and how much of the last deadline it lasted. The longest is named. A NIC that is *dark*
  counts for three quarters, as its witnesses may all have stopped, and a late rank for half, as it may be waiting for another.
- A silence between two servers goes to whichever has an ailment a quarter as long, or stays away from its hearing.
- A late rank says how long it has been idle, so one that was only just freed weighs little.

The views, the grades, the guess at a courier and the memory of the last call are gone. The inquest and the roll call are
shorter, but with the checkup there is more code than before, not less.

## What went wrong

| Found by | What | Mend |
|---|---|---|
| Seeds 1713, 6431 | With one ping a round, and any answer ending the darkness, a link that lost 30% looked healthy | Ping four times as often, add up the waits for each witness, and let a plea tell of the slightest |
| Seed 9686 | Both witnesses were paused before their first call, and so had no timer to miss | Every request starts the timer |
| The audit, `direct-silences`, seed 4 | A server that is cut off shuns every courier after 250 ms, and so had no witnesses left. **The campaign could not show this: its deadlines are 300 ms at most** | Pings ignore shunning |
| Seed 259670 | The one rank that knew could not reach the log in time | An answer tells of its server's ailment too |
| Seed 207761 | A link that flickered never kept a question waiting long, but its switch had condemned it | A sick link that is still in use is a finding, with a sixteenth of the weight |
| Seeds 262899, 263367 | The store came back too late for a whole hearing | A party that has yet to plead is the likelier |
| Seeds 143286, 205607 | The store went down amid a mismatch, and a close overtook the other party's testimony | A witness does not close until it has read its own |
| Seed 6100708 | Everyone else was paused, so the one rank that ran was dark, and for longer than it had waited for this call. That outweighed a neighbour who stayed away from its hearing | A neighbour that is still silent was out of reach for as long as the NIC has reached nobody |
| Seed 6220068 | Only the root told of lossy links, and it may name one grievance, so a slight silence displaced its own link's loss of 40% | A lossy link is its own server's ailment, and so is in its plea |

The checkup once kept two deadlines and two expiries, to follow calls of different lengths. It now keeps the last call's, and when that has run out its
timer slows in proportion to the time since: an earlier call that was overdue would have restarted it.

## Figures

The campaign's check of names is as it was. Of the failures in seeds 0 to 2,999, those that name nobody fell from 46 to 15,
and those that name two ranks from 120 to 66, before the last five mends above.

| Run | Commit | Result |
|---|---|---|
| Seeds 0 to 99,999 | `c691a78` | 12.1 million calls, **nothing broken** |
| Seeds 500,000 to 559,999, not seen before | `c691a78` | No wrong name. In 503278 the judge finds no cause for a failure. It was a pause of 253 ms against a deadline of 200, which the judge [now sees](changed-tests.md) |
| Seeds 0 to 7,999, with deadlines eight times as long | A little earlier | No wrong name, but 47 seeds took a healthy link out of service, which is reported first. Those that were traced were ranks that woke and obeyed a withdrawn verdict. Reading verdicts together took 17 in 4,000 to 10 |
| Seeds 0 to 99,999 | `d8cfdf5` | 12.1 million calls, **nothing broken** |
| 50,000 more, not seen before | `d8cfdf5` | **Two wrong names,** in 6100708 and 6220068, both with one NIC a server. Both are mended above, and replayed |
| The audit's `direct-silences` and `storm`, nine seeds, three of them with `silences` | A little earlier | 1,174 names judged, none wrong |

Each range that was new found something until the last: four wrong names in seeds 200,000 to 299,999, and the mend for two of those broke 93243,
by holding a missing plea against a rank that was never summoned. So expect a wrong name in some tens of thousands of seeds, and not never.
Where the gap between calls is longer than the deadline it was far commoner, until [lateness was split in two](#whose-lateness-it-is).

In one of those audits, at a load of 270, 59 calls seemed to return before all ranks had called. Each was rank 3's, by at most 2.4 ms, and that
rank's median return was 2.2 ms ahead of the others' throughout. It was an offset in the audit's clock, which each process set by one reading.

## Off the path to the close

Evidence used to ride on frozen votes, so the cross-check could only begin at the alarm, and the close waited a grace for it, or 250 ms if nobody had been accused. That spent 38% of the
margin on every timeout, and the margin is what keeps ranks from being fenced. The close also had to say which cross-checks had had time, and the code for all that lay in `termination.rs`.

| Option | For | Against |
|---|---|---|
| A. Name the ranks that had not voted, and leave the rest to `graywire status` | Removes nearly all of the code | In an all-reduce one dead NIC keeps every rank from voting |
| B. Fail at once, and name the culprit in a later event | No wait at all | The error is what callers act on |
| C. Report half a margin *before* the alarm, in entries that end nothing | The close names whom the log shows, and waits for nobody | A call that then succeeds has cost a few writes. The last half margin goes unseen |

A and B were rejected on paper. C ships (`engine/src/group/diagnosis/`). It needs from the links only a ping, and whether a rank has a link, relies on a lossy one, or has exited.
Calls that differ are the exception: the close still waits for a few members to describe theirs, since the vote must be frozen at once, and the descriptions are the whole use of that error.

We had hoped to halve the code, and took out every rule that seemed to be there for one seed. Five stayed out: the cross-check of the root when nobody is accused, the limit of two for each accused,
the count in the close, and two corrections to a neighbour's silence and lateness. The rest came back, some in another form:

| Seed | Without it | What is there now |
|---|---|---|
| 30843 | The only ranks that knew could not reach the log | An answer tells of its server's worst stall, as before |
| 6220068 | A link that lost 40% was named second | A lossy link is a stall, as before |
| 6100708 | The one rank that ran named itself | A silent peer that writes nothing was out of reach for as long as the NIC reached nobody |
| 7187, 720563 | A reply that merely lost a race with the close counted as absent | Absence counts only if the other end had replied before the first frozen vote |
| 7922 | Two ranks went deaf, and the third, which reached nobody, was named | Failing to reply adds to a rank's other stalls |

The check of names was not changed. Both columns are seeds 700,000 to 729,999 and 800,000 to 819,999, at `c256f50` and with this change. The last mend was made for a seed of the first range, and the second was new.

| | Before | After |
|---|--:|--:|
| Wrong names | 1 | 0 |
| Timeouts | 14,536 | 14,681 |
| Of those, naming nobody | 152 | 187 |
| Of those, naming two ranks | 1,419 | 1,299 |
| From the alarm to the close, in margins: median, and 90th percentile | 0.38, 0.44 | 0.09, 0.17 |
| Calls that were fenced | 17,194 | 15,953 |
| Lines of diagnosis, without tests | 841 | 785 |
| Lines of `termination.rs` | 383 | 265 |

## Whose lateness it is

A commit that is held up releases some ranks a deadline after others, so the next call fails, and the late ranks are innocent. To avoid naming them, the cause of the earlier close was
kept and given again. It never expired, so 15 of leisurely seeds 0 to 2,999 named a rank that was on time and had long been well, and 35 more said that a late rank had stopped answering.

| Option | Wrong, of those 3,000 |
|---|---|
| Let the earlier cause expire after two deadlines | 4, and most of the 35 stay. Three of the four have no right name: nobody has been at fault for longer than that |
| Keep no earlier cause, and always name the late rank | Not run. It names a healthy rank in those three |
| **Keep no earlier cause, and charge a rank only with its own lateness** | 0 |

An answer already said how long its rank had been idle. The asker now allows it as long as it took itself between calls, unless the rank's own stall made its last call end late. The rest of the wait
is a stall of its own kind, which names nobody. So a name rests only on what was measured in the last deadline, and nothing is carried from one close to the next.

We first left that rest out. Then nothing outweighed a verdict that had outlasted its fault, and four seeds named its link. We also tried adding a rank's stall to its idle time, which fails for a pause that is longer than the deadline over which stalls are measured.

Leisurely seeds 3,000 to 12,999 were then run for the first time. In five the error rightly named nobody, and [the check was changed](changed-tests.md#step-numbers-causes-and-lateness) to accept that.
Seed 9388 charged a late rank with a verdict on its link that came after its last call had ended, and is mended. Short seed 112206 names the only rank that ran, while the store was down and all others were paused. It did before, and is a known failure.

Seed 51407 was apart from these. A rank that had been fenced went on with its batch, and reported itself for calling before it had recovered. A rank that has already quit the epoch now reports nothing more.
