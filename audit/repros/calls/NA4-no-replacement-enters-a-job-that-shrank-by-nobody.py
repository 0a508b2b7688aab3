"""NA4: no replacement enters a job that shrank by nobody.

Promise: D24, D112, D23, B9. A replacement joins with `init(without_servers=[all that are out])`,
    and a shrink may leave nobody out.

A program keeps a list of the servers that are out, and moves by `origin.shrink(out)` and a resync.
Its replacements give the same list to `init`.
Trigger: the list is empty. One rank is then killed, and its replacements never get in.
Control: the list has one server in it.
"""

import signal
import time

import numpy as np
import rig


def rank_main(out, age):
    import graywire as gw

    out = [int(it) for it in out if it != "-"]
    if age == "old":
        comm = gw.init()
        if comm.rank in out:
            return time.sleep(100)
        comm = comm.shrink(out)
    else:
        comm = []
        if rig.timed("init", lambda: comm.append(gw.init(without_servers=out)))["end"] != "OK":
            return
        comm = comm[0]
    while True:
        try:
            if comm.failure or comm.must_resync:
                comm.resync(0)
            comm.all_reduce(np.ones(4))
            rig.note("step", age=age)
            time.sleep(0.05)
        except (gw.StepFailed, gw.Fenced, gw.ResyncNeeded, gw.TimedOut):
            pass


def trial(folder, control):
    job, out = (
        rig.Job(
            folder, [0, 1, 2, 3], store="own", deadline=2, join_timeout=6, watch_idle_links="false"
        ),
        "3" if control else "-",
    )
    job.start_all(out, "old")
    job.until(lambda lines: sum(it["what"] == "step" for it in lines) > 20, 40)
    job.signal([1], signal.SIGKILL)
    for _ in range(3):
        time.sleep(0.5)
        process = job.start(1, out, "new")
        line = job.until(
            lambda lines, pid=process.pid: [
                it for it in lines if it["what"] == "init" and it["pid"] == pid
            ],
            30,
        )[0]
        if line["end"] == "OK":
            job.until(lambda lines: any(it.get("age") == "new" for it in lines), 20)
            return False, "the replacement joined"
        process.wait()
    return True, f"three replacements in a row ended in {line['end']}: {line['text']}"


rig.main(trial, rank_main)
