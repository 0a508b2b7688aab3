# From the wheel to a lost host, by the documents

A wheel from `scripts/package` was installed, and a new script was written outside the checkout, with no look at the source. It trained a small transformer with tied weights under FSDP2,
with a data loader, a scheduler and a timer. The README and the manual were the guide, but `training.md` and `run.md` had been read too.

Three network namespaces each had two rails and a management network. Two trained with two ranks each, and one was a spare. A link was set down in step 15, and `graywire status` named that link.
The endpoint's host was cut off in step 40. The replay began 3.7 s later, and the run ended with the weights of a run with no fault.

| What stopped or misled | What was done |
|---|---|
| The manual said nothing of data. A `DataLoader` was refused, and the error did not say what to use | Both now name `StatefulDataLoader` |
| A timer was refused, and the manual did not mention `ignore` | It does |
| Step 2 ran twice, and the log said "replaying", though nothing had failed | The log and the manual say that this is a rehearsal |
| The manual never lost a host, nor said on how many machines to start a job with a spare | It has that recipe |
| Rank 0 was not on the endpoint's host | The manual says where to look |
| A spare that had just started logged that both healthy launchers were silent | A launcher no longer logs the silence of one that it knows only by hearsay |
| A refusal is followed by `level=error event=fenced`, which reads as a fault of the network | Not mended |
| A refusal's traceback begins with the launcher's own frames | Not mended |
