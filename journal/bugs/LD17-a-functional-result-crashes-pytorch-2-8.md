# LD17: On 2.8, a functional collective's result crashes the rank

**State:** open.

**Found by.** The testing of leads, at `7c2265bb`, whose lines are cited. No fix has been tried.

(D65). PY6 needs no torchft there: `dist.all_reduce` of a slice gives SIGSEGV, and the whole is refused. Gloo gives the sum. *Cause and fix:* as for PY6.

**Test.** `audit/repros/leads/LD17-a-functional-result-crashes-pytorch-2-8.py`.
