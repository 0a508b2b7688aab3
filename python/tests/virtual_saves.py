"""Checkpoints in memory, for virtual_run.py: the hosts' memory, the folders, and slow disks.

A piece is a folder, a save's number and a place. It checks that no launcher erases the last copy of
a piece, and that no job gives up a save of which the folder and the living hosts have every piece.
"""

from collections import Counter, defaultdict


class Folders:
    def __init__(self, network):
        self.network, self.names, self.between_loads_s = network, ["latest"], 0
        #: What each host's memory has, and what has been written out.
        self.memory, self.written = defaultdict(set), set()
        #: The pieces of each folder's latest save, unless that went to disk.
        self.later = {}
        #: How long each host takes to write, and those that cannot.
        self.write_s, self.failing = defaultdict(lambda: 0.5), set()
        #: Whether a launcher's memory outlives it, as under GRAYWIRE_RUN.
        self.is_named = False
        self._loaded, self.losses = Counter(), Counter()

    def save(self, members):
        """The folders take turns."""
        name = self.names[self.network.snapshot % len(self.names)]
        pieces = [(name, self.network.snapshot, it) for it in range(len(members))]
        self.later[name] = set() if self.network.is_on_disk else set(pieces)
        self._keep(name, pieces, members)

    def load(self, job, members):
        """Returns whether the job has now loaded every folder."""
        needed = self.later.get(name := self.names[self._loaded[job]], set())
        held = needed & self._held(members)
        if needed - held - self.written:
            if not members[0].granted[5]:
                return False
            is_patient = self.network.rules.join_timeout >= 600
            living = self._held(self.network.machines.values())
            assert not is_patient or needed - living - self.written, "a last copy was left out"
            self.network.returns_to_start += 1
            self.later[name] = held = set()
        if name in self.later:
            self._keep(name, sorted(held), members)
        self._loaded[job] += 1
        return self._loaded[job] == len(self.names)

    def empty(self, host):
        self.memory[host].clear()
        self.losses[host] += 1

    def owed(self, host):
        return self.memory[host] & set().union(*self.later.values()) - self.written

    def are_whole(self):
        """Whether the next run of the command would load each folder's latest save."""
        return self.written.issuperset(set().union(*self.later.values()))

    def _held(self, machines):
        return {piece for it in machines for piece in self.memory[it.index]}

    def _keep(self, name, pieces, members):
        for place, it in enumerate(members):
            own = {x for x in pieces if (place - x[2]) % len(members) < 2}
            self.memory[it.index] = {x for x in self.memory[it.index] if x[0] != name} | own
            it.tell("holds")


class Saves:
    """Stands for `graywire.run.saves`. A write takes what was there when it was asked for."""

    def __init__(self, folders, host):
        self.folders, self.host, self._writes = folders, host, []

    @property
    def is_writing(self):
        return bool(self._writes) and self.host not in self.folders.failing

    @property
    def is_written(self):
        return not self._writes

    is_stuck = False

    def count_losses(self):
        return self.folders.losses[self.host]

    def write_out(self, _):
        if owed := self.folders.owed(self.host):
            self._writes.append((self.folders.network.now + self.folders.write_s[self.host], owed))

    def turn(self, now):
        # A host that is cut off from everything cannot reach the folders either.
        is_cut = (self.host, self.host) in self.folders.network.cut
        while self.is_writing and not is_cut and self._writes[0][0] <= now:
            self.folders.written |= self._writes.pop(0)[1] & self.folders.memory[self.host]

    def end(self, exit):
        folders = self.folders
        if self.host in folders.failing:
            assert exit.why != "this host has been drained" or not folders.owed(self.host)
            return
        # Once it has left, the next job no longer waits for it.
        assert not folders.owed(self.host) or exit.is_over, "it left before it had written"
        folders.written |= folders.owed(self.host)
        if not folders.is_named:
            folders.empty(self.host)
