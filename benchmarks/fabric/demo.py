"""What scripts/demo-linux runs: a gray link, congestion and a sick switch, under one job."""

import contextlib
import math
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "checks"))

from fabric.agents import Line
from fabric.job import Work
from fabric.network import Fabric
from fabric.shape import Shape
from fabric.wire import Loss
from onsets import LIMIT_MS, recover, strike
from session import Session, Setup
from steady import congest

SHAPE = Shape()
FAULT_S, CONGESTION_S = 2, 5


def show(line: Line) -> None:
    is_own_verdict = "verdict=sick" in line.text and "evidence=neighbour" not in line.text
    if is_own_verdict or "routing" in line.text:
        print(f"    {line.node}: {line.text.partition(' hold_ms')[0]}\n", end="", flush=True)


def fault(session: Session, ways: list[str]) -> float:
    onset = strike(session, ways, [Loss(0.005)], FAULT_S)
    recover(session, ways)
    if onset.ms == math.inf:
        print(f"Payload still went that way after {FAULT_S} s.")
    else:
        print(f"Payload stopped going that way after {onset.ms:.0f} ms.", end=" ")
        print(f"A step then took {1000 * onset.step_s:.0f} ms.")
    return onset.ms


def main() -> bool:
    print(f"In network namespaces: {SHAPE}.", flush=True)
    print("Each switch runs FRR, and each server and switch runs an agent.", flush=True)
    with contextlib.ExitStack() as stack:
        setup = Setup(Fabric(stack, SHAPE), Work(), True, watches_all=True, each_line=show)
        session = stack.enter_context(Session(setup, []))
        print(f"A job of {len(session.job.ranks)} ranks, with its own detection off,", end=" ")
        print(f"all-reduces 512 KiB every {1000 * session.step_s:.0f} ms.")

        print(
            "\n1. A gray link: 0.5% of the frames from leaf l3 to server s2 are lost.", flush=True
        )
        link_ms = fault(session, ["d_s2n1"])

        print("\n2. Congestion: other tenants overflow a queue on each rail.", flush=True)
        congestion = congest(session, CONGESTION_S)
        print(f"The {congestion.text.partition(';')[0]},", end=" ")
        print("and no link was left." if congestion.promises["false"] else "and a link was left.")

        print("\n3. A sick switch: spine p1 loses 0.5% of all that it sends.", flush=True)
        spine_ms = fault(session, [it.down for it in SHAPE.under("p1")])

        problems = {
            f"The link was not left within {LIMIT_MS} ms.": link_ms > LIMIT_MS,
            f"The spine was not left within {LIMIT_MS} ms.": spine_ms > LIMIT_MS,
            "No queue overflowed.": not congestion.promises["congestion"],
            "A healthy link was left.": bool(session.false_reroutes()),
            "A step failed, or its sum was wrong.": not session.job.is_sound(),
        }
        found = [text for text, is_so in problems.items() if is_so]
        steps = len(session.job.steps())
    print("", *found or [f"All {steps} sums were exact, and every link is back."], sep="\n")
    return not found


if __name__ == "__main__":
    sys.exit(not main())
