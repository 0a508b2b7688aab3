# LD21: A restart compiles other kernels

**State:** mended.

**Found by.** The following-up of other tests' leads, on `7c2265bb`.

**How it showed.** Compiled code met batches of several lengths. After a restart the last bits differed. After the first fix they still did on a host with an empty cache, as a spare has.

**Cause.** The new process compiled for its first size, where the old one had gone on to a general kernel. And Inductor tunes a general kernel for the first size that it meets: a sum is shared among threads only if that is large. Its caches hid this on the same host, since their keys leave sizes out.

**Fix.** A snapshot holds what each compilation assumed of each input, and in which mode. A recovery assumes the same. Turning automatic sizes off would differ from a plain loop. Restoring only Dynamo's merged table would make the training kernel general where only validation's was.

A snapshot also holds the entries of Inductor's caches that the rank has used, and a recovery finds those first. The tuning sizes alone would not do: they are unknown if the first compilation was itself a hit. `load_cache_artifacts` would put the entries beside another rank's under the same key.

A graph that no cache has is generated anew. So each generation also notes the sizes that it was tuned for, and the guards that say which others it serves. A recovery gives Inductor those sizes while it generates that graph. The partitioner has run by then, on the new sizes. No test has shown that to change a bit.

**Test.** The two `ld21_` scripts in `test_train_internals.py`, and `test_train_kernels.py`, with the caches on and off. Nothing has run on a GPU, where Triton also tunes by timing.

**Cost.** Survivors trace again too. One function of Dynamo's, one of Inductor's and two of each cache's are wrapped. Snapshots grow by the entries.
