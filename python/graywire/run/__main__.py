"""One host's launcher. See docs/training.md."""

import argparse
import importlib
import logging
import os
import select
import signal
import sys
import time

from graywire.run.forker import Forker
from graywire.run.host import Host
from graywire.run.options import parse
from graywire.run.peers import PERIOD, SILENCE, Peers

_log = logging.getLogger("graywire.run")

#: What most scripts import, or PyTorch does for them in their first step.
PRELOADED = ["torch._dynamo", "torch.distributed.checkpoint", "graywire.torch._train"]


def main() -> int:
    _log.addHandler(handler := logging.StreamHandler())
    handler.setFormatter(logging.Formatter("graywire.run %(asctime)s %(message)s"))
    _log.setLevel(logging.INFO)
    _log.propagate = False
    options = parse()
    # Asked in any other way whether there is a GPU, PyTorch starts CUDA, which no fork can use.
    os.environ.setdefault("PYTORCH_NVML_BASED_CUDA_CHECK", "1")
    for name in filter(None, [*PRELOADED, *options.preload.split(",")]):
        importlib.import_module(name)
    forker, host, status = Forker(options), None, 1
    try:
        peers = Peers(options)
        host = Host(options, forker, peers.id, peers.address)
        status, why = _supervise(options, peers, host)
    except (OSError, ValueError) as error:
        status, why = 1, str(error)
    finally:
        forker.close(is_well=not status)
        if host:
            host.copies.end(is_over=True, is_well=not status)
    _log.log(logging.ERROR if status else logging.INFO, "%s", why)
    return status


def _supervise(options: argparse.Namespace, peers: Peers, host: Host) -> tuple[int, str]:
    signals: dict[int, float] = {}
    for number in *options.signals, signal.SIGUSR1:
        signal.signal(number, lambda it, _: signals.setdefault(it, time.monotonic()))
    well_at, ends_at, ending = time.monotonic(), None, None
    while True:
        select.select([peers.socket.fileno(), host.forker.pipe], [], [], PERIOD / 2)
        before = host.report
        host.listen()
        if not ending and (ending := next((it for it in signals if it in options.signals), None)):
            host.forker.stop(host.start, ending)
        if ending:
            # Neither the ranks' exits nor a new plan may cut their time short.
            host.report = before._replace(is_leaving=True)
            peers.turn(before._replace(is_leaving=False))
            host.forker.lease.grant(host.start, peers.lease, False)
            if host.has_stopped or time.monotonic() > signals[ending] + options.grace:
                return 128 + ending, f"ended by signal {ending}"
            continue
        peers.turn(host.report)
        plan, now = peers.plan, time.monotonic()
        if plan.end:
            if peers.has_told_all() or now > (ends_at := ends_at or now + SILENCE):
                return plan.end[0], plan.end[1]
            continue
        host.follow(plan)
        is_draining = signal.SIGUSR1 in signals and plan.has_spare
        host.forker.lease.grant(host.start, peers.lease, is_draining)
        if signal.SIGUSR1 in signals and plan.job and peers.id not in plan.places:
            return 0, "this host has been drained"
        # A job that is not under `train` needs no lease for as long as its ranks run.
        if (plan.job and peers.lease > now) or (host.ranks and not plan.is_training):
            well_at = now
        elif host.report.is_done and now > well_at + 5 * SILENCE:
            return 0, "this host's ranks have ended well, and the other hosts are silent"
        elif now > well_at + options.join_timeout:
            return 1, f"fewer than {peers.quorum} hosts were there for {options.join_timeout:g} s"


if __name__ == "__main__":
    sys.exit(main())
