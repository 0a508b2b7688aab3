"""How the machines keep in step: a tree of TCP connections that carries measurements and times.

Every machine runs the same program with the same arguments, so nobody is told what to do.
"""

import json
import socket
import time

FAN_OUT = 8
PATIENCE_S = 150


class Link:
    def __init__(self, connection: socket.socket):
        connection.settimeout(PATIENCE_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection, self.lines = connection, connection.makefile()

    def send(self, value) -> None:
        self.connection.sendall(json.dumps(value, separators=(",", ":")).encode() + b"\n")

    def receive(self):
        return json.loads(self.lines.readline())


class Exchange:
    def __init__(self, addresses: list[str], index: int, port: int):
        self.index, self.size, self.offset = index, len(addresses), 0.0
        self.parent, self.children = None, {}
        with socket.create_server((addresses[index], port)) as listener:
            listener.settimeout(PATIENCE_S)
            if index > 0:
                self.parent = dial(addresses[(index - 1) // FAN_OUT], port)
                self.parent.send(index)
            for _ in range(index * FAN_OUT + 1, min((index + 1) * FAN_OUT + 1, self.size)):
                link = Link(listener.accept()[0])
                self.children[link.receive()] = link
        self.set_clock()

    def gather(self, value) -> list:
        """Every machine's value, in order, on machine 0. Elsewhere it is empty."""
        pairs = [(self.index, value)]
        for child in self.children.values():
            pairs += child.receive()
        if self.parent:
            self.parent.send(pairs)
            return []
        return [value for _, value in sorted(pairs, key=lambda pair: pair[0])]

    def broadcast(self, value):
        value = self.parent.receive() if self.parent else value
        for child in self.children.values():
            child.send(value)
        return value

    def set_clock(self) -> None:
        """Learns machine 0's monotonic clock, by the quickest of some round trips to the parent."""
        trips = []
        for _ in range(12 if self.parent else 0):
            sent = time.monotonic()
            self.parent.send(None)
            theirs, back = self.parent.receive(), time.monotonic()
            trips.append((back - sent, theirs - (sent + back) / 2))
        self.offset = min(trips, default=(0, 0))[1]
        for child in self.children.values():
            for _ in range(12):
                child.receive()
                child.send(self.now())

    def now(self) -> float:
        return time.monotonic() + self.offset

    def sleep_until(self, moment: float) -> None:
        time.sleep(max(0, moment - self.now()))

    def barrier(self) -> float:
        """Returns on all machines at about the same moment, and says which."""
        self.gather(None)
        moment = self.broadcast(self.now() + 0.1)
        self.sleep_until(moment)
        return moment


def dial(address: str, port: int) -> Link:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return Link(socket.create_connection((address, port), timeout=5))
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
