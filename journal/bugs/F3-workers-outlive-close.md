# F3: Workers outlive `close`, with their ports and memory

**State:** mended.

**Found by.** The testing of the data path.

**How it showed.** The workers of a rank that was alone on its host kept their ports and heaps for up to 15 s after `close`. With `GRAYWIRE_PORTS`, the next `init` was refused.

**Cause.** The driver rang each worker's eventfd and closed it at once, so the worker's epoll set lost the event. The driver waited for workers only if the rank had neighbours.

**Fix.** A worker keeps its own reference to the eventfd. The driver always waits, for 200 ms at most, until each has closed its sockets. So does a start that fails.

**Test.** `workers_end_with_their_job` in `crates/graywire/tests/limits.rs`.

**Cost.** None.
