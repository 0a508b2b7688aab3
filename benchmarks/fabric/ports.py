"""What an agent's ports cost, with no wire and no third agent to be charged for."""

import contextlib
import socket
import time
from pathlib import Path

from fabric.agents import Agents, processor_s
from fabric.shape import Link
from fabric.waiting import RigError
from namespaces import Namespace
from session import Finding

LIMIT_BUSY, LIMIT_IDLE = 0.01, 0.03
#: The brief's step puts over 50,000 frames on each link in 1.2 s.
BUSY_FRAMES_PER_S = 42_000
SEGMENTS, SEGMENT_BYTES, UDP_SEGMENT = 42, 1400, 103


def _frames(node: Namespace) -> int:
    lines = Path(f"/proc/{node.pid}/net/dev").read_text().splitlines()[2:]
    return sum(int(it.replace(":", " ").split()[10]) for it in lines)


def cost(ports: int, mtu: int, is_busy: bool, seconds: float, options: list[str]) -> Finding:
    """Two machines are joined by so many plain veth pairs. A sender pays for its receiver's stack."""
    links = [
        Link(f"e{it}", ("a", f"e{it}"), ("b", f"e{it}"), f"10.1.{it}", 0) for it in range(ports)
    ]
    with contextlib.ExitStack() as stack:
        nodes, flows = {name: Namespace(stack) for name in "ab"}, []
        for link in links:
            nodes["a"].connect(link.name, nodes["b"], link.name, mtu)
            for node, own, other in ((nodes["a"], 2, 1), (nodes["b"], 1, 2)):
                address = f"{link.subnet}.{own}"
                node.ip(f"address add {address}/24 dev {link.name}", f"link set {link.name} up")
                udp = stack.enter_context(node.socket(socket.AF_INET, socket.SOCK_DGRAM))
                udp.setsockopt(socket.SOL_UDP, UDP_SEGMENT, SEGMENT_BYTES)
                udp.bind((address, 9))
                flows += [(udp, (f"{link.subnet}.{other}", 9))] * is_busy
        agents, burst = Agents(stack, nodes, links, options), bytes(SEGMENTS * SEGMENT_BYTES)

        def share_for(seconds: float) -> float:
            began, before = time.monotonic(), processor_s(agents.processes.values())
            for number in range(round(seconds * BUSY_FRAMES_PER_S / SEGMENTS) * is_busy):
                for udp, to in flows:
                    udp.sendto(burst, to)
                time.sleep(max(0, began + number * SEGMENTS / BUSY_FRAMES_PER_S - time.monotonic()))
            if time.monotonic() > began + 1.2 * seconds:
                raise RigError("the cores cannot keep so many ports busy")
            time.sleep(max(0, began + seconds - time.monotonic()))
            spent = processor_s(agents.processes.values()) - before
            return spent / (time.monotonic() - began) / 2

        share_for(1)
        before = _frames(nodes["a"])
        share, false = share_for(seconds), len(agents.verdicts())
        frames = (_frames(nodes["a"]) - before) / seconds / ports
    text = (
        f"an agent with {ports} {'busy' if is_busy else 'idle'} ports takes {share:.1%} of a core,"
    )
    # An agent that is short of time sends fewer probes, which would flatter its cost.
    sending = "" if is_busy else f", for {frames:.0f} frames a second"
    promises = {"a port": share / ports <= (LIMIT_BUSY if is_busy else LIMIT_IDLE)}
    promises |= {"one core": share < 0.95, "false": not false}
    return Finding(f"{text} which is {share / ports:.2%} a port{sending}; false {false}", promises)
