# L5, K6: The store runs out of descriptors, to its own ranks or to a stranger

**State:** mended.

**How it showed.** A job larger than the hard limit waited out its join timeout and blamed its ranks. A stranger's 12,000 idle connections kept a replacement out.

**Cause.** The server ignored its limit, swallowed `EMFILE`, and gave every connection 10 s to prove the key.

**Fix.** The default store refuses to start if the limit is under the job's size plus 32, and says what to raise. A store that runs out says so, and has a rank log it. Connections that have not proved the key
may take half of the descriptors, and the oldest is closed for a newer once it has had 100 ms.

**Test.** `crates/join/src/store_daemon.rs`, `a_job_that_is_too_large_for_the_limit_on_descriptors_is_told_so`; `tools/cli/tests/store.rs`, `idle_strangers_keep_no_client_out`.

**Cost.** None. 4,096 ranks still need a limit above the kernel's default of 4,096, or etcd.
