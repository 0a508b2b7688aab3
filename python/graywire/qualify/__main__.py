"""Runs all-reduces on two servers with NCCL's own transport, and then with the plugin while a cable is
pulled and put back. Give the same command on both. The first prints the report."""

import argparse
import shlex
import socket
import statistics
import subprocess
import sys
import time
from pathlib import Path

import graywire
from graywire.qualify.job import Failed, Job, Step

#: Within this a faulty link must be named and left, and no all-reduce may be delayed by more.
PROMISED_S = 0.2


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m graywire.qualify", description=__doc__)
    add = parser.add_argument
    add("first", help="the first server's name or address on the management network")
    add(
        "--server", type=int, choices=(0, 1), required=True, help="0 on that server, 1 on the other"
    )
    add("--gpus", type=int, default=8, help="of each server (default: %(default)s)")
    add("--cut", help="a shell command that cuts {nic} of the first server, in place of your hand")
    add("--mend", help="the command that undoes that")
    add("--bytes", type=int, nargs="+", default=[4 << 10, 25 << 20, 256 << 20], help="the sizes")
    add("--seconds", type=float, default=10, help="of each measurement (default: %(default)s)")
    add(
        "--patience", type=float, default=600, help="the longest wait, as for the cable, in seconds"
    )
    add("--port", type=int, default=29600, help="this and the next are the jobs' MASTER_PORT")
    add("--output", type=Path, default=Path("qualification"), help="for the report and the logs")
    rank = shlex.join([sys.executable, "-m", "graywire.qualify.rank"])
    add("--rank-command", default=rank, help="a program that does what graywire.qualify.rank does")
    options = parser.parse_args()
    if (options.cut is None) != (options.mend is None):
        parser.error("--cut and --mend go together")
    if options.gpus < 1 or min(options.bytes) < 8:
        parser.error("it needs a GPU at least, and sizes of 8 bytes or more")
    options.output = options.output.resolve()
    return options


