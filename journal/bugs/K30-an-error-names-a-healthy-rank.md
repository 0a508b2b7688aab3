# K30: An error may name a healthy rank

**State:** open.

**How it showed.** In campaign seed 112206 the store is down and all other ranks are paused. The one that runs finds that it reaches nobody, and is blamed. Callers shrink by such names. Seed 9002009 is put down to a mismatch of splits, which the judge calls wrong. It passes at `5ce9171`, and has not been traced.
In leisurely seed 8000026 a partition makes one rank 82 ms late for the next step, and several 150 ms late. The first is said not to have made the call, which it had.

**Cause.** The likeliest rank is named, however weak the evidence.

**Fix.** None has been tried. Where the evidence is weak, nobody should be named. Seed 78697 no longer shows it, but nothing was aimed at it.

**Test.** `lab/sim/tests/known_failures.rs`: `the_rare_failures_of_the_campaign_are_as_listed`.

**Cost.** None yet.
