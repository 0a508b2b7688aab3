"""Links that flap or relapse, jobs that rest or nap, and an operator who asks what is wrong."""
import glob, json, subprocess
from time import monotonic as now, sleep

from edges.worlds import Routed, within
from trials import WAYS, at_once, hold, marked, onset, trial
from world import GRAYWIRE, Fabric, sh

JOB = marked(512, edges=True, pause=0.05, deadline=2.0)
UNWATCHED = {"GRAYWIRE_WATCH_IDLE_LINKS": "false"}


def flap(w):
    """A link dies for 0.7 s, returns and dies again, while a rank of another server is paused, and so hears it all late."""
    w.start()
    sleep(1.5)
    for pause_at, pause, again_at in [(-0.6, 0.9, [0.9]), (1.3, 0.9, [2.0]), (-0.2, 2.6, []), (-0.2, 2.6, [2.1]), (0.4, 3.2, [1.9])]:
        link, lead = w.fresh.pop(), max(0, -pause_at)
        rank = w.dice.choice([rank for rank in range(w.size) if rank // w.per != link // w.nics])
        at_once((lambda: w.pause([rank], pause > 1), pause, lead + pause_at), *((lambda: w.lose(link, 1, flaps=True), 0.7, lead + at) for at in [0, *again_at]))
        w.whole()
        w.links_back(25)
        sleep(0.6)
    return w


@trial(3)
def flaps_fabric(*where):
    return flap(Fabric(*where, 3, 2, dict(servers_per_leaf=2), **JOB))


@trial(3)
def flaps_three(*where):
    return flap(Routed(*where, 3, 2, 2, store="own", **JOB))


@trial(4)
def flaps_four(*where):
    return flap(Routed(*where, 4, 2, 2, store="own", **JOB))


@trial(4)
def routed_onsets(*where):
    """Probes may cross from one rail to another. Then ranks and servers nap, which is no fault of their links."""
    w = Routed(*where, 3, 2, 2, store="own", **JOB)
    w.start()
    sleep(1.5)
    for rate, way in [*((1, way) for way in WAYS), (0.05, "both"), (0.005, "up"), (0.005, "down")]:
        onset(w, w.fresh.pop(), rate, way, "in a step", 1.1 * w.deadline if rate == 1 else 0.7)
    for seconds in (0.03, 0.06, 0.12, 0.3, 0.6) * 2:
        for ranks in ([w.dice.randrange(w.size)], w.ranks(w.dice.randrange(w.hosts))):
            hold(lambda: w.pause(ranks, grave=False), seconds, 0.5)
    w.whole()
    return w


@trial(2)
def unwatched_wakes(*where):
    """With idle links unwatched, a dead one is still owed 200 ms. A lossy one is owed 200 ms from the next call: here one tiny call."""
    w = Routed(*where, 3, 2, 2, store="own", env=UNWATCHED, **dict(JOB, shapes=[["marked", 61]], pause=0.01))
    w.start()
    for way in WAYS[:2] * 2 + ["up"]:
        with w.resting():
            sleep(1.5)
            with w.lose(w.fresh.pop(), 0.005, way, wakes=True):
                w.board[-1, 0] += 1
                sleep(1.2)
        w.links_back(25)
    onset(w, w.fresh.pop(), 1, "both", "idle", watched=True)
    return w


@trial(2)
def unwatched_rests(*where):
    """The kernel's account of each rank's threads, but for the caller's own."""
    def used(pid):
        return sum(int(open(path).read().split()[0]) for path in glob.glob(f"/proc/{pid}/task/*/schedstat") if path.split("/")[4] != str(pid)) / 1e9
    w = Routed(*where, 3, 2, 2, None, store="own", env=UNWATCHED, **dict(JOB, watch=0))
    w.start()
    sleep(1)
    with w.resting():
        sleep(2)
        since, before = now(), {pid: used(pid) for pid in w.pids(range(w.size))}
        sleep(10)
        w.note("rest", shares=[(used(pid) - seconds) / (now() - since) for pid, seconds in before.items()])
    w.whole()
    return w


@trial(3)
def operator(*where):
    """The runbook: `status` says what is wrong, and a link can be drained under load. At the end, a link that has just returned relapses."""
    def ask(*words):
        return subprocess.run([GRAYWIRE, *words, "--job", str(w.launcher.pid)], env=w.env, capture_output=True, text=True, timeout=30)

    def status(about, field, rank):
        w.note("status", about=about, wanted=[rank], found=[entry["rank"] for entry in json.loads(ask("status", "--json").stdout)[field]])
    w = Fabric(*where, 3, 2, dict(servers_per_leaf=2), **dict(JOB, deadline=5))
    w.start()
    for _ in range(2):
        with w.lose(link := w.fresh.pop(), 0.005, owed=[link], when="in a step"):
            sleep(0.5)
            status("a sick link", "sick_links", link)
        w.links_back()
        with w.pause([rank := w.dice.randrange(w.size)], grave=False):
            status("a silent rank", "silent", rank)
        w.whole()
        link = w.fresh.pop()
        with w.fault("drain", lambda: ask("drain", w.name(link)), lambda: ask("undrain", w.name(link)), links=[link]):
            status("a drained link", "sick_links", link)
            w.note("drain", left=bool(within(1, w.board[:-1, 3].all)), last_refused=ask("drain", w.name(link ^ 1)).returncode != 0)
            w.whole()
        w.links_back()
    for link in [w.fresh.pop()] * 2:
        onset(w, link, 0.005, "up", "in a step")
    w.note("listening", addresses=[line.split()[4] for line in sh("ss -Hlntu").splitlines()])
    return w
