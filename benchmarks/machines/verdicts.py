"""Holds a job's verdicts against the faults that its links really had."""

from collections import defaultdict
from typing import Any

Verdict = dict[str, Any]


def of_rank(record: dict[str, Any]) -> Verdict:
    """From a line of `checked_steps`."""
    it = record["verdict"]
    said = {"link": it["link"], "judge": it["judge"], "symptom": it["sickness"]["symptom"]}
    return said | {"at": record["at"], "in_rank": True}


class Ledger:
    def __init__(self) -> None:
        #: When each of a link's faults began and ended.
        self.faults: dict[int, list[tuple[float, float]]] = defaultdict(list)
        #: The links that have had a verdict, each with the end of its last fault before that.
        self.named: set[tuple[int, float | None]] = set()

    def note(self, link: int, began: float, ended: float) -> None:
        self.faults[link].append((began, ended))

    def find_false(self, verdicts: list[Verdict], onset: float) -> list[dict[str, Any]]:
        """The first verdict on each link that was healthy then, and had not been rightly named.

        `late_ms` is the time since the link's fault ended, if it has had one. Further verdicts up
        to its next fault are taken to repeat the first, as they do during a hold-down.
        """
        found = []
        for it in sorted(verdicts, key=lambda it: it["at"]):
            link, at = it["link"], it["at"]
            ended = max((end for began, end in self.faults[link] if began <= at), default=None)
            if (link, ended) not in self.named and (ended is None or at > ended):
                late_ms = None if ended is None else round(1e3 * (at - ended))
                found.append(it | {"at": round(at - onset, 3), "late_ms": late_ms})
            self.named.add((link, ended))
        return found
