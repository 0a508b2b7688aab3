"""What is done to the ranks of client.py."""
import sys
from time import sleep

import world
from trials import WAYS, at_once, chaos, common, trial

PLUGIN = dict(caller="proxy", largest=1 << 20, longest=300, channels=2, skew=0, aborts=0, deadline=4.0)


class Plugged(world.Direct):
    def add_ranks(self):
        self.env |= dict(GRAYWIRE_DEADLINE=f"{self.deadline:g}s", PYTHONPATH=world.HERE)
        for rank in range(self.size):
            host = rank // self.per
            self.commands[f"rank {rank}"] = f"h{host}", [sys.executable, "-m", "plugin.client", self.folder], dict(RANK=str(rank), TMPDIR=f"{self.folder}/tmp{host}")

    def drain(self, link):
        """The order may be refused, if that would leave no clean link."""
        def order(verb):
            host, nic = divmod(link, self.nics)
            self.note(verb, status=self.spawn(["ip", "netns", "exec", f"h{host}", world.GRAYWIRE, verb, f"s0.n{nic}"], TMPDIR=f"{self.folder}/tmp{host}").wait())
        return self.fault(f"{self.name(link)} drained", lambda: order("drain"), lambda: order("undrain"), links=[link])

    def settle(self):
        """Lasts until whatever is still waiting for a lost peer is overdue."""
        sleep(self.deadline + 2)
        return self


def links(w, rounds):
    """Up to four faults of links at once. One rail is always spared, so no stream may fail."""
    w.start()
    for _ in range(rounds):
        spared = w.dice.randrange(w.nics)
        struck = w.dice.sample([link for link in range(w.hosts * w.nics) if link % w.nics != spared], w.dice.randint(1, 4))
        faults = [w.dice.choice([w.unplug(link), w.drain(link), w.lose(link, 1, min_bytes=1000), *(w.lose(link, rate, w.dice.choice(WAYS)) for rate in (0.005, 0.05, 0.5, 1))]) for link in struck]
        at_once(*((lambda fault=fault: fault, w.dice.choice([0.04, 0.5, 1.5, 1.25 * w.deadline]), w.dice.uniform(0, 0.5)) for fault in faults))
        if not w.whole():
            break
    return w.settle()


@trial(4)
def plugin_calm(*where):
    """No fault, to show how long a stream waits behind the others on full links."""
    w = links(Plugged(*where, 3, 1, 4, **PLUGIN | dict(channels=4)), 0)
    sleep(20)
    return w


@trial(4)
def plugin_links(*where):
    return links(Plugged(*where, 3, 1, 4, **PLUGIN | dict(channels=4)), 16)


@trial(4)
def plugin_pair(*where):
    """Two servers, which cannot tell whose link it is. A connection's ends have devices of different rails."""
    return links(Plugged(*where, 2, 2, 4, **PLUGIN | dict(skew=1)), 16)


@trial(8)
def plugin_servers(*where):
    """Eight ranks and eight NICs a server, with no limit on their rate."""
    return links(Plugged(*where, 2, 8, 8, None, **PLUGIN | dict(channels=1, skew=1, deadline=6.0)), 10)


@trial(4)
def plugin_chaos(*where):
    """Ranks are killed, paused and cut off, and either end of a stream may take its buffers back in mid-message."""
    w = Plugged(*where, 3, 2, 3, **PLUGIN | dict(channels=1, skew=where[1] % 2, aborts=0.1, deadline=3.0))
    link = lambda: w.dice.randrange(w.hosts * w.nics)
    return chaos(w, common(w) + [("kill", lambda: w.power_off(w.dice.randrange(w.hosts)), 1), ("link", lambda: w.clog(link()), 1.5), ("link", lambda: w.drain(link()), 1)], 5).settle()
