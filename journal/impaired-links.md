# Leaving a slow link only when it pays

## The problem

A monitor can tell that a link is slow, late or stalling, and that congestion is not the cause. That verdict took the link out of service. In
[1,000 random conditions](regret.md), 46 ran over 10% slower than with no detection because links had been left, and they included most of the worst:

| Seed | Condition | Step with detection, and without, ms |
|--:|---|--:|
| 2043 | One of two links stalls for 195 ms in every 1,575 | 24, 16 |
| 2970 | Three links stall for 21 ms in every 186 | 67, 37 |
| 2322 | All links are 70 ms late, on and off. Links were left 478 times | 1,163, 574 |
| 2074 | All links run at 7% of their rate | 1,282, 296 |

Once the scheduler could keep traffic off a bad path by itself, a removal bought only the re-plan, which is worth 4% with eight NICs. It could cost half of a server.

## Options

| Option | |
|---|---|
| Predict the cost from the verdict's delay or rate | Not built. Three milliseconds are half of one job's step and nothing to another's, and a verdict is the same for both |
| Never leave such a link | A link that is 20 ms late then costs 1.15 for good, where 1.10 can be had |
| Re-plan on the scheduler's word alone | It cannot tell a late link from a busy one, and P4 allows one such re-plan an hour |
| **Leave it on the word of both** | Chosen |

While a monitor holds a link impaired, its owner counts which of its messages still go that way first, in each direction. If in half a second the link falls short of its share by
over one part in the number of rails, the owner gives a verdict of its own, and that one takes the link out. It is withdrawn with the monitor's.
A slow link is not counted, since its monitor has already found that it cannot carry four fifths of its share. It is left at once if its server has a sound one.

## What else had to change

Keeping such links in service showed what removal had hidden. The first version had as many misses as before, and one job failed.

| Seen | Cause | Mend |
|---|---|---|
| Seed 2074 took 2,700 ms | Full-size probes are budgeted by the nominal rate, and were nine tenths of what the link could carry | A slow link is probed as a crowded one is |
| Seed 2043 stayed out | A long stall is a silence, and served a dead link's hold-down | A silence after which no frame is missing becomes a stall |
| Seed 2322 had 3,213 removals | Each stall was a silence again | An impaired link may be silent for 140 ms |
| Seed 2869 took 2.4 times as long | With all links slow, chance moved load, that passed for avoidance, and the links that remained were no better | The server must have a link with no verdict |
| Healthy links on a bad link's rail were left | Their messages to it went another way | Those are not counted |

**Wrong guesses.** That half of its share is the line: with four rails that kept links whose absence is cheaper. That a link whose score is clear has lost nothing: a
whole outage counts as one run, so a partition passed for a stall, and the counts themselves must be compared.

## Result

The four seeds now take 16, 38, 664 and 304 ms. Over the whole campaign the gain is in the tail: of 640 draws, 4 had a regret over 2, where 8 had before. The number over 1.10 did not fall, since a
link that should be left is now left half a second later, and these runs last only two seconds. That was measured while slow links were counted too.

**The price.** A link that is already impaired and then dies is named after 140 ms and not 40. The scheduler leaves it in a few round trips all the same.

## Three more cases, from a later campaign

| Seed | What happened | Mend |
|---|---|---|
| Leisurely 980 | A leaf was slow for 0.2 s. Each link's own verdict, which hosts could bear, hid the leaf's, which they could not. So the links were left a second later, as their own verdicts ended | The leaf's failure is told in place of a link's impairment |
| Regret 3000627 | All links were slow for 60 ms in every 430. The first to end its hold-down made the others' old verdicts matter, and 31 were left | Only a fresh verdict of slowness is taken at once, and an old one is counted as lateness is. 12 were left, and the last steps took 19 ms and not 30 |
| Regret 3000565 | A link that lost 0.14% was left for one at 6% of its rate, which cost 11.7 times | A slow link counts as losing 0.5%, so it is not clearly better. It still costs 5.8 times, since another server has left its link on the good rail |

We first put seed 980 down to the second cause, and that mend did nothing for it.
