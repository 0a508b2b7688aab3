"""What is done to the jobs of client.py. Faults come one at a time, so that each error has one culprit."""
import json, os, secrets, sys, time
from functools import partial
from time import monotonic as now, sleep

import across, world
from edges.worlds import LENT, SMALL, Direct, Fabric, Loopback, within
from trials import WAYS, hold, trial
from variety.trials import groups
from world import processes, sh


def play(w, episodes):
    w.start()
    sleep(1)
    for episode in w.dice.sample(episodes, len(episodes)):
        episode()
        if not w.whole():
            break
        sleep(w.dice.uniform(0.5, 0.7))  # So that one fault excuses nothing that the next causes.
    return w.close()


def victim(w):
    """Often the first rank, which gathers the votes."""
    return w.dice.choice([0, 0, 1, *w.dice.sample(range(w.size), 2)])


def lasting(w, deadlines, fault):
    return lambda: hold(fault, deadlines * w.deadline)


def deeds(w):
    """A rank dies or abandons its calls, in mid-exchange or just as it learns of a commit; it disagrees on a call; or it is late."""
    order = lambda *words, **more: lambda: w.order(victim(w), *words, **more)
    return ([order(kind, when, after=w.dice.uniform(0, 0.01) * (when == "started")) for kind in ("die", "die", "abandon") for when in ("started", "returned")]
            + [order(kind, "before") for kind in ("size", "type", "op", "step")] + [order("late", "before", seconds=1.2 * w.deadline), order("dawdle", "before", seconds=0.45 * w.deadline)])


