# AU2: A mended thin link stays out

**State:** partly mended. It returns, but later than its hold-down allows.

**Found by.** A tester, on the unchanged programs of `feadc611`. `c39960d5` did not have it.

**How it showed.** On links of 10 Mbit/s, in a job with no pauses, a mended link returned after 29 s where it had taken 1 s.

**Cause.** While a job is busy on a scarce path, only payload fills [the budget](../one-budget.md). A link that is out has none.

**Fix.** Time fills the bucket of such a link, at the 4% that it has in a pause (`run_timers` in `crates/probe/src/prober/schedule.rs`).

**Test.** `a_mended_thin_link_returns_though_the_job_never_pauses` in `crates/probe/tests/thin.rs`. At 3 Mbit/s the link returns after 12 s, and had not after 20. `known_issue_it_stays_out_for_longer_than_its_hold_down` has what is left.

**What is left.** A return takes 3,000 clean probes. One real run at 10 Mbit/s took 2.7 s, on a loaded machine. A larger share would be taken from the job wherever NICs share the path.

**After a slow spell** (the tester's AU2b), a link that was fast again stayed out too, and under agents for good, since a watched path is measured only at first. The trains of its return now [refute the gauge](AU1-a-slow-spell-blinds-a-fast-link.md). Three real runs took 0.9 to 4.3 s.
After a spell that was under 16 times slower, a watched link keeps its old figure for what all NICs cost together.
