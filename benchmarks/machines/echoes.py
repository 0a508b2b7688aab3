"""Times the machines themselves, by echoes that do not pass through Graywire."""

import random
import socket
import struct
import threading
import time

PERIOD_S = 0.5
PACKET = struct.Struct("?d")


class Echoes:
    def __init__(self, hosts: list[str], index: int, port: int):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((hosts[index], port))
        self.peers = [(host, port) for host in hosts if host != hosts[index]]
        self.trips_ms: list[int] = []
        self.sent = 0
        for work in (self.send, self.receive):
            threading.Thread(target=work, daemon=True).start()

    def send(self) -> None:
        while True:
            time.sleep(random.uniform(0, 2 * PERIOD_S))
            self.socket.sendto(PACKET.pack(True, time.monotonic()), random.choice(self.peers))
            self.sent += 1

    def receive(self) -> None:
        while True:
            data, sender = self.socket.recvfrom(PACKET.size)
            is_question, at = PACKET.unpack(data)
            if is_question:
                self.socket.sendto(PACKET.pack(False, at), sender)
            else:
                self.trips_ms.append(round(1e3 * (time.monotonic() - at)))

    def take(self) -> dict:
        """The counts since the last call."""
        taken = {"trips_ms": self.trips_ms, "echoes": self.sent}
        self.trips_ms, self.sent = [], 0
        return taken