def silences(w, lengths):
    return [lasting(w, length, lambda way=way: w.cut(victim(w) // w.per, way)) for way in WAYS for length in lengths]


@trial(2)
def names_fabric(*where):
    w = Fabric(*where, 3, 3, dict(servers_per_leaf=2, nic_rate="200Mbit"), groups=groups(9), **SMALL)
    return play(w, deeds(w) + silences(w, [1.3] * 3) + [lasting(w, length, lambda: w.pause([victim(w)])) for length in (0.9, 1.3)])


@trial(2)
def names_ring(*where):
    w = Fabric(*where, 3, 2, dict(servers_per_leaf=2, nic_rate="200Mbit"), dict(schedule="ring", sum="ordered"), ordered=True, groups=groups(6), **SMALL)
    return play(w, deeds(w) + silences(w, [1.3]))


@trial(2)
def names_etcd(*where):
    """On a routed network. Cuts come alone, and on the heels of a pause. etcd's leader is killed, alone and with a rank."""
    def after_a_pause(way):
        hold(lambda: w.pause([victim(w)]), w.dice.uniform(0.7, 1.1) * w.deadline)
        hold(lambda: w.cut(victim(w) // w.per, way), w.dice.uniform(0.6, 1.1) * w.deadline)

    def behead(ranks):
        with w.fault("an election", lambda: None, lambda: sleep(2.5), store=True), w.kill_store(w.leader()):
            [hold(lambda: w.kill([victim(w)]), 0.2) for _ in range(ranks)]
            w.whole()
    w = Direct(*where, 3, 2, 2, store="etcd", groups=groups(6), **SMALL)
    return play(w, deeds(w) + silences(w, [0.95, 1.3]) + [partial(after_a_pause, way) for way in WAYS * 2] + [partial(behead, ranks) for ranks in (0, 1)]
                + [lasting(w, 0.3, lambda: w.cut(victim(w) // w.per, "both", grave=False))])


def lend(w):
    """Calls are abandoned, and time out, while a peer that lacks part of them is paused, cut off or slow."""
    def throttle(rank):
        turn = lambda words: lambda: sh(f"tc -n sw qdisc {words}")
        return w.fault(f"{w.name(rank)} at 10 Mbit/s", turn(f"add dev p{rank}x0 root tbf rate 10mbit burst 15k limit 100k"), turn(f"del dev p{rank}x0 root"), ranks=[rank], grave=True)

    def abandon_amid(hindrance):
        until = now() + 3
        while now() < until:
            quitter, peer = w.dice.sample(range(w.size), 2)
            w.post(quitter, "abandon", "started", after=w.dice.expovariate(30))
            hold(lambda: hindrance(peer), w.dice.uniform(0.03, 0.15), w.dice.uniform(0, 0.05))
        within(25, lambda: not any(name.startswith("deed") for name in os.listdir(w.folder)))
    pause, cut, lose = lambda rank: w.pause([rank]), lambda rank: w.cut(rank, w.dice.choice(WAYS), "the rails"), lambda rank: w.lose(rank, 0.2, ranks=[rank], grave=True)
    return play(w, [partial(abandon_amid, each) for each in (pause, cut, lose, throttle)]
                + [lasting(w, 1.3, lambda each=each: each(victim(w))) for each in (pause, cut, cut, throttle, lambda rank: w.cut(rank, "down"))])


@trial(3)
def lent_lone(*where):
    """Ranks that are alone on their servers, and so may send straight from the caller's buffer."""
    return lend(Direct(*where, 3, 1, 1, None, store="own", groups=groups(3), **LENT))


@trial(4)
def lent_ordered(*where):
    return lend(Direct(*where, 4, 1, 1, None, store="own", ordered=True, groups=groups(4), **LENT))


@trial(4)
def lent_neighbours(*where):
    """Ranks that read each other's memory, with signed payload between servers."""
    w = Loopback(*where, 3, 2, 1, None, env={"GRAYWIRE_AUTHENTICATE_DATA": "true"}, groups=groups(6), **LENT)
    return play(w, deeds(w)[:6] * 2 + [lasting(w, length, lambda length=length: w.pause([victim(w)], length > 0.5)) for length in (0.3, 0.9, 1.3, 1.3)])


@trial(2)
def default_store(*where):
    """It is one process, is restarted, settles failures as well as before, and ends with the job."""
    def count(promise, wanted, but=()):
        live = lambda: set(processes(lambda path: open(f"{path}/comm").read() == "graywire-store\n" and open(f"{path}/cmdline").read())) - set(but)
        within(10, lambda: len(live()) == wanted)
        w.note("stores", promise=promise, wanted=wanted, found=len(live()))

    def episode(fault, meanwhile, afterwards):
        count("is one process", 1)
        old = w.store_pids()
        with fault():
            meanwhile()
            count("is restarted", 1, old) if fault == w.kill_store else w.whole()
        w.whole()
        sleep(1.2 * w.deadline)  # Until the store's fault can excuse nothing.
        afterwards()
    w = Loopback(*where, 3, 2, 1, None, groups=groups(6), **SMALL)
    kill, pause, nothing = lasting(w, 0.2, lambda: w.kill([victim(w)])), lasting(w, 1.3, lambda: w.pause([victim(w)])), lambda: None
    play(w, [partial(episode, w.kill_store, *case) for case in [(nothing, kill), (nothing, pause), (kill, pause), (pause, kill)]]
         + [partial(episode, w.pause_store, nothing, kill), lasting(w, 0.2, lambda: w.kill([0, 1])), lasting(w, 1.3, lambda: w.pause([0, 1]))])
    count("ends with the job", 0)
    return w


@trial(2)
def backlog(*where):
    w = Loopback(*where, 2, 2, 1, None, backlog=True, groups=groups(4), **dict(SMALL, deadline=10))
    w.start()
    return w.close(40)


@trial(2)
def torch_straggler(*where):
    w = world.World(*where, 2, 2, 1, watcher="hosts", edges=True, caller="straggled", deadline=4, shapes=[[kind, 300_007] for kind in ("f64", "f32", "f16", "bf16", "i64", "i32")])
    w.spawn([sys.executable, "-m", "torch.distributed.run", "--nproc-per-node", "4", "--master-addr", "127.0.0.1", "--master-port", "29500", f"{world.HERE}/rank.py", w.folder])
    assert within(90, lambda: w.board[:-1, 2].all()), "the job did not end"
    return w


class Machines(world.Direct):
    """Each host runs across.py, with process ids and a monotonic clock of its own."""

    def add_ranks(self):
        hosts = ",".join(f"10.99.0.{host + 1}" for host in range(self.hosts))
        for host in range(self.hosts):
            self.commands[f"machine {host}"] = f"h{host}", [*f"unshare -pfT --monotonic {1000 * host} --mount-proc --kill-child".split(), sys.executable, f"{world.HERE}/across.py", "--index", str(host), "--hosts", hosts,
                                                            *f"--out records --data disk --seconds 50 --deadline 2 --strike-every 16 --seed {self.job['seed']}".split()], {"TMPDIR": f"{self.folder}/tmp{host}"}
        sh(f"mkdir {self.folder}/disk; mount -t tmpfs none {self.folder}/disk")

    def finish(self):
        super().finish()
        shift, events = time.time() - now(), map(json.loads, open(f"{self.folder}/world.jsonl"))
        json.dump([dict(kind="kill" if "killed" in event else "partition", ranks=event["ranks"], store=True, at=event["from"] + shift, until=event["t"] + shift) for event in events if event["what"] == "fault"],
                  open(f"{self.folder}/records/outside.json", "w"))
        os.unlink(f"{self.folder}/world.jsonl")
        across.gather(f"{self.folder}/records", self.folder)


@trial(3)
def across_etcd(*where):
    w = Machines(*where, 4, 2, 2)
    sleep(12)
    hold(lambda: w.power_off(w.dice.randrange(4)), 3)
    hold(lambda: w.cut(w.dice.randrange(4), w.dice.choice(WAYS)), 3, 12)
    w.held += list(w.commands)
    within(120, lambda: not w.running)
    return w
