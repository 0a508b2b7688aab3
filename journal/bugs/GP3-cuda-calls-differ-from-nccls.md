# GP3: A send blocks, streams are shared, and an open call breaks a capture

**State:** mended.

**Found by.** Reading the backend beside `ProcessGroupNCCL`.

| How it would show | Cause | Fix |
|---|---|---|
| `isend` of a CUDA tensor blocks until the GPU reaches it | Sends to one peer must start in order, so the caller started each | Each peer has an outbox, whose thread starts them in order. A recovery abandons them |
| A copy waits behind another library's kernel, and the copy back waits for ever | The streams came from PyTorch's pool of 32, which is handed out in turn | They are made by CUDA's runtime. The copy back begins only once its stream has moved, for which it waits one deadline |
| A graph's capture fails while a call is open | Threads asked about events in the default capture mode (pytorch#104487) | Graywire's threads use the thread-local mode |

**Test.** `python/tests/test_gpu_synchronize.py` with a stand-in, and `test_cuda_synchronize.py` with a GPU.

**Cost.** One more event for each result, and a thread for each peer that is sent CUDA tensors. Work that enters a shared hardware queue between that event and the copy still holds the copy up, as in [Z3202](Z3202-later-gpu-work-holds-up-a-call.md).
