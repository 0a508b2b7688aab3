"""One host's launcher. See docs/launching.md."""

import argparse
import contextlib
import functools
import logging
import os
import secrets
import select
import signal
import socket
import sys
import time

from torch.distributed.run import determine_local_world_size

from graywire.run import preload
from graywire.run.agreement import Agreement
from graywire.run.forker import Forker
from graywire.run.host import Host
from graywire.run.launcher import HOST_FAILED, Exit, Launcher
from graywire.run.link import Link
from graywire.run.options import parse
from graywire.run.peers import PERIOD, Datagram
from graywire.run.plan import Plan, Report, Rules
from graywire.run.relay import Address, Hosts, Relay
from graywire.run.saves import Saves
from graywire.torch._train import runs

_log = logging.getLogger("graywire.run")


def main() -> int:
    _log.addHandler(handler := logging.StreamHandler())
    handler.setFormatter(logging.Formatter("graywire.run %(asctime)s %(message)s"))
    _log.setLevel(logging.INFO)
    _log.propagate = False
    options = parse()
    # Asked in any other way whether there is a GPU, PyTorch starts CUDA, which no fork can use.
    os.environ.setdefault("PYTORCH_NVML_BASED_CUDA_CHECK", "1")
    try:
        options.size = determine_local_world_size(options.nproc_per_node)
    except ValueError as error:
        sys.exit(str(error))
    if options.size > 1 and "OMP_NUM_THREADS" not in os.environ:
        os.environ["OMP_NUM_THREADS"] = "1"
        # Libraries size their pools as they are loaded, and reading the flags has loaded some.
        if __name__ == "__main__":
            os.execv(sys.executable, sys.orig_argv)
    preload.load([it for it in options.preload.split(",") if it])
    forker, launcher, end = Forker(options), None, Exit(1, "", is_over=options.hosts == 1)
    try:
        with _reserve() as port, contextlib.closing(Link(options)) as link:
            launcher = _assemble(options, forker, link, port.getsockname()[1])
            end = _drive(options, launcher, link)
    except OSError as error:
        end = end._replace(status=HOST_FAILED if options.hosts > 1 else 1, why=str(error))
    except ValueError as error:
        end = end._replace(why=str(error))
    finally:
        forker.close(end.is_well)
        copies = launcher and launcher.host.copies
        if launcher and (trouble := launcher.host.saves.end()):
            copies, end = None, Exit(end.status or 1, f"{end.why}, but {trouble}")
        how = {"is_over": end.is_over, "is_well": end.is_well, "is_outrun": end.is_outrun}
        if copies and (words := copies.end(**how)):
            _log.info("%s", words)
        # This comes last, since a scheduler may not leave the time for it.
        if launcher and (end.is_final or (end.is_over and launcher.ending)):
            launcher.host.saves.join(end.is_final)
    _log.log(logging.ERROR if end.status else logging.INFO, "%s", end.why)
    return end.status


def _assemble(options: argparse.Namespace, forker: Forker, link: Link, port: int) -> Launcher:
    name, size = secrets.token_hex(6), options.size
    rules = Rules(*(getattr(options, it) for it in Rules._fields))
    if rules.leeway and rules.quorum > rules.hosts:
        tie = ", or one fewer with the host that has --node-rank 0"
        tie *= rules.size % 2 == 0 and not rules.breaks_ties
        _log.info("so that two jobs never run, one needs %d launchers%s", rules.quorum, tie)
    report = Report(socket.gethostname(), port, options.node_rank, size)
    # Pods share no memory, so each is a server. Its name says which machine that is on.
    server = f"{runs.machine()}-{secrets.token_hex(6)}"
    variables = functools.partial(_variables, options, size, server)
    host = Host(name, report, rules.max_restarts != 0, forker, variables, Saves(rules.join_timeout))
    return Launcher(Agreement(name, link.contact, rules, host.report, time.monotonic()), host)


def _drive(options: argparse.Namespace, launcher: Launcher, link: Link) -> Exit:
    def on_signal(number: int, _: object) -> None:
        if number in options.signals:
            launcher.ending = launcher.ending or number
        else:
            launcher.wants_drain = True

    for number in *options.signals, signal.SIGUSR1:
        signal.signal(number, on_signal)
    agreement, peers = launcher.agreement, launcher.agreement.peers

    # With no key, all launchers are on one machine.
    is_spread = options.hosts > 1 and not link.is_confined
    relay = Relay(link.listen, link.key, runs.machine()) if is_spread else None

    def flush() -> None:
        for datagram in peers.outbox:
            link.send(datagram)
        peers.outbox.clear()

    while True:
        for address in link.refusals():
            peers.refused(address)
        for message, plan in link.messages():
            peers.receive(message, plan, time.monotonic())
            flush()
        agreement.endpoints, began = link.endpoints, time.thread_time()
        before = agreement.accepted.number, agreement.plan.number, launcher.host.report
        end = launcher.turn(time.monotonic())
        flush()
        if relay:
            _direct(relay, launcher)
        if end:
            return end
        # A leader's turn takes longer as the hosts are more, so it lets some messages gather.
        time.sleep(min(4 * (time.thread_time() - began), PERIOD / 4))
        if before == (agreement.accepted.number, agreement.plan.number, launcher.host.report):
            select.select([link.socket.fileno(), launcher.host.forker.pipe], [], [], PERIOD / 4)


def _direct(relay: Relay, launcher: Launcher) -> None:
    known, way = launcher.agreement.peers.known, launcher.agreement.plan.way

    def addresses(names: list[str]) -> list[Address]:
        return [Datagram(known[it].contact, way, {}).address for it in names if it in known]

    relay.guests.roots = frozenset(launcher.host.copies.roots)
    if launcher.is_snapshot_kept:
        relay.rest(launcher.host.meetings)
    else:
        names = launcher.relays()
        relay.work(Hosts(*map(addresses, names)) if names else None, launcher.host.meetings)


def _variables(
    options: argparse.Namespace, size: int, server: str, plan: Plan, place: int
) -> dict[str, str]:
    is_named = options.hosts == 1 and options.local_addr
    given = os.environ.get("GRAYWIRE_LAUNCH")
    values = {
        "GRAYWIRE_LAUNCH": f"{given}+start={plan.job}" if given else plan.job,
        "GRAYWIRE_LAUNCHER": "env",
        "GRAYWIRE_SERVER": os.environ.get("GRAYWIRE_SERVER") or server,
        "WORLD_SIZE": sum(plan.ranks),
        "ROLE_WORLD_SIZE": sum(plan.ranks),
        "LOCAL_WORLD_SIZE": size,
        "GROUP_RANK": place,
        "GROUP_WORLD_SIZE": len(plan.places),
        "ROLE_NAME": options.role,
        "MASTER_ADDR": options.local_addr if is_named else plan.master[0],
        "MASTER_PORT": plan.master[1],
        "TORCHELASTIC_RUN_ID": options.rdzv_id,
        "TORCHELASTIC_RESTART_COUNT": plan.restarts,
        "TORCHELASTIC_MAX_RESTARTS": options.max_restarts or 0,
        "TORCHELASTIC_USE_AGENT_STORE": True,
        "TORCH_NCCL_ASYNC_ERROR_HANDLING": os.getenv("TORCH_NCCL_ASYNC_ERROR_HANDLING", 1),
    }
    return {name: str(value) for name, value in values.items()}


def _reserve() -> socket.socket:
    """A port that the kernel gives to nobody else, and at which each job's store can still listen."""
    port = socket.socket()
    port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port.bind(("", 0))
    return port


if __name__ == "__main__":
    sys.exit(main())
