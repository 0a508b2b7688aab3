"""What is done to the jobs of client.py."""
import contextlib, os, random
from time import sleep

import recovery.trials
from oracle import FLOATS
from recovery import oracle as letters
from recovery.trials import QUICK, amnesia, plots, rivals, storm
from trials import common, hold, splits, switch_faults, tempest, trial
from variety import oracle

BINDING = os.path.abspath(os.environ.get("BINDING", "target/release/libcheck_binding.so"))
EVERY = dict(QUICK, caller="looper", kinds=oracle.REDUCING * 3 + letters.KINDS, counts=[61, 1, 997, 20_011], dtypes=[*FLOATS, *oracle.VIEWS], deadline=1.0, join_timeout=3)
ADDING = dict(EVERY, kinds=["all_reduce"] * 3 + oracle.REDUCING)


def groups(size, **others):
    return dict(world=list(range(size)), **others)


class Client:
    module = "variety.client"

    def spawn(self, command, **env):
        for name, words in (("asked", 1), ("letters", self.size ** 2 * letters.SHORT_TAGS * 2)):
            with open(f"{self.folder}/{name}", "ab") as file:
                file.truncate(len(self.job["groups"]) * words * 8)
        return super().spawn(command, BINDING=BINDING, **env)


class Direct(Client, recovery.trials.Direct):
    pass


class Forgetful(Client, recovery.trials.Forgetful):
    pass


class Fabric(Client, recovery.trials.Fabric):
    pass


def kills(w):
    return [("kill", lambda: w.kill([w.dice.randrange(w.size)], exits=False), 0.2)] * 2 + [("kill", lambda: w.kill(w.ranks(w.dice.randrange(w.hosts)), exits=False), 0.2)]


def everything(w, mixes=3):
    return storm(w, common(w, kills=False) + splits(w) * (w.hosts == 4) + kills(w), mixes)


# Every type, with every operation and collective.

@trial(2)
def types_direct(*where):
    return everything(Direct(*where, 3, 2, 2, habit="retry", forks=6, groups=groups(6), **EVERY))


@trial(2)
def types_fabric(*where):
    w = Fabric(*where, 4, 2, dict(servers_per_leaf=2, nic_rate="100Mbit"), habit="skip", groups=groups(8), **dict(EVERY, counts=[61, 1, 997, 5003], join_timeout=8))
    return storm(w, w.dice.sample(common(w), 8) + switch_faults(w)[:3], 2)


@trial(2)
def types_ordered(*where):
    """The same few inputs come again and again, through faults that change the plans."""
    w = Direct(*where, 4, 1 + where[1] % 2, 3, habit="skip", ordered=True, groups=groups(4 + 4 * (where[1] % 2)), **dict(ADDING, dtypes=list(FLOATS), counts=[61, 100_003]))
    return storm(w, common(w, kills=False) + kills(w) + [("link", lambda: w.unplug(w.fresh.pop()), 1.5) for _ in range(3)], 3)


@trial(2)
def types_odd(*where):
    """Members disagree on a call, while its root stops or dies."""
    return plots(Direct(*where, 3, 1 + where[1] % 2, 2, habit="skip", plots=0.1, fates=["stop", "die", "none", "none"], groups=groups(3 + 3 * (where[1] % 2)), **dict(EVERY, deadline=0.6)), 15)


@trial(2)
def types_large(*where):
    """Megabytes, by shared memory and unshaped links, under a policy that the seed draws."""
    choices = dict(SCHEDULE=["ring", "tree"], STRIPING=["dynamic", "static"], TRANSPORT=["selective", "go-back-n"], DETOUR=["spread", "backup", "relay"], MTU=["576", "1500"])
    env = {f"GRAYWIRE_{name}": random.Random(f"{where[1]} {name}").choice(values) for name, values in choices.items()}
    return everything(Direct(*where, 2, 3, 2, None, env=env, habit="retry", groups=groups(6), **dict(ADDING, counts=[65_536, 200_003], deadline=2.5, join_timeout=6, pause=0.03)), 2)


@trial(2)
def types_libfabric(*where):
    return everything(Direct(*where, 4, 1, 2, env=dict(GRAYWIRE_LIBFABRIC="tcp"), habit="retry", groups=groups(4, post=[3, 1, 0, 2]), **dict(EVERY, deadline=1.5, join_timeout=4)))


# Subgroups that overlap, each on a thread of its own.

OVERLAPPING = groups(4, backwards=[3, 2, 1, 0], three=[2, 0, 3], pair=[1, 2])


