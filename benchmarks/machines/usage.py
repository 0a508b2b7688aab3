"""What a machine's processors are spent on."""

import contextlib
import re
import signal
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

#: What `Usage.read` gives, in hundredths of a second: the machine's totals, and then its ranks'.
COLUMNS = (
    *("user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen"),
    *("ranks_user", "ranks_system", "ranks_queued"),
)
_SAMPLE = re.compile(r"^ *(.*?) +(\d+\.\d+): +\w+ (.*) \((.*)\)$", re.MULTILINE)


class Usage:
    def __init__(self, processes: list[int]):
        self.folders = [Path(f"/proc/{it}") for it in processes]

    def read(self) -> list[int]:
        machine = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
        user = system = queued_ns = 0
        for folder in self.folders:
            with contextlib.suppress(OSError):
                fields = (folder / "stat").read_text().rpartition(")")[2].split()
                user, system = user + int(fields[11]), system + int(fields[12])
                threads = folder.glob("task/*/schedstat")
                queued_ns += sum(int(it.read_text().split()[1]) for it in threads)
        return [*machine, user, system, queued_ns // 10**7]


class Profile:
    """Samples of every core, by `perf`."""

    def __init__(self) -> None:
        self.folder = tempfile.TemporaryDirectory()
        self.file = f"{self.folder.name}/perf.data"
        options = ["--quiet", "--all-cpus", "-e", "cpu-clock", "-F", "97", "-k", "monotonic", "-N"]
        self.perf = subprocess.Popen(["perf", "record", *options, "-o", self.file])

    def end(self, spans: list[tuple[float, float]]) -> list[tuple[str, int]]:
        """The commonest of `PROGRAM|FILE|FUNCTION` within the spans, and the rest by file."""
        self.perf.send_signal(signal.SIGINT)
        self.perf.wait()
        command = ["perf", "script", "-i", self.file, "-F", "comm,time,ip,sym,dso"]
        counts: Counter[str] = Counter()
        text = subprocess.run(command, capture_output=True, text=True, errors="replace").stdout
        for thread, at, function, file in _SAMPLE.findall(text):
            if any(began < float(at) < ended for began, ended in spans):
                counts[f"{thread}|{Path(file).name}|{function[-90:]}"] += 1
        kept = Counter(dict(counts.most_common(400)))
        for name, count in (counts - kept).items():
            kept[name.rpartition("|")[0] + "|other"] += count
        return kept.most_common()
