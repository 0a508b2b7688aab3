# NC13: `qualify` failed sound servers for a gray link's probes, and could wait for ever

**State:** mended.

**Found by.** Running it with a `--cut` that loses 0.5%, as its manual suggests, and on the second server alone.

**How it showed.** The link was named and left, but the report said `FAILED  payload left nic2`. A second server whose first never started ignored `--patience`.

**Cause.** The plugin's metrics counted probes as payload, and over UDP they were more than the 1% that is allowed. Only the first server had a limit on a job's end.

**Fix.** Probes are left out of the bytes sent. The second server gives up once no all-reduce has ended for a whole `--patience`. A line that fails says what was found.

**Test.** `the_probes_of_a_link_that_is_out_do_not_count_as_payload` and `test_the_second_server_gives_up_on_a_first_that_never_starts`.

**Cost.** Probes that are cancelled before they go are taken off too, which is at most 64 frames for each verdict.
