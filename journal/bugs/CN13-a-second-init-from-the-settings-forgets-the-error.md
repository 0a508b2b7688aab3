# CN13: A second `init` from `settings()` forgets the error

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** A survivor joined again with its old communicator's settings. Step 5 was then summed with a restarted script's step 0.

**Cause.** The memory was kept by the key and the store as given, and `settings()` has them filled in.

**Fix.** Both forms are kept. A closed job of the same launch and thread counts too, whatever its port.

**Test.** `crates/graywire/tests/errors.rs`, `so_does_one_from_the_settings_in_force`.

**Cost.** None.
