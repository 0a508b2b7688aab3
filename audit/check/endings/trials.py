"""The jobs of client.py, for a minute each. Their callers are their only faults."""
from time import sleep

import recovery.trials
import world
from trials import trial


class Enders(recovery.trials.Client, world.Direct):
    module = "endings.client"

    def __init__(self, where, hosts, per, **job):
        super().__init__(*where, hosts, per, 1, None, store="own", env={"GRAYWIRE_LOG": "off"}, caller="ender", deadline=10, join_timeout=20, **job)

    def play(self):
        self.start()
        sleep(60)
        self.whole()
        return self


@trial(3)
def endings_abandons(*where):
    """Nobody is paused, but there is one core too few."""
    return Enders(where, 1, 4, endings=["abandon"], pauses=[None], frees=0).play()


@trial(3)
def endings_paused(*where):
    return Enders(where, 2, 2, endings=["abandon", "timeout", "resync"], pauses=[None, "before", "during"], frees=0.3).play()


@trial(2)
def endings_closes(*where):
    """The ranks begin a new job after each round."""
    return Enders(where, 2, 2, endings=["close"], pauses=["before", "during"], frees=0.7).play()
