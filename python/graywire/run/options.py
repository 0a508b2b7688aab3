"""torchrun's own parser, with two more flags."""

import argparse
import logging
import os
import signal
import uuid
from collections.abc import Sequence

from torch.distributed.elastic.rendezvous.utils import parse_rendezvous_endpoint
from torch.distributed.run import get_args_parser, parse_min_max_nnodes

_USED = {"nnodes", "nproc_per_node", "rdzv_backend", "rdzv_endpoint", "rdzv_id", "rdzv_conf"}
_USED |= {"standalone", "max_restarts", "role", "module", "no_python", "run_path", "node_rank"}
_USED |= {"master_addr", "master_port", "local_addr", "training_script", "training_script_args"}
_USED |= {"spares", "preload", "monitor_interval", "start_method"}
_USED |= {"signals_to_handle", "shutdown_timeout"}


def parse(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    """Adds ``endpoint``, ``signals`` and the fields of ``Rules`` to torchrun's options."""
    parser: argparse.ArgumentParser = get_args_parser()
    parser.prog = "python -m graywire.run"
    parser.description = "Starts a job's ranks on this host, and brings back those that are lost."
    parser.add_argument(
        "--spares", type=int, default=0, help="How many hosts run this command beyond --nnodes."
    )
    parser.add_argument(
        "--preload", default="", help="Modules to import once, before the forks, such as a,b.c."
    )
    # Here these two mean something else when they are left out than when they are 0.
    parser.set_defaults(
        max_restarts=os.environ.get("PET_MAX_RESTARTS"), node_rank=os.environ.get("PET_NODE_RANK")
    )
    options = parser.parse_args(arguments)
    try:
        _complete(options)
    except (ValueError, RuntimeError) as error:
        parser.error(str(error))
    for name, value in vars(options).items():
        if name in vars(parser.parse_args(["-"])).keys() - _USED and value != parser.get_default(
            name
        ):
            logging.getLogger("graywire.run").warning("--%s has no effect", name.replace("_", "-"))
    return options


def _complete(options: argparse.Namespace) -> None:
    options.hosts, most = parse_min_max_nnodes(options.nnodes)
    options.leeway, size = most - options.hosts, most + options.spares
    if options.leeway < 0 or (options.leeway and options.hosts < 2):
        raise ValueError("--nnodes MIN:MAX needs a MIN of 2 or more, and no smaller a MAX")
    options.breaks_ties = options.node_rank == 0 and options.leeway > 0 and size % 2 == 0
    if options.hosts < 1 or options.spares < 0 or (options.max_restarts or 0) < 0:
        raise ValueError("--nnodes must be above zero, and --spares and --max-restarts not below")
    if options.hosts == 1 and options.spares:
        raise ValueError("--spares needs --nnodes of 2 or more: a lone host has the only snapshots")
    if options.standalone and options.hosts > 1:
        raise ValueError("--standalone is for one host")
    if options.nproc_per_node.lstrip("-").isdecimal() and int(options.nproc_per_node) < 1:
        raise ValueError("--nproc-per-node must be above zero")
    if options.rdzv_backend not in (None, "static", "c10d"):
        raise ValueError(
            "the launchers need no etcd: give --rdzv-endpoint the address of one of them"
        )
    if options.module and options.no_python:
        raise ValueError("give -m or --no-python, but not both")
    if not (options.module or options.no_python or os.path.exists(options.training_script)):
        raise ValueError(f"there is no script {options.training_script}")
    static = f"{options.master_addr}:{options.master_port or 29500}"
    options.endpoint = parse_rendezvous_endpoint(options.rdzv_endpoint or static, 29400)
    if options.hosts == 1:
        options.endpoint = "127.0.0.1", 0
        if options.standalone:
            options.rdzv_id = str(uuid.uuid4())
    elif not options.endpoint[1]:
        raise ValueError("several hosts need a port to meet at, and not 0")
    settings = dict(it.split("=", 1) for it in options.rdzv_conf.split(",") if it)
    options.join_timeout = float(settings.get("join_timeout", 600))
    # Older versions of PyTorch have neither flag.
    grace = getattr(options, "shutdown_timeout", None)
    options.grace = float(
        os.getenv("TORCH_ELASTIC_SHUTDOWN_TIMEOUT", 30) if grace is None else grace
    )
    names = getattr(options, "signals_to_handle", "SIGTERM,SIGINT,SIGHUP,SIGQUIT").replace(",", " ")
    if odd := set(names.split()) - (signal.Signals.__members__.keys() - {"SIGKILL", "SIGSTOP"}):
        raise ValueError(f"--signals-to-handle cannot have {min(odd)}")
    options.signals = {signal.Signals[it] for it in names.split()}
    # A run under `nohup` outlives its terminal.
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:
        options.signals.discard(signal.SIGHUP)
