"""What a machine can do without Graywire, in bytes a second."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from exchange import Exchange, dial

BLOCK = bytes(1 << 18)
BLOCKS = 128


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
    """How fast this machine receives, while every one sends 32 MiB to each of its `addresses`."""

    def send(connection: socket.socket) -> None:
        with connection:
            for _ in range(BLOCKS):
                connection.sendall(BLOCK)

    def receive(connection: socket.socket) -> int:
        with connection:
            block, total = bytearray(1 << 20), 0
            while count := connection.recv_into(block):
                total += count
            return total

    pool = ThreadPoolExecutor(2 * len(addresses))
    with pool, socket.create_server(("", port)) as listener:
        outgoing = [dial(it, port).connection for it in addresses]
        incoming = [listener.accept()[0] for _ in addresses]
        began: float = exchange.barrier()
        senders, receivers = pool.map(send, outgoing), pool.map(receive, incoming)
        total, ended = sum(receivers), float(exchange.now())
        list(senders)
        return total / (ended - began)
