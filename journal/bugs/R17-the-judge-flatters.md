# R17, R18, R19: The judge says "held", or exits with 0, when P3 or P4 broke

**State:** mended.

**How it showed.** A link that lost 0.6% for 190 ms in every 191 was "held" with detection off (R17). So was one that came back for 887 ms while gray (R18).
`campaign` exited with 0 when seeds missed P3, or when direct mode took healthy links out (R19). Only the median step counted. Two losses of 0.3% on one link, and
`loss-under-load`, were not gray. A leaf with no clean uplink was "beyond the promise" though other rails were clean. And a step of 128 KiB on 96 links had 47 "false reroutes".

**Cause.** The judge asked whether each *event* was gray, ruled on each of its intervals of 200 ms or more, and looked only at the first outage.

**Fix.** `lab/judge/src/gray.rs` lists the times for which each *link* was gray: by one fault, by several together, or over a whole pattern. Each begins a clock of 200 ms, and so does
each return during one. The mean step is ruled on beside the median. A leaf that has no clean spine in common with its rail must be left by its hosts within the 200 ms; until then its
uplink's payload is no leak, which took seed 534 off the known failures. An idle link is a reroute only if the step has a piece for each link of the job.
`campaign` exits with 3 when only links' promises broke. It still does not judge the 15%: its jobs are too small for their links to set the pace, and have no twin.
`known_failures.rs` now lists its seeds exactly, so a mended one fails it too.

**Test.** `lab/judge/tests/reports.rs`, from `a_link_that_flaps_quickly_is_gray_if_it_is_on_average` on; the last three of `lab/sim/tests/rulings.rs`;
`tools/cli/tests/rulings.rs`, `a_campaign_whose_links_alone_missed_a_promise_has_a_status_of_its_own`.

A second reading found [more](X2702-the-judge-misses-more.md).

**Cost.** A new exit status of `campaign`. In a real run, a mean over the limit beside a median within it is "unsure", since one hiccup of the machine can do that.
