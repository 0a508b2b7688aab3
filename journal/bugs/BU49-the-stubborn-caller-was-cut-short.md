# BU49: The check's stubborn caller was cut short

**State:** mended.

**Found by.** A reading of the journal.

**How it showed.** The caller resynced after 12 s, so longer runs of retries were never tried.

**Cause.** [Z3304](Z3304-a-stubborn-caller-outlasts-the-check.md) put [I3](I3-subgroup-loop-stands-for-a-join-timeout.md) down to the check.

**Fix.** The limit is removed.

**Test.** `audit/check/run --seed 330217 --only steps-chaos,steps-tempest` held without it, once.

**Cost.** None.
