# ST26: `graywire store` takes a weak key

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** It served with the key `a`.

**Cause.** It derived the key without the check that ranks make.

**Fix.** It makes that check.

**Test.** `tools/cli/tests/store.rs`, `a_weak_key_is_refused_before_anything_is_served`.

**Cost.** None.
