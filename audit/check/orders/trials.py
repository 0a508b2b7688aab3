"""What is done to the jobs of client.py. A rank that is cut off often asks for a shrink that it has won, or tried, before."""
import contextlib, glob, itertools, json, os
from time import sleep

import recovery.trials
from edges.worlds import within
from trials import WAYS, hold, trial


class Puppets(recovery.trials.Direct):
    module = "orders.client"

    def __init__(self, where, hosts, subgroup):
        self.moves, self.cuts = itertools.count(1), contextlib.ExitStack()
        super().__init__(*where, hosts, 1, 1, store="own", caller="puppet", subgroup=subgroup, deadline=0.4, join_timeout=0.8, env={"GRAYWIRE_DETECTION": "off"})

    def tell(self, rank, **move):
        if self.board[rank, 1]:  # It is not still starting.
            json.dump(move, open(f"{self.folder}/draft", "w"))
            os.rename(f"{self.folder}/draft", f"{self.folder}/move{rank}")

    def move(self, verb, sides, odds=0, only=None):
        """The members ask one after another. By those odds, one is cut off once it has asked, and stays so through later moves. That one is returned."""
        number, nested, asks = next(self.moves), self.dice.random() < 0.5, [(rank, side) for side in sides for rank in side if rank in (only or side)]
        self.dice.shuffle(asks)
        victim, cut_at = None, self.dice.randrange(len(asks)) if self.dice.random() < odds else None
        for place, (rank, side) in enumerate(asks):
            self.tell(rank, verb=verb, members=side, number=number, nested=nested)
            sleep(self.dice.choice([0, 0.003, 0.03, 0.06]) * (verb != "sum"))
            if place == cut_at:
                victim = self.sever(self.dice.choice(asks[:place + 1])[0])
        assert within(20, lambda: not glob.glob(f"{self.folder}/move*")), "a rank has hung or died"
        return victim

    def sever(self, rank):
        self.cuts.enter_context(self.cut(rank, self.dice.choice(WAYS + ["both"] * 2), self.dice.choice(["everything"] * 3 + ["the rails"])))
        return rank

    def heal(self):
        self.cuts.close()
        sleep(self.dice.choice([0, 0.3, 0.6]))

    def restart(self):
        with self.kill([rank := self.dice.randrange(self.size)], exits=False):
            sleep(0.05)
            self.board[rank] = 0
        within(10, lambda: self.board[rank, 0])

    def present(self):
        """The members of the communicator that was joined last."""
        return [rank for rank in range(self.size) if int(self.board[self.board[:-1, 1].argmax(), 2]) >> rank & 1]

    def oust(self, asked, rank=None):
        """A member is cut off, and the rest shrink it away. It then asks for an earlier shrink, with them or afterwards."""
        rank = self.dice.choice(self.present()) if rank is None else rank
        earlier, rest = [side for side in asked if rank in side][-self.dice.choice([1, 1, 2]):][:1], [other for other in self.present() if other != rank]
        self.sever(rank)
        if rest:
            self.move("shrink", [rest])
            asked.append(rest)
        self.move("shrink", earlier, only=self.dice.choice([[rank], range(self.size)]))

    def launch(self):
        ranks, asked = list(range(self.size)), []

        def shrink():
            """One that has missed its end may hear of that before it is ousted."""
            asked.append(side := self.dice.choice(asked[-2:] + [sorted(self.dice.sample(present := self.present(), max(len(present) - 1, 1)))] * 2))
            if (rank := self.move("shrink", [side, [rank for rank in ranks if rank not in side]][:self.dice.choice([1, 2])], 0.4)) is not None:
                self.dice.choice([self.heal, self.heal, lambda: None])()
                self.oust(asked, rank)

        def regrow():
            self.heal()
            if (rank := self.move(self.dice.choice(["resync", "resync", "recover"]), [ranks], 0.5)) is not None:
                self.oust(asked, rank)
        for _ in range(14):
            self.dice.choice([shrink] * (6 if len(self.present()) > 2 else 1) + [regrow] * (1 if self.present() == ranks else 6) + [lambda: self.oust(asked)] * 2
                             + [lambda: self.move(self.dice.choice(["resync", "recover"]), [self.dice.choice(asked or [ranks])], 0.2),
                                self.heal, self.restart, lambda: hold(lambda: self.kill_store([0], "empty"), 0.05)])()
            if self.dice.random() < 0.6:
                self.move("sum", [ranks])
        self.heal()

    def play(self):
        with self.fault("shrinks", lambda: None, lambda: None, grave=True, ranks=list(range(self.size))):
            for number in range(3):
                if number:
                    with self.kill(list(range(self.size)), exits=False):
                        sleep(0.1)
                        os.unlink(f"{self.folder}/go")
                        self.board[:-1], self.env["GRAYWIRE_LAUNCH"] = 0, f"{self.env['GRAYWIRE_LAUNCH']}{number}"
                self.start()
                self.launch()
        return self


@trial(1)
def orders_four(*where):
    return Puppets(where, 4, False).play()


@trial(1)
def orders_five(*where):
    return Puppets(where, 5, False).play()


@trial(1)
def orders_subgroup(*where):
    return Puppets(where, 4, True).play()
