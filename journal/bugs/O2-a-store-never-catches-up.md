# O2 = A4: A store with an old or empty disk never catches up

**State:** mended. This is also the store's half of O1.

**How it showed.** At the next failure every rank was fenced, and no `recover` ended. New ranks on a first host that had lost its `$TMPDIR` waited for a new job. A replacement started a second store
if the job's directory had been removed.

**Cause.** Nothing compared the store's history with what clients had read, and no client kept what it had read.

**Fix.** Each client holds a replica of the log, its own claims, and the job's *charter* (the roster, and the launch's name). It checks each new connection before it writes anything:
by a hash chain with the embedded store, and by reading the log again with etcd. It then writes back what is missing, in order, and logs `store-refilled`. An append is kept until it has been read back.

- If somebody wrote before the refill, the branches are merged: every client gets every entry, and one whose name was taken is appended under another. To rewind the losers' engines was the first
  design, and was dropped once outcomes no longer rested on the log's order. A restarted embedded store makes this rare by holding new writes for 200 ms, or 2 s if its machine has been away.
- A process that claims a rank in an empty store finds that the roster does not list it, and takes an incarnation above all that the log announces.
- A client never writes to a store with another charter, and refills nothing before it has read the roster or after it has begun to close.
- A file with a good record after a bad one is refused. The default store then starts empty, and is refilled. `graywire store --log` locks its file. Members of two etcd clusters are not mixed.
- A store daemon whose files are removed exits, and the ranks make them again.

What remains: if every rank that knew of a replacement is away while the store loses it, the next process may take the same incarnation. It is superseded when it reads the other's announcement, and
the one after it gets a new number ([X1401](X1401-an-incarnation-is-taken-twice.md)). A replacement that starts on loopback in the moment between the directory's removal and its repair founds a job of its own, and times out.

**Test.** `crates/store/tests/contract.rs`: `a_store_with_an_old_disk_is_refilled`, `branches_of_a_fork_are_merged` and `another_runs_store_is_left_alone`, on both backends. `embedded.rs`:
`a_file_with_a_good_record_after_a_bad_one_is_refused`, `a_restarted_store_takes_refills_before_anything_new`. `etcd.rs`: `keys_that_are_deleted_are_put_back`. `crates/graywire/tests/store.rs`:
`a_first_host_that_returns_with_nothing_joins_the_old_job`, `a_store_that_comes_back_with_a_damaged_file_is_refilled`, `a_job_whose_files_are_removed_makes_them_again`. `tools/cli/tests/store.rs`:
`a_file_is_served_by_one_store_at_a_time`. By hand, 104 rounds of four ranks on two hosts, each with kills and a store that came back with its own, an old, an empty or no file, and some with a paused rank, all recovered.
1,024 real ranks on three cores, with a deadline of 300 s, lost a rank and the store with its whole file at once: all 1,023 got Failed within 19 s, and 7 s later all had summed again. On later code 768 recovered, and [1,024 and 2,048 did not](X4604-a-large-recovery-floods-its-cores.md), until that was mended.

**Cost.** The embedded store's protocol and file have changed, and the roster has 4 or 5 more bytes a rank. Each rank holds the log in memory. A new connection takes two more round trips before its first write,
and with etcd reads the whole log and the roster. An exit that coincides with a restart of the store is logged 200 ms later. A replacement waits as long again as the store kept it waiting, up to 400 ms.
