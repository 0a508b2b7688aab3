"""What a machine can do without Graywire, in bytes a second."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from exchange import Exchange, dial

SECONDS = 3


def memory_rate() -> float:
    """How fast one core copies a buffer that no cache holds."""
    source, target = b"\1" * (1 << 27), memoryview(bytearray(1 << 27))
    times = []
    for _ in range(4):
        began = time.monotonic()
        target[:] = source
        times.append(time.monotonic() - began)
    return len(source) / min(times)


def tcp_rate(exchange: Exchange, addresses: list[str], port: int) -> float:
    """What arrives here, while every machine sends by one connection to each of its `addresses`."""

    def send(connection: socket.socket) -> None:
        with connection:
            block = bytes(1 << 18)
            while exchange.now() < end:
                connection.sendall(block)

    def receive(connection: socket.socket) -> int:
        with connection:
            block, total = bytearray(1 << 20), 0
            while count := connection.recv_into(block):
                total += count * (end - SECONDS < exchange.now() < end)
            return total

    with (
        socket.create_server(("", port)) as listener,
        ThreadPoolExecutor(2 * len(addresses)) as pool,
    ):
        outgoing = [dial(it, port).connection for it in addresses]
        incoming = [listener.accept()[0] for _ in addresses]
        # The first second lets the windows open.
        end = exchange.barrier() + 1 + SECONDS
        senders, receivers = pool.map(send, outgoing), pool.map(receive, incoming)
        list(senders)
        return sum(receivers) / SECONDS
