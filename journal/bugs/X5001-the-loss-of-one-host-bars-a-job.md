# X5001: The loss and return of one host bars a job for good

**State:** by design. Its fix let one step commit twice, and [was taken out](../one-step-once.md) with its tests. Such a host's replacements need the launcher's word.

**How it showed.** With six real processes, each in namespaces of its own, and a file over the kernel's boot id. In two cases every join timed out after one host had returned, with the embedded store and with etcd.
In the first the host had three containers with networks of their own, and so three servers. In the second it had one rank, and the other five were ended and started again meanwhile, as a supervisor does with a script that exits when a step fails.

**Cause.** The bar spared one server, where the promise is about one host. And once no process remained of the job it counted all ranks, even those whose processes were known to have ended.

**Fix.** The list of ranks, and each replacement's arrival, say on which running kernel a process is. Old processes that are all on one bar nobody, except a replacement on that same kernel, which has plainly not been lost.
A majority that is all on one such host therefore needs the store to shrink, while the rest are silent, for the reason of [X3902](X3902-one-server-cannot-shrink-without-the-store.md).
Where no process remains, the ranks that count are those whose old processes may still run, and those whose exits show a vote in a shrink that nobody knows the end of.

What is left of X2405 is thus about one host, and includes one that outlived the rest and shrank to itself with no word of that in the log. The new processes have the same input if it has lost power.
Machines that report the same boot id, as copies of a running virtual machine may, pass for one host.

**Test.** `crates/engine/tests/job/doubles.rs`, from `so_can_one_server_whose_loss_has_ended_the_rest_unless_they_chose_it_first` to `so_such_a_host_shrinks_only_with_the_store_or_another_host`.
`python/tests/test_containers.py`, `test_a_host_that_has_several_servers_is_lost_and_returns` and the one after it.

**Cost.** The list of ranks and the arrivals have changed. Availability: that shrink needs the store.
