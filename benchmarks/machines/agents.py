"""An agent at each end of a server's cables, started as the systemd unit starts one."""

import json
import os
import socket
import tempfile
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from job import Machine, Process
from network import NICS

PATIENCE_S = 60


class Agents:
    def __init__(self, machine: Machine, key: str, options: list[str], prefix: Sequence[str] = ()):
        self.exchange, self.first_link = machine.exchange, machine.index * len(NICS)
        self.folder = tempfile.TemporaryDirectory()
        (key_file := Path(self.folder.name, "key")).write_text(key)
        agent = [*prefix, "nice", "-n", "-20", machine.program("graywire"), "agent", *options]
        agent += ["--key-file", str(key_file), "--state"]
        ports = [f"p{rail}" for rail in range(len(NICS))]
        commands = (
            [*agent, f"{self.folder.name}/host", *NICS],
            [*machine.network.leaf, *agent, f"{self.folder.name}/leaf", *ports],
        )
        self.processes = [Process(command, dict(os.environ)) for command in commands]
        self.verdicts: list[dict[str, Any]] = []

    def wait_for_links(self) -> dict[str, int]:
        """Counts the ports that have found their far ends, and those that count by colours."""
        give_up, wanted = time.monotonic() + PATIENCE_S, 2 * len(NICS)
        while True:
            lines = [it for one in self.processes for it in one.log().splitlines()]
            latest = {it.partition(": linked to ")[0]: it for it in lines if ": linked to " in it}
            if len(latest) == wanted:
                threading.Thread(target=self.follow, daemon=True).start()
                coloured = sum("and colours" in it for it in latest.values())
                return {"ports": wanted, "coloured": coloured}
            if time.monotonic() > give_up:
                raise RuntimeError(f"the agents have not found each other: {lines[-5:]}")
            time.sleep(0.2)

    def follow(self) -> None:
        """Notes when the host's agent names a link, which a rank that waits for a core hears later."""
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as line:
            line.connect("\0graywire-agent")
            named: dict[str, Any] = {}
            while packet := line.recv(1 << 16):
                at, before, named = self.exchange.now(), named, json.loads(packet)
                for nic in named.keys() - before.keys():
                    link, symptom = self.first_link + NICS.index(nic), named[nic]["symptom"]
                    verdict = {"link": link, "at": at, "judge": "agent", "symptom": symptom}
                    self.verdicts.append(verdict | {"in_rank": False})

    def take_verdicts(self) -> list[dict[str, Any]]:
        return [self.verdicts.pop(0) for _ in range(len(self.verdicts))]

    def end(self) -> None:
        for it in self.processes:
            it.end(0)
        self.folder.cleanup()
