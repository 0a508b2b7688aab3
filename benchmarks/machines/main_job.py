#!/usr/bin/env python3
"""Records where the time of the main job goes: whole steps, on servers of eight ranks. It needs root.

Run it on every server, with the same arguments but for `--index`. Each writes one file into
`--out`, and `time_table.py` makes a table of them all. A job is

    PROGRAM:BYTES:PARTS:STEPS[:DETECTION=off]...

PROGRAM is a build of `whole_steps` among the programs, or `gloo_steps.py`. The last are variables,
without `GRAYWIRE_`. `LOSS=0.005` instead makes the first link of server 1 lose that share, both ways.
"""

import argparse
import json
import os
import time
from collections import Counter
from pathlib import Path
from typing import Any

import network
from bare_rates import memory_rate, tcp_rate
from job import Machine, Process, parse_arguments
from usage import Profile, Usage

RANKS = 8


def batch_of_server(lines: list[dict[str, Any]], offset: float) -> dict[str, Any]:
    """One batch of calls, from each rank's line. A server has finished when its last rank has."""

    def last(key: str) -> list[float]:
        rows = (it.get(key, []) for it in lines)
        return [round(max(times) + offset, 6) for times in zip(*rows, strict=False)]

    counts: Counter[str] = Counter()
    for line in lines:
        counts.update(line.get("after", {}))
        counts.subtract(line.get("before", {}))
        counts.update({key: line.get(key, 0) for key in ("wrong", "missed", "duplicated")})
    return {
        "batch": lines[0]["batch"],
        "bytes": lines[0].get("bytes", 0),
        "began": min(it["began"] for it in lines) + offset,
        "held": last("held"),
        "returned": last("returned"),
        "counts": +counts,
        "excluded": len(lines[0].get("excluded", [])),
    }


def run(machine: Machine, text: str) -> dict[str, Any]:
    program, size, parts, steps, *settings = text.split(":")
    args, exchange = machine.args, machine.exchange
    variables = {f"GRAYWIRE_{it.split('=')[0]}": it.split("=")[1] for it in settings}
    loss = float(variables.pop("GRAYWIRE_LOSS", 0)) * (machine.index == 1)
    machine.network.prepare_loss(["up0", "down0"], loss)()
    machine.begin_job(WORLD_SIZE=str(machine.size * RANKS), **variables)
    profile = Profile() if machine.index % args.profile_every == 1 % args.profile_every else None
    python = [args.python] * program.endswith(".py")
    command = ["nice", "-n", "15", *python, machine.program(program), size, parts, steps]
    seats = [
        {"RANK": str(machine.index * RANKS + it), "LOCAL_RANK": str(it)} for it in range(RANKS)
    ]
    ranks = [Process(command, machine.variables | seat) for seat in seats]
    usage, give_up = Usage([it.popen.pid for it in ranks]), exchange.now() + args.limit
    samples = []
    while exchange.now() < give_up and all(it.popen.poll() is None for it in ranks):
        if time.time() - os.fstat(ranks[0].output.fileno()).st_mtime > args.patience:
            break
        samples.append(
            [round(exchange.now(), 3), *usage.read(), *machine.network.counts().values()]
        )
        time.sleep(0.2 + len(samples) / 500)
    give_up = exchange.now() + 3
    errors = {it.end(max(0, give_up - exchange.now())) for it in ranks} - {None}
    lines = zip(*(it.lines() for it in ranks), strict=False)
    batches = [batch_of_server(list(it), exchange.offset) for it in lines]
    spans = [
        (it["began"] - exchange.offset, max(it["returned"]) - exchange.offset)
        for it in batches
        if it["batch"].startswith("step")
    ]
    if machine.index == 0:
        times = [f"{it['batch']}: {max(it['returned']) - it['began']:.2f} s" for it in batches]
        print(text, *times, *errors, sep="; ", flush=True)
    return {
        "job": text,
        "batches": batches,
        "samples": samples,
        "errors": list(errors)[:2],
        "log": ranks[0].log()[-1500:],
        "profile": profile.end(spans) if profile else [],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--limit", type=float, default=400, help="seconds for each job")
    parser.add_argument("--patience", type=float, default=120, help="and for a batch of calls")
    parser.add_argument("--profile-every", type=int, default=16, metavar="N", help="Nth server")
    parser.add_argument("--python", default="python3", help="one that has PyTorch")
    parser.add_argument("jobs", nargs="+")
    parser.set_defaults(agents=False)
    args = parse_arguments(parser)
    os.nice(-15)
    machine = Machine(args)
    try:
        # As in a collective, each has several peers, near and far.
        rails = range(len(network.NICS))
        peers = [(args.index + 1 + (2**it - 1) % (machine.size - 1)) % machine.size for it in rails]
        nics = [network.address(peer, rail) for rail, peer in enumerate(peers)]
        record: dict[str, Any] = {
            "index": args.index,
            "cores": len(os.sched_getaffinity(0)),
            "avx512": "avx512f" in Path("/proc/cpuinfo").read_text(),
            "memory_rate": memory_rate(),
            "nics_rate": tcp_rate(machine.exchange, nics, args.port + 500),
            "jobs": [],
        }
        for text in args.jobs:
            record["jobs"].append(run(machine, text))
            text = json.dumps(record, separators=(",", ":"))
            (args.out / f"{args.port}-{args.index}.json").write_text(text)
    finally:
        machine.network.remove()


if __name__ == "__main__":
    main()
