# X1104: `init` can take twice its timeout

**State:** open.

**How it showed.** When the store was slow to answer, `init` with a timeout of 1 s returned OK after 1.83 s, and one with 2 s was still running after 2.5 s. It breaks D25.

**Cause.** Not traced. The timeout seems to begin again for each of the claim, the wait for the others, and the join.

**Fix.** None has been tried.

**Test.** Only the check, twice: `loops-skip` with seed 9203, and `post-tempest` with seed 1.

**Cost.** None.