@trial(2)
def groups_tempest(*where):
    return tempest(Direct(*where, 4, 1, 2, store="own", habit="retry", resyncs=0.3, reopens=3, groups=OVERLAPPING, **dict(EVERY, deadline=0.8, pause=0.01)), True).settle()


@trial(2)
def groups_wide(*where):
    """Communicators of five to seven servers, which have more deciders than three."""
    wide = groups(7, five=[6, 0, 3, 2, 5], post=[1, 2, 3, 4, 5, 6])
    return tempest(Direct(*where, 7, 1, 2, store="own", habit="retry", resyncs=0.3, groups=wide, **dict(EVERY, counts=[61, 997], deadline=0.8, pause=0.02)), where[1] % 2).settle()


@trial(2)
def groups_grid(*where):
    """Rows within servers and columns across them, as in tensor and data parallelism."""
    grid = groups(6, row0=[0, 1], row1=[3, 2], row2=[4, 5], column0=[0, 2, 4], column1=[5, 1, 3], uneven=[4, 1, 0, 3])
    return everything(Direct(*where, 3, 2, 2, habit="skip", reopens=3, groups=grid, **dict(EVERY, pause=0.01)))


@trial(2)
def groups_etcd(*where):
    w = Direct(*where, 4, 1, 2, store="etcd", habit="retry", groups=dict(OVERLAPPING, post=[1, 3, 0]), **dict(EVERY, deadline=1.5, join_timeout=4, pause=0.02))
    return amnesia(w, lambda disk, copy: w.spoil_store(w.dice.choice([[w.dice.randrange(3)], [0, 1, 2]]), disk, copy), 2, 2)


@trial(2)
def groups_post(*where):
    """Messages with the same tags on three communicators of the same ranks, received from anyone, while the store forgets."""
    return tempest(Forgetful(*where, 4, 1, 2, store="own", habit="skip", groups=groups(4, post=[0, 1, 2, 3], post_again=[0, 1, 2, 3], post_three=[3, 0, 2]),
                             **dict(EVERY, counts=[61], deadline=0.8, pause=0.02)), True).settle()


@trial(2)
def groups_shrink(*where):
    """Every communicator has a contest of its own, while ranks are stopped or the store forgets."""
    w = Forgetful(*where, 4, 1, 2, store="own", habit="retry", groups=OVERLAPPING, **dict(EVERY, counts=[61], deadline=0.6, join_timeout=1.0, pause=0.01))
    return rivals(w, 8, lambda: w.dice.choice([contextlib.nullcontext, w.kill_store, w.pause_store, lambda: w.pause([w.dice.randrange(4)])]))


def heirs(w, rounds):
    """A host is killed and shrunk away. Then members of the shrunk job are replaced, at times as the store forgets; and at last the job grows whole."""
    w.start()
    for _ in range(rounds):
        rest = w.dice.sample(range(w.size), w.size)
        with w.apart(), w.kill([rest.pop()], exits=False):
            w.order([rest := sorted(rest)])
            w.shrunk([rest])
            can_return = w.kind != "default" or 0 in rest  # Only a rank of the first host restarts the default store.
            for rank in w.dice.sample(rest, 2):
                with w.dice.choice([contextlib.nullcontext, w.kill_store][:1 + can_return])():
                    hold(lambda: w.kill([rank], exits=False), 0.1, w.dice.uniform(0.05, 0.2))
                w.shrunk([rest], 12)
        if not w.whole():
            break
    return w


@trial(2)
def heirs_own(*where):
    return heirs(Forgetful(*where, 4, 1, 2, store="own", habit="retry", heirs=True, groups=groups(4), **EVERY), 6)


@trial(2)
def heirs_default(*where):
    return heirs(Direct(*where, 4, 1, 2, habit="retry", heirs=True, groups=groups(4), **EVERY), 6)


@trial(2)
def heirs_etcd(*where):
    return heirs(Direct(*where, 5, 1, 2, store="etcd", habit="skip", heirs=True, groups=groups(5), **EVERY), 4)


# The Rust library, with vectors from `allocate` on some ranks and not on others.

@trial(2)
def rust_tempest(*where):
    return tempest(Direct(*where, 4, 2, 2, store="own", habit="retry", rust=True, resyncs=0.3, groups=groups(8, odd=[7, 1, 5, 3]),
                          **dict(EVERY, kinds=["all_reduce"], dtypes=[*FLOATS, "i64", "i32", "i16", "i8", "u8"], counts=[61, 997, 20_011, 150_001], pause=0.01)), True).settle()
