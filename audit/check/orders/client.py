"""One rank: python -m orders.client FOLDER. It makes the one call that each move asks of it, and keeps every communicator that it has had."""
import json, os, time

import numpy as np

from recovery import client
from recovery.client import Act, board, deadline, folder, job, join_timeout, me, size


def enter(comms, comm):
    comms.pop(comm.members, None)
    comms[comm.members], board[me, 2], board[me, 1] = comm, sum(1 << rank for rank in comm.members), time.monotonic()


def obey(comms, move):
    """`comms` has its communicators by their members, with the one that it last joined at the end."""
    members, about = tuple(move["members"]), dict(order=move["number"], launch=os.environ["GRAYWIRE_LAUNCH"])
    whole, latest = comms[tuple(range(size))], [*comms.values()][-1]
    if move["verb"] == "sum":
        array = np.array([move["number"] << 8 | 1 << me])
        act = Act("sum", deadline, key=[f"{latest.members}", move["number"]], label=None, members=latest.members, **about)
        act.end(lambda: latest.start.all_reduce(array).wait(), lambda: {"got": int(array[0])})
    elif move["verb"] == "shrink":
        parent = latest if move["nested"] and set(members) < set(latest.members) else whole
        act = Act("shrink", join_timeout, side=members, parent=parent.members, **about)
        if act.end(lambda: parent.shrink({server for rank, server in zip(parent.members, parent.servers) if rank not in members}), lambda: {"members": hasattr(act, "value") and act.value.members}):
            enter(comms, act.value)
    elif members in comms:
        if Act(move["verb"], join_timeout, among=members, **about).end(comms[members].recover if move["verb"] == "recover" else lambda: comms[members].resync(0)):
            enter(comms, comms[members])


if __name__ == "__main__":
    origin = world = client.join()
    while job["subgroup"] and origin is world:
        if (act := Act("subgroup", join_timeout + 0.4, joins=True)).end(lambda: world.subgroup("all", range(size))):
            origin = act.value
    enter(comms := {}, origin)
    while True:
        if os.path.exists(path := f"{folder}/move{me}"):
            obey(comms, json.load(open(path)))
            os.unlink(path)
        time.sleep(0.002)
