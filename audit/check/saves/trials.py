"""What is done to the job of client.py. No two hosts lose their memory at once, and so no save may be lost."""
import signal
from time import monotonic as now, sleep

from starts.trials import Launched
from trials import WAYS, at_once, hold, trial


class Elastic(Launched):
    def __init__(self, folder, seed, fewest, most, per, spares=0, backend="graywire"):
        self.sizes = f"{fewest}:{most}"
        super().__init__(folder, seed, most, per, spares, caller="saver", backend=backend, deadline=4.0, join_timeout=20)

    def add_ranks(self):
        super().add_ranks()
        for host, (_, command, _) in enumerate(list(self.commands.values())):
            flags = ["--max-restarts", "1000", "--preload", "torch.distributed.tensor,graywire.torch.checkpoint", *["--node-rank", "0"] * (host == 0)]
            command = [{"starts.learner": "saves.client"}.get(word, word) for word in command[:command.index("--preload")] + flags + command[-3:]]
            command[command.index("--nnodes") + 1] = self.sizes
            self.commands[f"launcher {host}"] = f"h{host}", command, self.commands[f"launcher {host}"][2]

    def whole(self, within=60, owed=True, hosts=None):
        """Waits until a job of that many hosts, or of all, has made a save that began after now."""
        since, size = now(), (hosts or self.places) * self.per
        while not (good := (self.board[:size, 1] > since).all() and (self.board[:size, 2] == size).all()) and now() < since + within:
            sleep(0.005)
        self.note("whole" if good else "stuck", since=since, owed=owed, size=size)
        return good

    def part(self, side):
        others = [host for host in range(self.hosts) if host not in side]
        return self.split(side, others, "both", [*range(self.nics), 99])


def strikes(w, rounds):
    """A fault ends when the smaller job has saved, or else at some moment of its start."""
    w.start()
    menu = [w.power_off, w.kill_launcher, w.pause_launcher, w.freeze, *(lambda host, way=way: w.silence(host, way) for way in WAYS), lambda host: w.order(host, signal.SIGUSR1)]
    for fault in w.dice.sample(menu, rounds):
        sleep(w.dice.uniform(0.1, 0.6))
        with fault(w.holder(w.dice.choice([0, None]))):
            sleep(w.dice.uniform(1.4, 3) if w.dice.random() < 0.5 else 5)
        if not w.whole():
            break
    return w


@trial(4)
def long_saves_elastic(*where):
    return strikes(Elastic(*where, 2, 4, 1), 8)


@trial(4)
def long_saves_spare(*where):
    """Two ranks a host, which save through Gloo."""
    return strikes(Elastic(*where, 2, 3, 2, 1, "gloo"), 8)


@trial(4)
def long_saves_halves(*where):
    """Four hosts are cut into halves, of which one may go on; and the job loses hosts one by one, down to two."""
    w = Elastic(*where, 2, 4, 1)
    w.start()
    for friend in w.dice.sample([1, 2, 3], 3):
        hold(lambda: w.part([0, friend]), w.dice.choice([2.2, 7]), w.dice.uniform(0.1, 0.6))
        w.whole()
        first, second = w.dice.sample([1, 2, 3], 2)
        with w.power_off(first):
            w.whole(hosts=3)
            with w.dice.choice([w.power_off, w.freeze])(second):
                w.whole(hosts=2)
        if not w.whole():
            break
    return w


@trial(4)
def long_saves_neighbours(*where):
    """Two hosts that share copies are struck within a moment. At most one of them loses its memory without notice."""
    w = Elastic(*where, 2, 5, 1)
    w.start()
    drain, silence = lambda host: w.order(host, signal.SIGUSR1), lambda host: w.silence(host, "both")
    pairs = [(drain, drain), (drain, w.power_off), (drain, silence), (w.freeze, w.freeze), (silence, w.power_off), (w.pause_launcher, w.kill_launcher), (drain, w.freeze), (silence, silence)]
    for pair in w.dice.sample(pairs, len(pairs)):
        place = w.dice.randrange(5)
        faults = [fault(w.holder((place + n) % 5)) for n, fault in enumerate(pair)]
        at_once(*((lambda fault=fault: fault, w.dice.uniform(3, 9), w.dice.uniform(0.1, 0.5)) for fault in faults))
        if not w.whole():
            break
    return w
