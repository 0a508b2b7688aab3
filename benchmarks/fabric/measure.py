#!/usr/bin/env python3
"""Measures failover on Linux leaves and spines, by the counters of the wire between them.

    benchmarks/fabric/measure.py --watch agents gray dead uplink spine
    benchmarks/fabric/measure.py --watch hosts --idle gray
    benchmarks/fabric/measure.py --rigs 8 --onsets 300 --fault-s 0.8 gray
    benchmarks/fabric/measure.py --background 1e-5 --seconds 3600 incast

Run it as root, by a Python that has NumPy and the Graywire to be measured. It needs FRR, Clang and libbpf.
The exit status is 0 if every promise held, 1 if one did not, and 2 if nothing could be measured.

  gray, dead       An access link loses 0.5% one way, or everything both ways
  runs, large      The 0.5% is lost in runs of 8, or of large frames alone
  growing          The loss grows to 0.5%, from when it is timed
  uplink, cut      An uplink loses 0.5% one way, or everything both ways
  spine, leaf      All that a switch sends downwards loses 0.5%
  flap             An access link dies and returns, again and again
  healthy, incast  Nothing is wrong; or other tenants overflow the queues
  ports            The agent's share of a core, on plain links
"""

import argparse
import contextlib
import dataclasses
import math
import secrets
import signal
import sys
import time
from itertools import repeat
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "checks"))

import ports
import steady
from fabric.job import Work
from fabric.network import Fabric
from fabric.shape import Shape
from fabric.waiting import RigError
from fabric.wire import Loss
from onsets import LAST_MS, LIMIT_COST, LIMIT_MS, Series
from rigs import Rig, Rigs
from session import Finding, Setup

STEADY = {"flap": steady.flap, "healthy": steady.healthy, "incast": steady.incast}
#: Whether there are agents, and the ranks' own detection.
WATCH = {
    "off": (False, "off"),
    "hosts": (False, "host"),
    "agents": (True, "off"),
    "both": (True, "host"),
}


def all_series(shape: Shape, share: float) -> dict[str, Series]:
    access, uplinks, gray = shape.access, shape.uplinks, [Loss(share)]
    one_way = [[way] for it in access for way in it.ways]
    leaves = [[it.down for it in shape.under(leaf)] for leaf in shape.leaf_names]
    spines = [[it.down for it in shape.under(spine)] for spine in shape.spine_names]
    # The bandwidth that is gone may forbid 15%.
    leaf_cost = max(LIMIT_COST, 1.1 * len(access) / max(1, len(access) - shape.per_leaf))
    return {
        "gray": Series(access, one_way, gray),
        "dead": Series(access, [it.ways for it in access], [Loss(1)]),
        "runs": Series(access, one_way, [Loss(share, run=8)]),
        "large": Series(access, one_way, [Loss(share, large_only=True)]),
        "growing": Series(access, one_way, [Loss(share / it) for it in (16, 8, 4, 2, 1)]),
        "uplink": Series(uplinks, [[way] for it in uplinks for way in it.ways], gray),
        "cut": Series(uplinks, [it.ways for it in uplinks], [Loss(1)]),
        "spine": Series(uplinks, spines, gray),
        "leaf": Series(access, leaves, gray, leaf_cost),
    }


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    cases = [*all_series(Shape(), 0), *STEADY, "ports"]
    add = parser.add_argument
    add("cases", nargs="+", choices=cases, metavar="CASE")
    add("--watch", choices=WATCH, default="agents", help="who watches the links")
    add("--all-ports", action="store_true", help="agents also watch the tier that is not struck")
    add("--agent", default="", help="the agents' options, as in --agent='--counting counters'")
    add("--idle", action="store_true", help="the job rests, and an onset is timed by its verdict")
    for it in dataclasses.fields(Shape):
        add(f"--{it.name.replace('_', '-')}", type=it.type, default=it.default)
    add("--ranks", type=int, default=Work.ranks_per_server, help="on each server")
    add("--kib", type=int, default=Work.kib, help="of gradients in a step")
    add("--ports", type=int, default=8, help="for the case of that name")
    add("--loss", type=float, default=0.005)
    add("--background", type=float, default=0, help="the loss of every healthy link")
    add("--rigs", type=int, default=1, help="fabrics side by side; each needs four cores")
    add("--onsets", type=int, default=16)
    add("--fault-s", type=float, default=1.5, help="how long each onset's fault lasts")
    add(
        "--series-s", type=float, default=math.inf, help="no job starts later than this in a series"
    )
    add("--seconds", type=float, default=15, help="how long each other case lasts")
    add(
        "--seed", type=int, default=secrets.randbelow(10**6), help="for links and times, not losses"
    )
    add("--verbose", action="store_true", help="show what the agents say")
    return parser.parse_args()


def run_steady(rig: Rig, case: str, seconds: float) -> Finding:
    return STEADY[case](rig.setup, seconds)


def measure(args: argparse.Namespace, stack: contextlib.ExitStack) -> dict[str, Finding]:
    shape = Shape(**{it.name: getattr(args, it.name) for it in dataclasses.fields(Shape)})
    has_agents, detection = WATCH[args.watch]
    work = Work(args.ranks, args.kib, 86_400 if args.idle else 0, detection)
    print(f"{shape}, {args.kib} KiB; watched by {args.watch}; seed {args.seed}", flush=True)

    def build(stack: contextlib.ExitStack, number: int) -> Setup:
        return Setup(
            Fabric(stack, shape, args.background, args.seed + number),
            work,
            has_agents,
            args.agent.split(),
            args.all_ports,
            lambda it: print(f"{it.at:.3f} {it.node}: {it.text}") if args.verbose else None,
        )

    series, findings, rigs = all_series(shape, args.loss), {}, Rigs(stack, args.rigs, build)
    for case in args.cases:
        if case == "ports":
            found = ports.cost(
                args.ports, shape.mtu, not args.idle, args.seconds, args.agent.split()
            )
        elif case in STEADY:
            each = rigs.each(run_steady, repeat(case), repeat(args.seconds))
            promises = {name: all(it.promises[name] for it in each) for name in each[0].promises}
            found = Finding(f"\n{case:8}".join(it.text for it in each), promises)
        else:
            is_beyond_hosts = not has_agents and case in ("uplink", "cut", "spine", "leaf")
            limit_ms = LAST_MS if is_beyond_hosts else LIMIT_MS
            until = time.monotonic() + args.series_s
            found = series[case].measure(rigs, args.onsets, args.fault_s, limit_ms, until)
        findings[case] = found
        print(f"{case:8}{found.text}", flush=True)
    return findings


def stop(*_: object) -> None:
    """A rig may be told twice, with its process group and by its parent, and must still clear up."""
    signal.signal(signal.SIGTERM, lambda *_: None)
    sys.exit(2)


def main() -> int:
    args = arguments()
    signal.signal(signal.SIGTERM, stop)
    try:
        with contextlib.ExitStack() as stack:
            findings = measure(args, stack)
    except (RigError, PermissionError) as error:
        print(f"measure.py: {error}", file=sys.stderr)
        return 2
    promises = ((case, *it) for case, found in findings.items() for it in found.promises.items())
    broken = [f"{case}: {name}" for case, name, held in promises if not held]
    print(f"Broken: {'; '.join(broken)}." if broken else "The promises held.")
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
