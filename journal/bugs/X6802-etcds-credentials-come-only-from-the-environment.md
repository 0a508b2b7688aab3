# X6802: `init(variables=...)` ignores etcd's credentials

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** `GRAYWIRE_ETCD_USER` and the files for TLS were accepted among `variables`, and the connection was made without them.

**Cause.** The store's client read them from the process's environment, and not from the settings.

**Fix.** They are part of the settings. The variables that belong to the whole process, such as `GRAYWIRE_LOG`, are still read from its environment, and `init` now says so.

**Test.** `crates/graywire/tests/store.rs`: `etcds_credentials_are_taken_from_the_settings`.

**Cost.** None.
