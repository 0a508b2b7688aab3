"""Puts a lease from the store around real ranks, and shows what it mends and what it costs (KN5, KN6).

A rank renews its lease by reaching the store, and makes no call once that has lapsed. Every start
waits one lease out. Run it as root from the project's root, with `PYTHONPATH=python/tests:python/checks`.
"""

import contextlib
import tempfile
import time
from pathlib import Path

import test_second_jobs as rig
from test_second_jobs import Hosts, ask, kill

LEASE_S = 3
LEASED = f"""
import contextlib, socket, threading, time, graywire
renewed = 0
def renew():
    global renewed
    while not time.sleep(0.1):
        asked = time.monotonic()
        with contextlib.suppress(OSError), socket.create_connection(("10.91.0.100", 7000), 1):
            renewed = asked
def start():
    threading.Thread(target=renew, daemon=True).start()
    comm = graywire.init()
    time.sleep({LEASE_S} + 0.5)
    return comm
def holds():
    return time.monotonic() < renewed + {LEASE_S}
"""
rig.RANK = LEASED + rig.RANK
STEP = "total(comm, 1, step=7) if holds() else 'stopped'"

for case in "KN5", "KN6", "only the store is lost", "KN6, paused after its check":
    with contextlib.ExitStack() as stack:
        hosts = Hosts(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        store, old = hosts.store(), [hosts.rank(it, 2, 1, server=0) for it in range(2)]
        ask(old, "total(comm := start(), 1), (held := holds())")
        if "KN6" not in case:
            kill(store)
            (hosts.folder / "disk").unlink()
        if "KN" in case:
            hosts.cut_off(1)
            if case == "KN5":
                hosts.store()
            new = [hosts.rank(it, 2, 2, server=0, has_word="KN6" in case) for it in range(2)]
            ask(new, "(comm := start()).size")
            second = ask(new, STEP)
        else:
            second = time.sleep(LEASE_S)
        first = ask(old, STEP.replace("holds()", "held") if "paused" in case else STEP)
        print(f"{case}: the first set has {first}, and the second {second}")