class Report:
    """Each line is printed as it is added, since a later stage may hang or be interrupted."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.has_failed = False
        path.write_text("")

    def say(self, line: str) -> None:
        print(line, flush=True)
        with self.path.open("a") as file:
            print(line, file=file)

    def check(self, is_right: bool, line: str) -> None:
        self.has_failed |= not is_right
        self.say(f"{'ok    ' if is_right else 'FAILED'}  {line}")

    def time(self, state: str, steps: list[Step]) -> dict[int, float]:
        """Tells of the median all-reduce of each size, and returns those in seconds."""
        sizes = sorted({it.bytes for it in steps})
        medians = {
            size: statistics.median(it.seconds for it in steps if it.bytes == size)
            for size in sizes
        }
        each = (f"{size:,} bytes in {seconds * 1e3:.3f} ms" for size, seconds in medians.items())
        self.say(f"        {state}: {'; '.join(each)}")
        return medians


def act(command: str | None, nic: str, request: str) -> None:
    if command is None:
        print(f"\n>>> {request} {nic} of {socket.gethostname()} now.\n", flush=True)
    elif status := subprocess.run(
        command.replace("{nic}", nic), shell=True, check=False
    ).returncode:
        raise Failed(f"`{command}` ended with status {status}")


def pull_cable(job: Job, nic: str, healthy: dict[int, float], report: Report) -> None:
    options, asked = job.options, time.time()

    def verdicts(is_fit: bool) -> list[dict[str, float]]:
        about = (it for it in job.verdicts(asked) if it["link"] == nic)
        return [it for it in about if (it["state"] == "fit") == is_fit]

    try:
        act(options.cut, nic, "Pull the cable of")
        cut = time.time()
        job.until(f"{nic} to be named", lambda: verdicts(is_fit=False))
        first = verdicts(is_fit=False)[0]
        line = f"{nic} was named as {first['state']}"
        if options.cut:
            late = max(first["at"] - cut, 0)
            report.check(late <= PROMISED_S, f"{line}, {late * 1e3:.0f} ms after the cut had ended")
        else:
            report.check(True, line)
        before = job.sent()
        without = report.time(f"without {nic}", job.run_for(options.seconds))
        sent = job.sent() - before
        took = ", ".join(sorted(it for it in sent if sent[it] > sent.total() / 100))
        share = sent[nic] / max(sent.total(), 1)
        outcome = f"left {nic}" if share < 0.01 else f"stayed on {nic} ({share:.0%})"
        report.check(share < 0.01, f"payload {outcome}, and went by {took}")
        usual = {size: max(seconds, without[size]) for size, seconds in healthy.items()}
        delay = max(it.seconds - usual[it.bytes] for it in job.steps(asked))
        line = f"the slowest all-reduce was delayed by {delay * 1e3:.0f} ms"
        report.check(delay <= PROMISED_S, f"{line}, where {PROMISED_S * 1e3:.0f} are allowed")
    finally:
        asked = time.time()
        act(options.mend, nic, "Put back the cable of")
    job.until(f"{nic} to be found fit", lambda: verdicts(is_fit=True))
    before = job.sent()
    report.time("after the repair", job.run_for(options.seconds))
    sent = job.sent() - before
    share = sent[nic] / max(sent.total(), 1)
    report.check(share > 0.5 / max(len(sent), 1), f"{nic} was taken back, and sent {share:.0%}")


def with_plugin(job: Job, report: Report) -> None:
    job.run_for(0)
    healthy = report.time("the plugin", job.run_for(job.options.seconds))
    sent, by_rdma = job.sent(), job.sent("rdma_sent").total()
    if not sent.total():
        raise Failed("`graywire metrics` shows no payload by any NIC, so the plugin is not in use")
    shares = ", ".join(f"{name} {it / sent.total():.0%}" for name, it in sorted(sent.items()))
    report.say(f"        payload by NIC: {shares}; by RDMA: {by_rdma / sent.total():.0%}")
    if job.variables.get("GRAYWIRE_CARRIER") == "verbs":
        report.check(by_rdma > sent.total() / 2, "most payload went by RDMA")
    blamed = sorted({it["link"] for it in job.verdicts()})
    report.check(
        not blamed, f"links that were blamed before the cut: {', '.join(blamed) or 'none'}"
    )
    if len(sent) < 2:
        raise Failed("the plugin has one NIC, and so no standby: set GRAYWIRE_INTERFACES")
    pull_cable(job, sent.most_common(1)[0][0], healthy, report)


def with_nccls_own(job: Job, report: Report) -> None:
    job.run_for(0)
    report.time("NCCL's own transport", job.run_for(job.options.seconds))


def main() -> int:
    options = parse()
    options.output.mkdir(parents=True, exist_ok=True)
    report = Report(options.output / f"report{options.server}.txt")
    plugin = {"NCCL_NET": "graywire", "NCCL_NET_PLUGIN": graywire.nccl_plugin()}
    jobs = [
        (Job(options, "nccl", options.port, {}), with_nccls_own, "NCCL's own transport"),
        (Job(options, "plugin", options.port + 1, plugin), with_plugin, "the plugin"),
    ]
    report.say(f"Graywire {graywire.__version__} on {socket.gethostname()}, {options.gpus} GPUs")
    given = sorted(jobs[0][0].variables.items())
    shown = (f"{name}={it}" for name, it in given if name.startswith(("NCCL_", "GRAYWIRE_")))
    report.say(" ".join(it for it in shown if not it.startswith(("GRAYWIRE_KEY", "GRAYWIRE_LOG"))))
    for job, conduct, name in jobs:
        try:
            with job:
                if options.server == 0:
                    conduct(job, report)
                job.finish()
            report.check(True, f"every sum was right with {name}")
        except (Failed, OSError) as failure:
            report.check(False, f"with {name}, {failure}")
    verdict = "NOT QUALIFIED" if report.has_failed else "QUALIFIED"
    report.say(verdict if options.server == 0 else "The first server has the report.")
    return int(report.has_failed)


if __name__ == "__main__":
    sys.exit(main())
