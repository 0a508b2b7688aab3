"""Trials of what the jobs of a machine share: one prober for each link, its verdicts, and its drains."""
import contextlib, os, secrets, signal, sys
from time import monotonic as now, sleep

import world
from trials import hold, marked, trial

NEIGHBOUR = """
import graywire, sys, time
comm = graywire.init()
comm.barrier()
open(sys.argv[1], "w").close()
time.sleep(3600)
"""


class Shared(world.Direct):
    @contextlib.contextmanager
    def neighbour(self):
        """Another job, with a rank on each host. Its launch is new, so it has an even chance of the probers' duty."""
        launch = secrets.token_hex(8)
        ranks = [self.spawn(["ip", "netns", "exec", f"h{host}", sys.executable, "-c", NEIGHBOUR, launch], GRAYWIRE_LAUNCH=launch, WORLD_SIZE=str(self.hosts), RANK=str(host), LOCAL_RANK="0",
                            GRAYWIRE_SERVER=f"s{host}", TMPDIR=f"{self.folder}/tmp{host}") for host in range(self.hosts)]
        until = now() + 30
        while not os.path.exists(f"{self.folder}/{launch}"):
            assert now() < until, "the other job did not start"
            sleep(0.01)
        sleep(0.5)
        yield [rank.pid for rank in ranks]
        for rank in ranks:
            rank.kill(), rank.wait()

    def operate(self, verb, link, pid):
        host = link // self.nics
        assert self.spawn(["ip", "netns", "exec", f"h{host}", world.GRAYWIRE, verb, "--job", str(pid), self.name(link)], TMPDIR=f"{self.folder}/tmp{host}").wait() == 0


@trial(4)
def machine_probers(*where):
    """A link goes bad just as the other job is killed or paused, on that host or on all."""
    w = Shared(*where, 4, 1, 3, "100mbit", store="own", **marked(512, pause=0.03))
    w.start()
    for number, everywhere, rate in ((number, everywhere, rate) for number in (signal.SIGKILL, signal.SIGSTOP) for everywhere in (False, True) for rate in (1, 0.05, 0.02)):
        link = w.fresh.pop()
        with w.neighbour() as pids, w.tapped(link, "both"):
            world.send(pids if everywhere else [pids[link // w.nics]], number)
            hold(lambda: w.lose(link, rate, owed=[link], when=f"as another job is {'killed' if number == signal.SIGKILL else 'paused'}"), 0.7)
            w.links_back()
    return w


@trial(4)
def machine_keeps(*where):
    """A verdict, and a drain that another job was given, outlast every process of the machine."""
    w = Shared(*where, 4, 1, 3, "100mbit", store="own", **marked(512, pause=0.03))
    w.start()
    for _ in range(2):
        with w.tapped(link := w.fresh.pop(), "both"), w.lose(link, 0.05, owed=[link], when="before a new launch"):
            sleep(1)
            w.relaunch()
            sleep(1)
        w.links_back()
        with w.tapped(link := w.fresh.pop(), "both"), contextlib.ExitStack() as drained:
            with w.neighbour() as pids:
                drained.enter_context(w.fault(f"{w.name(link)} drained", lambda: w.operate("drain", link, pids[link // w.nics]), lambda: w.operate("undrain", link, *w.pids([link // w.nics])),
                                              links=[link], owed=[link], when="drained in another job"))
                sleep(0.7)
            w.relaunch()
            sleep(1)
        w.links_back()
    return w
