"""Someone without the key, who sees every datagram of the trial's own network and can spoof any sender."""

import socket
import time
from typing import Any

from harness import Harness

IP_PROTOCOL, UDP = 0x0800, 17


class Stranger:
    heard: list[bytes]

    def __init__(self, harness: Harness):
        self.harness, self.heard = harness, []
        self.listen(0.3)

    def listen(self, for_s: float) -> None:
        """Keeps some datagrams. Those kept early are from old epochs and lives by the time of a replay."""
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IP_PROTOCOL)) as tap:
            tap.settimeout(5)
            until, room = time.monotonic() + for_s, len(self.heard) + 3000
            while time.monotonic() < until and len(self.heard) < room:
                packet = tap.recv(1 << 16)
                if packet[0] == 0x45 and packet[9] == UDP and len(packet) > 29:
                    self.heard.append(packet)

    def forge(self, how: str) -> bytes:
        draw = self.harness.random
        packet = draw.choice(self.heard)
        body: Any = bytearray(packet[28:])
        if how == "junk":
            cut = draw.randrange(len(body))
            flipped = body[:cut] + bytes([body[cut] ^ 1 << draw.randrange(8)]) + body[cut + 1 :]
            body = draw.choice(
                [body[:cut], flipped, draw.randbytes(cut), body[:cut] + draw.randbytes(9)]
            )
        # The kernel fills in the IP header's length and checksum. A UDP checksum of 0 means none.
        return packet[:24] + (len(body) + 8).to_bytes(2) + b"\0\0" + body

    def flood(self, how: str, for_s: float = 1.5) -> None:
        """`how` is "replay", for exact copies, or "junk", for damaged ones and noise."""
        self.listen(0.1)
        sent, until = 0, time.monotonic() + for_s
        raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        with raw, self.harness.fault("junk", how, lambda: None):
            while time.monotonic() < until:
                packet = self.forge(how)
                try:
                    raw.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))
                    sent += 1
                except OSError:
                    pass  # Longer than the link takes.
                time.sleep(0.0002)
        self.harness.log.write("junk", sent=sent)
