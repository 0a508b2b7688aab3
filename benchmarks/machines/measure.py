#!/usr/bin/env python3
"""Direct mode on many machines, with two NICs and one rank each. It needs root, `ip` and `nft`.

Run it on every machine at about the same time, with the same arguments but for `--index`. Machine 0
prints a line of JSON for each phase. `build` makes the programs, and `rehearse` tries it on one machine.

    measure.py --hosts a,b,c,d --index 0 --programs DIR idle calls:1048576 faults:none,8*gray,dead

With `@FILE` it reads arguments from a file, such as `phases`, which is the whole measurement. The phases:

    idle                          start-up, and what an idle rank takes in a second
    calls:BYTES                   start-up, memory, and what a call takes
    race:BYTES:ROUNDS:A,B,...     entrants in turn, such as graywire/exact and mpi/ring/btl_tcp_links=2
    faults:KIND,N*KIND,...        none, gray, dead, partition (one way) or power, under load
    outage:SECONDS                the last machine's power is cut from outside; it must come last
"""

import argparse
import json
import secrets

import costs
import faults
import race
from agents import Agents
from job import Machine, parse_arguments, repeated
from network import keep_paths_open


def run_phase(machine: Machine, phase: str) -> dict | None:
    match phase.split(":"):
        case ["idle"]:
            return costs.measure(machine, 4096, "-")
        case ["calls", size]:
            return costs.measure(machine, int(size), "0")
        case ["race", size, rounds, entrants]:
            return race.race(machine, int(size), entrants.split(","), int(rounds))
        case ["faults", kinds]:
            return faults.run(machine, repeated(kinds.split(",")))
        case ["outage", seconds]:
            return faults.outage(machine, float(seconds))
    raise SystemExit(f"there is no phase {phase}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawTextHelpFormatter,
        fromfile_prefix_chars="@",
    )
    parser.add_argument(
        "--agents", action="store_true", help="agents judge the links, and not hosts"
    )
    parser.add_argument("--keep-open", type=float, metavar="S", help="use idle paths this often")
    parser.add_argument("phases", nargs="+")
    args = parse_arguments(parser)
    machine = Machine(args, with_leaf=args.agents)
    if args.keep_open:
        keep_paths_open(args.hosts, args.index, args.keep_open)
    key = machine.exchange.broadcast(secrets.token_hex(16))
    agents = Agents(machine, key, []) if args.agents else None
    try:
        machine.exchange.sleep_until(machine.exchange.barrier() + (args.keep_open or 0))
        for phase in args.phases:
            began = machine.exchange.now()
            if result := run_phase(machine, phase):
                head = {"machines": machine.size, "agents": args.agents, "phase": phase}
                head["seconds"] = round(machine.exchange.now() - began)
                print(json.dumps(head | result), flush=True)
    finally:
        if agents:
            agents.end()
        machine.network.remove()


if __name__ == "__main__":
    main()
