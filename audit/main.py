"""Runs the audit's trials, each in a network namespace of its own, and judges their records."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import check
import direct
import doctor
import emulated
import flapping
import idle
import lone
import unaided
from harness import Harness
from record import Record
from verdict import Verdict

JOB: dict[str, Any] = {"size": 6, "deadline_s": 2, "sum": "exact", "gap_s": 0.02}
EMULATED: dict[str, Any] = {"emulated": True}
STEADY = {"steady": 200_003, "deadline_s": 5, "gap_s": 0.05}
BULK = {"bulk": True, "size": 5, "gap_s": 0}
LENT = BULK | {"lent": True, "nics": 1}
WATCHED: dict[str, Any] = {"settings": {"watch_idle_links": True}}
TRIALS: dict[str, tuple[Callable[[Harness, float], None], dict[str, Any]]] = {
    "network": (emulated.network, EMULATED | {"size": 12}),
    "network-ordered": (
        partial(emulated.network, transport="selective"),
        EMULATED | {"size": 9, "sum": "ordered"},
    ),
    "processes": (emulated.processes, EMULATED | {"size": 9}),
    "processes-ring": (partial(emulated.processes, schedule="ring"), EMULATED | {"sum": "ordered"}),
    "direct": (direct.processes, {}),
    "embedded": (direct.embedded, {"final_size": 4}),
    "storm": (direct.storm, {}),
    "silences": (emulated.silences, EMULATED | {"size": 9, "nics": 3}),
    "direct-silences": (direct.silences, {"nics": 2}),
    "own-store": (unaided.own_store, {"nics": 2}),
    "bulk": (unaided.bulk, BULK | {"size": 6, "nics": 2}),
    "bulk-lone": (unaided.bulk, BULK | {"nics": 1, "sum": "ordered"}),
    "bulk-signed": (partial(unaided.bulk, GRAYWIRE_AUTHENTICATE_DATA="true"), BULK | {"nics": 1}),
    "direct-busy": (direct.gray_links, {"steady": 1 << 21, "gap_s": 0}),
    "messages": (emulated.messages, EMULATED | {"messages": True}),
    "direct-messages": (direct.messages, {"messages": True}),
    "direct-idle": (idle.links, STEADY | {"deadline_s": 2}),
    "direct-watched": (idle.watched_links, STEADY | WATCHED | {"deadline_s": 2}),
    "direct-waking": (idle.next_call, STEADY | {"deadline_s": 2, "steady": 3, "gap_s": 0.01}),
    "rest": (idle.rest_on_fabric, EMULATED),
    "direct-rest": (idle.rest_direct, {}),
    "direct-rest-watched": (idle.rest_direct, WATCHED),
    "lone": (lone.lent_buffers, LENT | {"size": 3}),
    "lone-ordered": (lone.lent_buffers, LENT | {"size": 4, "sum": "ordered"}),
    "flapping": (flapping.on_fabric, EMULATED | STEADY | {"deadline_s": 2, "nics": 2}),
    "direct-flapping": (flapping.in_direct_mode, STEADY | {"deadline_s": 2, "nics": 2}),
    "direct-flapping-4": (
        flapping.in_direct_mode,
        STEADY | {"deadline_s": 2, "nics": 2, "size": 8},
    ),
    "direct-congestion": (direct.congestion, STEADY),
    "direct-tenant": (partial(direct.congestion, tenant=True), STEADY),
    "direct-naps": (direct.naps, STEADY | {"deadline_s": 2, "gap_s": 0.01}),
    "operator": (emulated.operator, EMULATED | STEADY),
    "congestion": (emulated.congestion, EMULATED | STEADY),
    "long-congestion": (
        lambda harness, share: emulated.congestion(harness, 8 * share),
        EMULATED | STEADY,
    ),
    "replay": (partial(emulated.hostile, how="replay"), EMULATED | STEADY),
    "junk": (partial(emulated.hostile, how="junk"), EMULATED | STEADY),
    "direct-links": (direct.gray_links, STEADY | {"deadline_s": 2}),
    "gray-links": (
        emulated.gray_links,
        EMULATED | STEADY | {"size": 32, "steady": 1 << 20, "timed": True},
    ),
}
# The trials of a wave run side by side. The last two measure time, and have the machine to themselves.
WAVES = [
    ["network", "processes", "processes-ring", "direct", "embedded", "direct-congestion"],
    ["network-ordered", "storm", "congestion", "replay", "junk", "direct-links"],
    ["silences", "direct-silences", "own-store", "bulk-lone", "direct-messages", "operator"],
    ["bulk", "bulk-signed", "messages", "direct-naps", "direct-idle"],
    [
        "lone",
        "lone-ordered",
        "flapping",
        "direct-flapping",
        "direct-flapping-4",
        "direct-watched",
        "direct-waking",
        "direct-tenant",
    ],
    ["direct-busy"],
    ["gray-links"],
]
QUICK = ["network", "processes", "direct", "storm", "congestion", "replay", "junk", "gray-links"]


def run_here(name: str, args: argparse.Namespace) -> None:
    play, job = TRIALS[name]
    job = JOB | job | {"seed": args.seed}
    if args.quick:
        job |= {"size": 6, "timed": False, "gap_s": 0.05} | (STEADY if "steady" in job else {})
    direct.shell("ip link set lo up")
    with Harness(args.out / name, job) as harness:
        play(harness, 0.35 if args.quick else 1)


def run_apart(name: str, args: argparse.Namespace) -> int:
    # The namespace of process ids takes all of a trial's processes with it, however it ends.
    apart = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    apart += ["--map-root-user"] * (os.getuid() != 0)
    options = ["--seed", str(args.seed), "--out", str(args.out), "--here", name] + [
        "--quick"
    ] * args.quick
    status = subprocess.run([*apart, sys.executable, __file__, *options]).returncode
    for data in (args.out / name).glob("etcd?"):
        shutil.rmtree(data)
    print(
        f"{name}: {'recorded' if status == 0 else 'COULD NOT BE RUN'}; load {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    return status


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    parser.add_argument(
        "--seed", type=int, default=1, help="picks the faults, their order and their victims"
    )
    parser.add_argument(
        "--quick", action="store_true", help="fewer, smaller trials, one at a time: for 2 cores"
    )
    parser.add_argument("--out", type=Path, help="a new folder for the records")
    parser.add_argument("--only", nargs="+", choices=TRIALS, help="run just these, side by side")
    parser.add_argument("--here", help=argparse.SUPPRESS)
    args = parser.parse_args()
    args.out = (args.out or Path(tempfile.mkdtemp(prefix="graywire-audit-"))).absolute()
    if args.here:
        run_here(args.here, args)
        return 0
    waves = [args.only] if args.only else [[name] for name in QUICK] if args.quick else WAVES
    names = [name for wave in waves for name in wave]
    if any((args.out / name).exists() for name in names):
        parser.error(f"{args.out} already holds records")
    with ThreadPoolExecutor(len(TRIALS)) as pool:
        statuses = [
            status for wave in waves for status in pool.map(partial(run_apart, args=args), wave)
        ]
    records = {name: Record.read(args.out / name) for name in names if (args.out / name).exists()}
    with ProcessPoolExecutor() as pool:
        total = Verdict.merge(
            dict(zip(records, pool.map(check.check, records.values()), strict=True))
        )
    doctor.examine(list(records.values()), total)
    (args.out / "verdict.md").write_text(f"{total}\n")
    print(f"\n{total}\n\nSeed {args.seed}. The records are in {args.out}")
    return total.status() if not any(statuses) else 2


if __name__ == "__main__":
    sys.exit(main())
