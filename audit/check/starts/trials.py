"""What is done to the jobs of script.py and learner.py."""
import contextlib, os, signal, sys
from time import monotonic as now, sleep

import recovery.trials, world
from recovery.trials import QUICK, storm
from trials import WAYS, at_once, common, hold, splits, tempest, trial

SCRIPT = dict(QUICK, caller="script", count=997, join_timeout=3)


class Scripts(recovery.trials.Direct):
    module = "starts.script"

    @contextlib.contextmanager
    def stranger(self, rank):
        """A rank is killed, and a process of another launch is started in its place before the right one."""
        with self.kill([rank], exits=False):
            place, command, env = self.commands[f"rank {rank}"]
            self.spawn(["ip", "netns", "exec", place, *command], **env, STRANGER="1", GRAYWIRE_LAUNCH="another").wait(30)
            yield


def restarts(w):
    rank, host = lambda: w.dice.randrange(w.size), lambda: w.dice.randrange(1, w.hosts)
    kills = [("kill", lambda: w.kill([rank()], exits=False), 0.1)] * 3 + [("kill", lambda: w.kill([0], exits=False), 0.1), ("kill", lambda: w.power_off(host()), 0.8),
             ("kill", lambda: w.kill(w.dice.sample(range(w.size), w.size - 1), exits=False), 0.1), ("kill", lambda: w.usurp(rank()), 1.0), ("kill", lambda: w.stranger(rank()), 0)]
    return storm(w, w.dice.sample(common(w, kills=False), 5) + splits(w)[w.hosts != 4:] + kills, 4)


@trial(2)
def script_retries(*where):
    """A restarted script meets survivors in a plain retry loop, with the default store."""
    return restarts(Scripts(*where, 3, 2, 2, stubborn=20, **SCRIPT))


@trial(2)
def script_reopens(*where):
    """Survivors answer an error by closing, and calling `init` again in the same launch."""
    return restarts(Scripts(*where, 4, 1, 2, store="own", stubborn=5, reopens=0.5, **SCRIPT))


@trial(2)
def script_tempest(*where):
    return tempest(Scripts(*where, 4, 1, 2, store="own", stubborn=5, **SCRIPT), True).settle()


@trial(2)
def script_documented(*where):
    return tempest(Scripts(*where, 4, 1 + where[1] % 2, 2, store="own", stubborn=0, **SCRIPT), True).settle()


class Launched(world.Direct):
    """Each host runs `python -m graywire.run`, and runs it again whenever it has ended. The faults are of hosts, as places move."""

    def __init__(self, folder, seed, places, per, spares, **job):
        self.places, self.spares = places, spares
        super().__init__(folder, seed, places + spares, per, 2, None, **dict(dict(caller="launched", ranks=places * per, every=4, steps=10 ** 9, deadline=1.0, join_timeout=8), **job))

    def add_ranks(self):
        for name in ("GRAYWIRE_LAUNCH", "WORLD_SIZE", "MASTER_ADDR", "MASTER_PORT"):
            del self.env[name]
        command = [sys.executable, "-m", "graywire.run", "--nnodes", str(self.places), "--spares", str(self.spares), "--nproc-per-node", str(self.per), "--rdzv-endpoint", "10.99.0.1:29400",
                   "--rdzv-id", "check", "--preload", "torch.distributed.fsdp,torch._dynamo", "-m", "starts.learner", self.folder]
        for host in range(self.hosts):
            self.commands[f"launcher {host}"] = f"h{host}", command, dict(HOST=str(host), GRAYWIRE_SERVER=f"s{host}", TMPDIR=f"{self.folder}/tmp{host}", PYTHONPATH=world.HERE)

    @property
    def rows(self):
        return self.board[:self.job["ranks"]]

    def holder(self, place=None):
        return int(self.rows[self.per * (self.dice.randrange(self.places) if place is None else place), 3])

    def launcher(self, host):
        return [self.running[name].pid for name in [f"launcher {host}"] if name in self.running]

    def inside(self, host):
        namespace = os.stat(f"/run/netns/h{host}").st_ino
        return world.processes(lambda path: os.stat(f"{path}/ns/net").st_ino == namespace)

    def whole(self, within=45, owed=True):
        """Waits until every rank has done a step that began after now, and two more snapshots have committed."""
        since, until = now(), None
        while not (good := until is not None and self.rows[:, 2].min() >= until) and now() < since + within:
            if until is None and (self.rows[:, 1] > since).all():
                until = min(self.rows[:, 2].max() + 2 * self.job["every"] + 2, self.job["steps"] - 1)
            sleep(0.005)
        self.note("whole" if good else "stuck", since=since, owed=owed)
        return good

    def await_spares(self):
        """Waits until every host's launcher has its imports behind it, which its socket shows, and has had a second to be heard."""
        until = now() + 30
        while now() < until and not all(":72D8 " in world.sh(f"ip netns exec h{host} cat /proc/net/udp") for host in range(self.hosts)):
            sleep(0.1)
        sleep(1)

    def start(self):
        if not self.whole(90, owed=False):
            raise SystemExit("the job did not start")

    def kill_ranks(self, ranks):
        pids = self.pids(ranks)
        return self.fault(f"kill {ranks}", lambda: world.send(pids, signal.SIGKILL), lambda: None, killed=pids, lone=len(ranks) == 1)

    @contextlib.contextmanager
    def power_off(self, host):
        with self.fault(f"host {host} loses power", lambda: None, lambda: None, moves=host in self.rows[:, 3]), super().power_off(host):
            yield

    def kill_launcher(self, host):
        return self.down(f"launcher {host} killed", [f"launcher {host}"], moves=True)

    def pause_launcher(self, host):
        return self.stop(f"launcher {host} paused", self.launcher(host), lapses=host, moves=True)

    def freeze(self, host):
        return self.stop(f"host {host} paused", self.inside(host), moves=True)

    def silence(self, host, direction):
        return self.cut(host, direction, moves=direction == "both", **{"lapses": host} if direction != "up" else {})

    def order(self, host, number):
        pids = self.launcher(host)
        return self.fault(f"launcher {host} gets {number.name}", lambda: world.send(pids, number), lambda: None, killed=pids, drains=number == signal.SIGUSR1)


