# SB12: The backend with a store excuses nothing

**State:** mended.

**Found by.** A third testing of starts.

**How it showed.** With `GRAYWIRE_STORE`, `--rank $RANK` or a `tee` under a wrapper split the job.

**Cause.** The backend passed the inferred launch on as if the user had given it.

**Fix.** It passes one only if the library would not find the same.

**Test.** `python/tests/test_identity_names.py`, `test_the_backend_at_a_given_store_excuses_what_init_does`.

**Cost.** None.
