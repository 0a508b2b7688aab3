"""Which hosts the next job runs on, and which may be drained. No host leaves with a last copy."""

import logging
from collections.abc import Collection

from graywire.run.plan import Plan, Rules, View

_log = logging.getLogger("graywire.run")

#: Copies that hosts have made within this time of each other are taken for those of one job.
_CLOCKS_DIFFER_S = 60
#: After so many failed jobs in a row, a smaller job is better than one with a host that is blamed.
_MOST_TRIES = 3


class Hosts:
    """The leader's judgement of the hosts, at one moment."""

    def __init__(self, plan: Plan, view: View, rules: Rules) -> None:
        self.view, self.rules = view, rules
        self.staying = {
            launcher: it
            for launcher, it in view.reports.items()
            if not (launcher in view.silent or it.is_leaving or launcher in plan.released)
        }
        followers = {it: report for it, report in self.staying.items() if it != view.leader}
        good = {way for it in followers.values() for way in it.good_ways}
        #: The ways that each host has lost. One that works for no follower is the leader's loss.
        self.lost = {it: good.intersection(report.lost_ways) for it, report in followers.items()}
        self.lost[view.leader] = {way for it in followers.values() for way in it.lost_ways} - good
        #: The snapshots of ``train`` fit only as many ranks as have made them.
        self.misfits = {
            launcher
            for launcher, it in self.staying.items()
            if plan.is_training and plan.ranks and it.size not in plan.ranks
        }
        self.spares = self.staying.keys() - set(plan.places) - self.misfits

    def name(self, launcher: str) -> str:
        report = self.view.reports.get(launcher)
        return report.name if report else f"the host at {self.view.contacts[launcher][1]}"

    def has_no_rail(self, launcher: str) -> bool:
        lost = self.lost.get(launcher, set()) - {0}
        return bool(lost) and len(lost) >= len(self.view.contacts[launcher]) - 2

    def sizes(self, plan: Plan) -> range:
        """Those that the next job may have. The snapshots of ``train`` fit only one."""
        if plan.is_training and plan.places:
            return range(len(plan.places), len(plan.places) + 1)
        sizes = range(self.rules.hosts, self.rules.most + 1)
        if (kept := self._kept_size()) in sizes and (
            kept <= len(self.staying) or not self.view.is_late
        ):
            return range(kept, kept + 1)
        return sizes

    def _kept_size(self) -> int:
        """How many hosts an earlier start's snapshot needs, or 0 if that is not known."""
        reports = [it for it in self.staying.values() if it.kept_step]
        if not reports or len({it.size for it in self.staying.values()}) > 1:
            return 0
        newest = max(reports, key=lambda it: it.kept_at)
        count, rest = divmod(newest.kept_ranks, newest.size)
        return 0 if rest else count

    def would_grow(self, plan: Plan) -> bool:
        has_room = len(plan.places) + 1 in self.sizes(plan) and self.rules.may_swap
        are_all_there = all(it in self.staying for it in plan.places) and not plan.done
        return has_room and are_all_there and self._has_spare(plan)

    def ready(self) -> int:
        """How many hosts the job has in reserve."""
        return sum(not self.has_no_rail(it) for it in self.spares)

    def way_among(self, places: tuple[str, ...]) -> int | None:
        """The first that none of these hosts has lost, if there is one."""
        lost = {way for it in places for way in self.lost.get(it, ())}
        return min(set(range(len(self.view.contacts[places[0]]) - 1)) - lost, default=None)

    def stranded(self, plan: Plan) -> str:
        """A host of the job that has lost every rail, if a spare could do without its copies."""
        if all(map(self.has_no_rail, self.spares)):
            return ""
        out = plan.keepers.keys() - self.staying.keys()
        hosts = [it for it in plan.places if self.has_no_rail(it)]
        is_needed = any(it in plan.keepers and _needs(plan, it, {*out, *hosts}) for it in hosts)
        return hosts[0] if hosts and not is_needed else ""

    def further_than(self, step: int, plan: Plan) -> tuple[str, ...]:
        """The hosts that may have all of a further snapshot, if no job has searched some of them."""
        found = [it for it, report in self.staying.items() if report.kept_step > step]
        found = [it for it in found if not any(self._dislike(plan, it))]
        found = sorted(found, key=lambda it: (-self.staying[it].kept_step, it))[: len(plan.places)]
        is_new = any(it in self.spares and not self.staying[it].has_served for it in found)
        return tuple(sorted(found)) if is_new and len(found) >= len(plan.places) - 1 else ()

    def drain(self, plan: Plan) -> Plan:
        """Grants one drain at a time, and releases hosts that the job and the quorum can spare."""
        wishes = [it for it, report in self.staying.items() if report.wants_drain]
        idle: list[str] = []
        for it in wishes:
            if it not in plan.places and it not in plan.keepers and self._can_spare({*idle, it}):
                idle.append(it)
        are_known = plan.keepers.keys() == set(plan.places) and plan.kept_by == plan.job
        may_drain = are_known and self._can_lose_one(plan)
        due = [it for it in wishes if may_drain and it in plan.keepers and not _needs(plan, it, ())]
        due = [it for it in due if self._can_spare({*idle, it})]
        # It is under way until a job has loaded the snapshot without that host.
        is_moving = plan.draining in plan.keepers and plan.draining not in plan.places
        return plan._replace(
            draining=plan.draining if is_moving or plan.draining in due else next(iter(due), ""),
            released=(*(it for it in plan.released if it in plan.roster), *idle),
        )

    def hands_over(self, plan: Plan) -> bool:
        """Whether a job outside ``train``, which has no snapshot to stop at, is to end for a drain."""
        wishes = {it: report for it, report in self.staying.items() if report.wants_drain}
        # A named run may be about to enter `train`, and to fetch that host's copies.
        due = {it for it, report in wishes.items() if it in plan.places and not report.kept_at}
        # Hosts that have a checkpoint's copies leave one at a time.
        due -= plan.keepers.keys() - {plan.draining}
        due = {it for it in due if self._can_spare({*(wishes.keys() & self.spares), it})}
        may_end = self.rules.may_swap and not (plan.is_training or plan.done)
        are_known = not plan.keepers or plan.kept_by == plan.job
        return bool(due) and may_end and are_known and self._can_lose_one(plan)

    def _can_spare(self, leaving: set[str]) -> bool:
        """Whether those that stay are a quorum, for whichever of them would lead."""
        rest = [report for it, report in self.staying.items() if it not in leaving]
        return len(rest) >= self.rules.quorum_if(any(it.breaks_ties for it in rest))

    def _can_lose_one(self, plan: Plan) -> bool:
        return len(plan.places) - 1 in self.sizes(plan) or self._has_spare(plan)

    def _has_spare(self, plan: Plan) -> bool:
        """Whether one would be preferred to a host that is being drained."""
        willing = (it for it in self.spares if not self.staying[it].wants_drain)
        return any(it not in plan.benched and not self.has_no_rail(it) for it in willing)

    def fill(self, plan: Plan, job: str) -> Plan:
        view, rules = self.view, self.rules
        stopped = {
            launcher
            for launcher, it in view.reports.items()
            if (it.restarts, it.job) == (plan.restarts, "")
        }
        unsearched = (k for k, it in self.staying.items() if it.kept_at and not it.has_served)
        if {*plan.places, *plan.keepers, *unsearched} - stopped - view.silent:
            return plan
        if plan.verdict and view.silent.isdisjoint(plan.places):
            return plan._replace(end=(1, plan.verdict))
        free = [it for it in self.staying if it in stopped and it not in self.misfits]
        missing = plan.keepers.keys() - set(free)
        if awaited := _awaited(plan, missing, missing & (view.silent - view.dead)):
            if awaited != plan.awaited:
                _log.warning(
                    "the last copies of the snapshot are on %s: waiting up to %g s",
                    " and ".join(map(self.name, awaited)),
                    rules.join_timeout,
                )
            return plan._replace(awaited=awaited)
        sizes = self.sizes(plan)
        is_short = len(free) < min(sizes)
        if is_short and (plan.places or len(free) < rules.hosts):
            return plan
        if not plan.places and (is_short or self._lacks_old_hosts(free)):
            if not plan.awaited:
                _log.warning(
                    "hosts that have this run's snapshots are missing: waiting up to %g s",
                    rules.join_timeout,
                )
            return plan._replace(awaited=("",))
        if any(_needs(plan, it, missing) for it in missing):
            if any(it.run != plan.run for it in self.staying.values()):
                # A launcher that has just come has yet to say what its host has.
                return plan
            plan = plan._replace(call=0)
        places = self._seat(plan, self._choose(plan, free, missing))
        is_poor = len(places) < max(sizes) or any(any(self._dislike(plan, it)) for it in places)
        if is_poor and len(free) < len(self.staying) - len(self.misfits):
            # A spare has yet to answer.
            return plan
        way = self.way_among(places) or 0
        master = view.contacts[places[0]][1 + way], view.reports[places[0]].port
        return plan._replace(
            recalled=(),
            job=job,
            places=places,
            ranks=tuple(view.reports[it].size for it in places),
            master=master,
            way=way,
            done=(),
            awaited=(),
            verdict="",
        )

    def _lacks_old_hosts(self, free: list[str]) -> bool:
        """Whether a named run is being resumed, and two hosts that have its copies may yet come."""
        times = [self.staying[it].kept_at for it in free]
        if not (newest := max(times)) or len(free) >= self.rules.size or self.view.is_late:
            return False
        return sum(it > newest - _CLOCKS_DIFFER_S for it in times) < self.rules.hosts - 1

    def _dislike(self, plan: Plan, it: str) -> tuple[int, ...]:
        """The reasons to do without a host, the weightiest first."""
        wants_drain = self.staying[it].wants_drain and it not in plan.keepers
        bench = plan.benched.index(it) + 1 if it in plan.benched else 0
        return self.has_no_rail(it), bench, it == plan.draining or wants_drain

    def _choose(self, plan: Plan, free: list[str], missing: set[str]) -> list[str]:
        dislikes = {it: self._dislike(plan, it) for it in free}
        out, placed = set(missing), set(plan.places)
        for it in sorted(free, key=dislikes.__getitem__, reverse=True):
            if it in plan.keepers and any(dislikes[it]):
                if _needs(plan, it, out):
                    dislikes[it] = ()
                else:
                    out.add(it)
        order = sorted(free, key=lambda it: self.staying[it].wish not in range(self.rules.most))
        order.sort(key=lambda it: -self.staying[it].size)
        # A launcher that is started again finds its host's copies.
        addresses = {self.view.contacts[it][1] for it in plan.keepers}
        order.sort(key=lambda it: (self.view.contacts[it][1] not in addresses, it not in placed))
        order.sort(key=lambda it: (it not in plan.keepers, -self.staying[it].kept_at))
        steps = {it: self.staying[it].kept_step for it in plan.recalled if it in dislikes}
        order.sort(key=lambda it: (dislikes[it], -steps.get(it, 0)))
        # A host that has only been blamed may be well, and stays until that has been tried.
        is_tried = plan.failures >= min(_MOST_TRIES, self.rules.max_restarts or _MOST_TRIES)
        failing = {it for it in plan.benched if is_tried or it not in placed}
        fit = [it for it in order if not (any(dislikes[it][::2]) or it in failing)]
        sizes = self.sizes(plan)
        return fit[: max(sizes)] if len(fit) > min(sizes) else order[: min(sizes)]

    def _seat(self, plan: Plan, chosen: list[str]) -> tuple[str, ...]:
        claims = [
            *((it, place) for place, it in enumerate(plan.places)),
            *((it, place) for it, (place, _) in plan.keepers.items()),
            *((it, self.staying[it].wish) for it in chosen),
        ]
        places, rest = [""] * len(chosen), dict.fromkeys(chosen)
        for it, place in claims:
            if it in rest and place is not None and 0 <= place < len(places) and not places[place]:
                places[place] = it
                del rest[it]
        others = iter(rest)
        return tuple(it or next(others) for it in places)


def _needs(plan: Plan, keeper: str, out: Collection[str]) -> bool:
    """Whether a piece may have its last copy on this host, once those that are ``out`` have gone."""
    partners = plan.keepers[keeper][1]
    if partners is None:
        return any(it != keeper for it in out)
    return any(it == keeper or it in out for it in partners)


def _awaited(plan: Plan, missing: set[str], may_return: set[str]) -> tuple[str, ...]:
    gone = missing - may_return
    if any(other != it and other in gone for it in gone for other in plan.keepers[it][1] or ()):
        # The snapshot is lost, whoever else comes back.
        return ()
    return tuple(sorted(it for it in may_return if _needs(plan, it, missing)))