def one_by_one(w, menu):
    w.start()
    for fault, seconds in w.dice.sample(menu, len(menu)):
        w.await_spares()
        hold(fault, seconds, w.dice.uniform(0, 0.2))
        if not w.whole():
            break
    return w


@trial(4)
def run_hosts(*where):
    """HSDP on two hosts of two ranks, and a spare. Hosts lose power, are frozen and are cut off, the first place's and the endpoint's among them."""
    w = Launched(*where, 2, 2, 1, shards=2)
    return one_by_one(w, [(lambda: w.power_off(w.holder(0)), 2.5), (lambda: w.power_off(0), 2.5), (lambda: w.freeze(w.holder()), 3), (lambda: w.freeze(w.holder()), w.dice.uniform(1.2, 1.8)),
                          *((lambda way=way: w.silence(w.holder(), way), 3) for way in WAYS), (lambda: w.cut(w.holder(), "both", "the store"), 2.5),
                          (lambda: w.cut(w.holder(), "both", "the rails"), 2.5)])


@trial(4)
def run_launchers(*where):
    """FSDP2 on four hosts, and a spare. Launchers are killed, paused, drained and told to end."""
    w = Launched(*where, 4, 1, 1, shards=4)
    return one_by_one(w, [(lambda: w.kill_launcher(w.holder(0)), 2.5), (lambda: w.kill_launcher(w.holder()), 2.5), (lambda: w.pause_launcher(w.holder(0)), 3), (lambda: w.pause_launcher(w.holder()), 3),
                          (lambda: w.stop("a launcher paused briefly", w.launcher(w.holder())), w.dice.uniform(1.0, 1.8)),
                          (lambda: w.order(w.holder(), signal.SIGUSR1), 2.5), (lambda: w.order(w.holder(), signal.SIGTERM), 2.5)])


@trial(4)
def run_ranks(*where):
    """DDP or FSDP2. Ranks are killed, alone, together and while another is being replaced; or paused. Then the job runs to its end."""
    w = Launched(*where, 2, 2, 1, shards=[1, 4][where[1] % 2], steps=450, pause=0.1)
    rank = lambda: w.dice.randrange(4)

    @contextlib.contextmanager
    def twice():
        one, other = rank(), rank()
        with w.fault("several at once", lambda: None, lambda: None):
            at_once((lambda: w.kill_ranks([one]), 0), (lambda: w.kill_ranks([other]), 0, w.dice.uniform(0.02, 0.6)))
            yield
    one_by_one(w, [(lambda: w.kill_ranks([0]), 1), *[(lambda: w.kill_ranks([rank()]), 1)] * 2, (lambda: w.kill_ranks([0, 1, 2, 3]), 0), (twice, 0), (twice, 0),
                   (lambda: w.pause([rank()]), 1.3), (lambda: w.lose(2 * w.holder(), 1), 1.3)])
    w.board[-1, 1] = 1
    with w.lock:
        w.held += list(w.commands)
    since = now()
    while w.running and now() < since + 100:
        sleep(0.1)
    w.note("ended", since=since, running=list(w.running), left=[path for host in range(w.hosts) for path in os.listdir(f"{w.folder}/tmp{host}") if path.startswith("graywire-run-")])
    return w


@trial(4)
def run_tempest(*where):
    """Faults land in restarts and in each other. Each time only one host loses its place, so no snapshot may be lost."""
    w = Launched(*where, 4, 1, 1, shards=2)
    w.start()
    victim = w.holder()
    for _ in range(6):
        menu = [lambda: w.kill_ranks([w.dice.randrange(4)]), lambda: w.pause([w.dice.randrange(4)]), lambda: w.cut(victim, w.dice.choice(WAYS)),
                lambda: w.stop("a host paused", w.inside(victim)), lambda: w.stop("a launcher paused", w.launcher(victim)), lambda: w.power_off(victim)]
        w.await_spares()
        with w.fault("several at once", lambda: None, lambda: None):
            at_once(*((fault, w.dice.uniform(0.2, 2.5), w.dice.uniform(0, 2.5)) for fault in w.dice.sample(menu, 3)))
        if not w.whole():
            break
        victim = w.holder()
    return w
