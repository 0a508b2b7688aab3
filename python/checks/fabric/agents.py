"""`graywire agent` on the nodes of a fabric, and what those say."""

import contextlib
import os
import re
import secrets
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from namespaces import Namespace

from .shape import Link
from .waiting import wait_for

#: `AGENT_PROGRAM` names another build, to compare agents under one job.
GRAYWIRE = os.environ.get("AGENT_PROGRAM") or Path(sys.executable).with_name("graywire")


@dataclass(frozen=True)
class Line:
    at: float
    node: str
    text: str


def named(node: str) -> list[str]:
    """The words that run a command under this host name."""
    return ["unshare", "--uts", "sh", "-c", 'echo $0 >/proc/sys/kernel/hostname; exec "$@"', node]


def processor_s(processes: Iterable["subprocess.Popen[str]"]) -> float:
    """It includes the kernel's work on the frames that they send, as far as a queue."""
    files = (file for it in processes for file in Path(f"/proc/{it.pid}/task").glob("*/schedstat"))
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


class Agents:
    """One at each end of `links`, at the priority that the systemd unit gives it, until `stack` ends.

    They withdraw faulty uplinks, unless `options` say otherwise.
    """

    def __init__(
        self,
        stack: contextlib.ExitStack,
        nodes: Mapping[str, Namespace],
        links: Sequence[Link],
        options: Sequence[str] = (),
        each_line: Callable[[Line], None] = lambda line: None,
    ) -> None:
        if not any(it.startswith("--uplinks") for it in options):
            options = [*options, "--uplinks=withdraw"]
        self._nodes, self._options, self._each_line = nodes, options, each_line
        self._folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (self._folder / "key").write_text(secrets.token_hex(16))
        self.ports = {end: link for link in links for end in (link.lower, link.upper)}
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.lines: list[Line] = []
        stack.callback(self.stop)
        for node in sorted({node for node, _ in self.ports}):
            self.start(node)
        wait_for(
            "the agents have found each other",
            lambda: (
                len({(it.node, it.text.split(":")[0]) for it in self.said("linked to")})
                == len(self.ports)
            ),
        )

    def start(self, node: str) -> None:
        ports = [port for name, port in self.ports if name == node]
        files = ["--key-file", self._folder / "key", "--state", self._folder / node]
        nice = ["nice", "-n", -20 - os.nice(0)]
        command = [*named(node), *nice, GRAYWIRE, "agent", *ports, *files, *self._options]
        process = self._nodes[node].start(*command, stderr=subprocess.PIPE, text=True)
        self.processes[node] = process
        threading.Thread(target=self._follow, args=(node, process), daemon=True).start()

    def _follow(self, node: str, process: "subprocess.Popen[str]") -> None:
        assert process.stderr
        with process.stderr:
            for text in process.stderr:
                line = Line(time.monotonic(), node, text.removeprefix("graywire agent: ").rstrip())
                self.lines.append(line)
                self._each_line(line)

    def said(self, words: str) -> list[Line]:
        return [it for it in self.lines if words in it.text]

    def verdicts(self) -> list[tuple[float, str]]:
        """When an end of each link, which it had held to be fit, said that it was faulty."""
        found, faulty = [], set()
        for line in self.said("verdict="):
            end = line.node, re.findall(r"interface=(\S+)", line.text)[0]
            if "verdict=sick" not in line.text:
                faulty.discard(end)
            elif end not in faulty:
                faulty.add(end)
                found.append((line.at, self.ports[end].name))
        return found

    def stop(self) -> None:
        for process in self.processes.values():
            process.terminate()
        while self.processes:
            self.processes.popitem()[1].wait()
