# LD15: A copied DDP is not refused after a recovery

**State:** mended.

**Found by.** The following up of leads.

**How it showed.** A loop kept a `deepcopy` of a wrapper through a replacement, and both ranks ended with wrong weights.

**Cause.** Wrappers were noted as they registered their module, which a copy never does.

**Fix.** They are noted in `__setstate__` too.

**Test.** `test_a_used_wrapper_is_refused_however_it_was_made`.

**Cost.** None.
