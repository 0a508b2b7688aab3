"""Other traffic, which overflows queues."""

import contextlib
import math
import random
import socket
import threading

from .network import Fabric
from .shape import Link
from .wire import HOST_PROBE

DISCARD_PORT = 9
VOLLEY_S = 0.1


def start_incast(stack: contextlib.ExitStack, fabric: Fabric) -> list[Link]:
    """On each rail all other servers send volleys to one NIC, which would fill its link by themselves.

    They end with `stack`. Returns the links of those NICs.
    """
    shape, draws = fabric.shape, random.Random(fabric.draws.random())

    def bound(link: Link, port: int) -> socket.socket:
        udp = fabric.nodes[link.lower[0]].socket(socket.AF_INET, socket.SOCK_DGRAM)
        stack.enter_context(udp).bind((f"{link.subnet}.2", port))
        udp.setblocking(False)
        return udp

    rails = [shape.access[nic :: shape.nics] for nic in range(shape.nics)]
    victims = [draws.choice(it) for it in rails]
    flows = [
        (bound(link, 0), sink)
        for rail, victim in zip(rails, victims, strict=True)
        for sink in [bound(victim, DISCARD_PORT).getsockname()]
        for link in rail
        if link != victim
    ]
    frames = math.ceil(shape.mbit * 1e6 / 8 / shape.mtu * VOLLEY_S / (shape.servers - 1))
    # The wire takes it for a probe, and so does not count it as payload.
    packet, has_ended = bytes([HOST_PROBE]) * (shape.mtu - 100), threading.Event()

    def send() -> None:
        while not has_ended.wait(VOLLEY_S * draws.uniform(0.5, 1.5)):
            for udp, sink in flows * frames:
                with contextlib.suppress(BlockingIOError):
                    udp.sendto(packet, sink)

    thread = threading.Thread(target=send, daemon=True)
    thread.start()
    stack.callback(thread.join)
    stack.callback(has_ended.set)
    return victims
