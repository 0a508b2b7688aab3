# BU25: About 5 direct seeds in 1,000 leave a healthy link

**State:** open. It is traced, and no fix was tried.

**Found by.** The simulator's campaign. Its rate was recorded, but not its causes.

**How it shows.** `graywire campaign --direct --seeds 55000000..55002999` left a healthy link in 13 seeds. Each had a real fault on the paths of that link's probes, so none was a matter of chance.

| Seeds, less 55000000 | The real fault |
|---|---|
| 63, 533, 534, 1194, 1354, 1785, 2147, 2209, 2509, 2615 | At the rail's other end, with two servers and no route between the rails. This is [X3502](X3502-a-lone-reflectors-loss.md) |
| 2946 | The same among three servers, once the rail's third link was cut off |
| 1818 | 30% on an uplink of a leaf with one server |
| 563 | 5% on one of two spines |

**Cause.** Hosts see only whole paths. If a fault lies on the path to every reflector, they blame the one link that they know those paths to share.
In the first two rows that costs nothing more, since the rail has no other use. The causes were read from each seed's faults and verdicts.

**Test.** `crates/probe/tests/blame.rs`: `known_issue_a_lone_reflectors_loss_takes_the_healthy_end_out`. None shows the last two rows.
