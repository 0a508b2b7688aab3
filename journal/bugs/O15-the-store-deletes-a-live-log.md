# O15: The default store deletes a live job's log

**State:** mended.

**How it showed.** A rank elsewhere was paused, the store was restarted, and the master's last rank was killed. Two seconds later the log was gone.

**Cause.** Two seconds without a connection were taken for the job's end.

**Fix.** The daemon removes a spread job's log only if it has seen every client close its connection, which it has not after a restart, a refill or a connection's timeout. Otherwise it exits and leaves the log,
which a later job removes after an hour.

**Test.** `crates/join/src/store_daemon.rs`, `a_log_is_removed_only_if_every_client_was_seen_to_go`.

**Cost.** If such a job's ranks are all killed, and it is run again within the hour with the same key and port, the new ranks are replacements in the old job.
