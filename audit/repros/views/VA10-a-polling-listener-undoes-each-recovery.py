#!/usr/bin/env python3
"""A thread listens with `irecv`, polls `is_completed`, and then waits. `recover` ends its receive, as documented, and a new one is started.
It hears of that a moment late, which counts as a new error, so the recovered job is refused. With --control it does not poll."""

from rig import CONTROL, all_ok, each, run, torch_job

CODE = f"""
import contextlib, threading
def listen(work):
    while not ({CONTROL} or work.is_completed()):
        time.sleep(.05)
    with contextlib.suppress(graywire.GraywireError):
        work.wait()
def start():
    (thread := threading.Thread(target=listen, args=[dist.irecv(torch.zeros(1), 1 - rank)], daemon=True)).start()
    time.sleep(.12)
    return thread
def loop():
    thread, failed = start(), 0
    for _ in range(20):
        graywire.torch.recover(5)
        thread.join()
        try:
            dist.all_reduce(torch.ones(1))
        except graywire.GraywireError:
            failed += 1
            graywire.torch.recover(5)
        thread = start()
    return failed
"""


def main(folder):
    _job, ranks = torch_job(folder, 2, GRAYWIRE_DEADLINE=5)
    all_ok(each(ranks, CODE))
    failed = max(all_ok(each(ranks, "loop()")))
    return failed, f"the first call failed after {failed} of 20 recoveries"


run(main)
