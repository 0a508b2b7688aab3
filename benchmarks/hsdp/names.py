"""Checks that every error, verdict and re-plan in a trial's logs names what was struck."""

import re
from pathlib import Path

from trial import HOST, NIC, RANK

_ERROR = re.compile(r'step \d+ (?:failed: |fenced)(.*)|event=failure .*cause="(.*?)"')
_RANK = re.compile(r"rank (\d+) \(server (\d+)\)")
_FAULTY_LINK = re.compile(r"event=verdict link=s(\d+)\.n(\d+) .*state=(?!fit)")
_DEGRADED = re.compile(r"\bs(\d+):\d+%")


def check(out: Path, fault: str) -> tuple[int, list[str]]:
    """Returns how many lines name anything, or are errors, and those of them that are wrong."""
    lines = [line for log in sorted(out.glob("h?.log")) for line in log.read_text().splitlines()]
    judged = [(line, verdict) for line in lines if (verdict := _judge(line, fault)) is not None]
    return len(judged), [line for line, is_right in judged if not is_right]


def _judge(line: str, fault: str) -> bool | None:
    is_struck = fault != "none"
    if error := _ERROR.search(line):
        # Of two names, scripts act on the first. An error with none is of no use to them.
        name = _RANK.search(error[1] or error[2] or "")
        rank, server = map(int, name.groups()) if name else (None, None)
        return is_struck and (
            rank == RANK if fault in ("rank", "pause", "hang") else server == HOST
        )
    if link := _FAULTY_LINK.search(line):
        is_its_nic = int(link[2]) == NIC or fault not in ("gray", "nic")
        return is_struck and int(link[1]) == HOST and is_its_nic
    if "event=re-plan" in line and (servers := _DEGRADED.findall(line)):
        return is_struck and servers == [str(HOST)]
    return None
