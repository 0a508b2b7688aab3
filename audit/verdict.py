"""The tally of what held, what broke, and what the machine was too slow to show."""

import statistics
from collections import Counter, defaultdict

from record import Record


class Verdict:
    def __init__(self, record: Record | None = None):
        self.judged: Counter[str] = Counter()
        self.counts: Counter[str] = Counter()
        self.broken: dict[str, list[str]] = defaultdict(list)
        self.stalled: dict[str, list[str]] = defaultdict(list)
        self.figures: dict[str, list[float]] = defaultdict(list)
        self.stalls = machine_stalls(record) if record else {}

    def judge(self, check: str, held: bool, story: str, stalled: bool = False) -> None:
        self.judged[check] += 1
        if not held:
            (self.stalled if stalled else self.broken)[check].append(story)

    def stalled_s(self, since: float, until: float, life: str | None = None) -> float:
        """The most time that one process, or this one, was kept from running in the interval."""
        lives = [self.stalls.get(life, [])] if life else self.stalls.values()
        lost = (
            sum(max(0, min(end, until) - max(start, since)) for start, end in each)
            for each in lives
        )
        return max(lost, default=0)

    def status(self) -> int:
        return 1 if self.broken else 3 if self.stalled else 0

    @staticmethod
    def merge(verdicts: dict[str, "Verdict"]) -> "Verdict":
        total = Verdict()
        for trial, verdict in verdicts.items():
            total.judged += verdict.judged
            total.counts += verdict.counts
            for ours, theirs in ((total.broken, verdict.broken), (total.stalled, verdict.stalled)):
                for check, stories in theirs.items():
                    ours[check] += [f"[{trial}] {story}" for story in stories]
            for figure, values in verdict.figures.items():
                total.figures[figure] += values
        return total

    def __str__(self) -> str:
        lines = ["| Check | Judged | Broken | Stalled |", "|---|--:|--:|--:|"]
        for check, judged in sorted(self.judged.items()):
            broken, stalled = self.broken.get(check, []), self.stalled.get(check, [])
            lines.append(f"| {check} | {judged:,} | {len(broken)} | {len(stalled)} |")
        lines += [
            "",
            "; ".join(f"{what} {count:,}" for what, count in sorted(self.counts.items())),
            "",
        ]
        for figure, values in sorted(self.figures.items()):
            median, most = statistics.median(values), max(values)
            lines.append(f"{figure}: median {median:.5g}, most {most:.5g}, of {len(values)}")
        for word, found in (("stalled", self.stalled), ("BROKEN", self.broken)):
            for check, stories in found.items():
                shown = stories[:: max(1, len(stories) // 6)]
                lines += ["", f"{word}: {check}", *(f"  {story[:400]}" for story in shown)]
        return "\n".join(lines)


def machine_stalls(record: Record) -> dict[str, list[tuple[float, float]]]:
    """Each process's stalls, less those that are the audit's own pauses."""
    pauses = [fault for fault in record.of("fault") if fault["kind"] == "pause"]
    stalls = defaultdict(list)
    for line in record.of("stall"):
        ours = (p for p in pauses if line["rank"] in p["ranks"])
        if not any(line["since"] - 0.1 <= pause["at"] <= line["at"] for pause in ours):
            stalls[line["life"]].append((line["since"], line["at"]))
    return stalls
