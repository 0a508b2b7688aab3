# X7601, X7602: Under torchrun, with a store given, a job cannot survive its head node

**State:** mended. Both came with the fix of [X6214](X6214-torchrun-cannot-restart-with-etcd.md).

**Found by.** An independent tester of that fix, with torchrun and etcd.

**How it showed.** The head node lost power, and the survivors' `shrink_group` timed out (X7601). A replacement that torchrun had not started never found the job (X7602).

**Cause.** The default group had been given torchrun's store, which `shrink_group` clones. And the job was in the part of the store that a random attempt names, which only torchrun's ranks learnt.

**Fix.** `graywire.torch.init_process_group` gives PyTorch a store in memory again, and uses torchrun's only to meet. Outside torchrun the backend sets `GRAYWIRE_ATTEMPT=latest`, which stands for the last attempt that the store lists.

**Test.** `python/tests/test_rendezvous.py`, `test_a_job_of_torchruns_with_a_store_given_survives_its_head`.

**Cost.** Outside torchrun, each of the backend's ranks that is given a store makes one more short connection to it as it starts. The fix of [X8401](X8401-a-replacement-takes-no-attempt-for-the-latest.md) has made that a request on the rank's own connection.
