"""This host's ranks: it starts and stops them as the plan says, and reports how they fare."""

import argparse
import logging
import os
import socket
from typing import Any

from torch.distributed.run import determine_local_world_size

from graywire.run.forker import Forker
from graywire.run.plan import Plan, Report
from graywire.torch._train.copies import Copies

_log = logging.getLogger("graywire.run")


class Host:
    def __init__(
        self, options: argparse.Namespace, forker: Forker, launcher: str, address: str
    ) -> None:
        self.options, self.forker, self.launcher, self.address = options, forker, launcher, address
        self.size: int = determine_local_world_size(options.nproc_per_node)
        #: Counts the plans that have been followed. Ranks of an earlier one hold no lease.
        self.start = 0
        self.jobs: set[str] = set()
        self.port = _reserve()
        self.report = Report(
            socket.gethostname(), (address, self.port.getsockname()[1]), options.node_rank
        )
        #: The variables of each rank that runs, and the last thing that it has said.
        self.ranks: dict[int, dict[str, str]] = {}
        self.said: dict[int, str] = {}
        self.joining: dict[int, bool] = {}
        self.copies, self.has_stopped = Copies(), False
        self.may_replace = False

    def follow(self, plan: Plan) -> None:
        report = self.report
        if (plan.restarts, plan.job) == (report.restarts, report.job):
            return
        self.forker.kill()
        self.start, self.ranks, self.said, self.joining = self.start + 1, {}, {}, {}
        self.report = Report(*report[:3], plan.restarts, plan.job, is_leaving=report.is_leaving)
        if not plan.job or self.launcher not in plan.places or report.is_leaving:
            return
        if plan.job in self.jobs:
            self._note(failure="the leader has missed a restart")
            return
        self.jobs.add(plan.job)
        place, self.may_replace = plan.places.index(self.launcher), True
        _log.info("%s takes place %d, after %d restarts", report.name, place, plan.restarts)
        common = self._variables(plan, place)
        if place == 0:
            self.forker.fork(self.start, common | {"RANK": "-1"})
        for local in range(self.size):
            rank = str(place * self.size + local)
            self.ranks[int(rank)] = common | {
                "RANK": rank,
                "ROLE_RANK": rank,
                "LOCAL_RANK": str(local),
            }
            self.forker.fork(self.start, self.ranks[int(rank)])

    def listen(self) -> None:
        for what, start, rank, _, detail in self.forker.reports():
            if what == "keeps":
                self.copies.note(detail)
            elif what == "stopped":
                self.has_stopped = True
            elif what in ("shares", "unfit", "recovering", "foreign"):
                continue
            elif start == self.start and what == "exited":
                self._on_exit(rank, detail)
            elif start == self.start and what == "joining":
                self.joining[rank] = detail
                self._note(is_joining=any(self.joining.values()))
            elif start == self.start:
                self._on_word(rank, what, detail)

    def _on_word(self, rank: int, what: str, detail: Any = None) -> None:
        if (self.said.get(rank), what) != ("replacing", "entered"):
            self.said[rank] = what
        self._note(is_training=True, is_replacing="replacing" in self.said.values())
        if what == "committed":
            # A replacement can join only the first call of `train`.
            self.may_replace = detail[0] == 1
            self._note(progress=detail)
        elif what == "returned":
            self.may_replace = False
            self._note(has_returned=True)
        elif what == "drained" and self.forker.lease.is_draining:
            self._note(is_leaving=True)

    def _on_exit(self, rank: int, status: int) -> None:
        variables, said = self.ranks.pop(rank, None), self.said.get(rank)
        if not status:
            self._note(is_done=not self.ranks and not self.report.failure)
            return
        how = f"was killed by signal {-status}" if status < 0 else f"exited with {status}"
        words = f"rank {rank} {how}" if variables else f"PyTorch's store {how}"
        is_simple = status < 0 and said in ("loaded", "committed") and self.may_replace
        if (
            variables
            and is_simple
            and self.options.max_restarts != 0
            and not self.report.is_leaving
        ):
            _log.warning("%s: forking it again", words)
            self.ranks[rank], self.may_replace = variables, False
            self.forker.fork(self.start, variables)
            self._on_word(rank, "replacing")
        elif said == "refused" or not self.report.failure:
            self._note(failure=words, is_refusal=said == "refused")

    def _note(self, **news: Any) -> None:
        self.report = self.report._replace(**news)

    def _variables(self, plan: Plan, place: int) -> dict[str, str]:
        options, world = self.options, self.options.hosts * self.size
        values = {
            "GRAYWIRE_LAUNCH": plan.job,
            "GRAYWIRE_LAUNCHER": "env",
            "GRAYWIRE_SUPERVISOR": f"{os.getpid()} {self.launcher}",
            "GRAYWIRE_SERVER": os.environ.get("GRAYWIRE_SERVER") or self.launcher,
            "WORLD_SIZE": world,
            "ROLE_WORLD_SIZE": world,
            "LOCAL_WORLD_SIZE": self.size,
            "GROUP_RANK": place,
            "GROUP_WORLD_SIZE": options.hosts,
            "ROLE_NAME": options.role,
            "MASTER_ADDR": plan.master[0],
            "MASTER_PORT": plan.master[1],
            "TORCHELASTIC_RUN_ID": options.rdzv_id,
            "TORCHELASTIC_RESTART_COUNT": plan.restarts,
            "TORCHELASTIC_MAX_RESTARTS": options.max_restarts or 0,
            "TORCHELASTIC_USE_AGENT_STORE": True,
            "TORCH_NCCL_ASYNC_ERROR_HANDLING": os.getenv("TORCH_NCCL_ASYNC_ERROR_HANDLING", 1),
        }
        if self.size > 1 and "OMP_NUM_THREADS" not in os.environ:
            values["OMP_NUM_THREADS"] = 1
        return {name: str(value) for name, value in values.items()}


def _reserve() -> socket.socket:
    """A port that the kernel gives to nobody else, and at which each job's store can still listen."""
    port = socket.socket()
    port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port.bind(("", 0))
    return port
