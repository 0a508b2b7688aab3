"""Hosts are lost at seeded points, and return with old, empty, full or damaged memory.

Before each recovery an oracle reads the hosts' files, and says which step the job must go on from.
"""

import os
import random
import shutil

import pytest
from hosts import EVERY, Hosts, whole_steps

SEEDS = os.environ.get("SNAPSHOT_SEEDS", "1 2").split()
ROUNDS, SIZE, HOSTS = 14, 3, "ABCDE"
#: Where a rank dies, and how often it may pass there first. All but the first are within a snapshot.
TRAPS = {"step": 9, "piece": 12, "record": 2, "erase": 2, "erased": 2}


def spoil(hosts, host, chance):
    memory, how = hosts.path / host, chance.choice(["old", "old", "empty", "full", "damaged"])
    hosts.set_full(host, how == "full")
    if how == "empty":
        shutil.rmtree(memory, ignore_errors=True)
    dice = random.Random(chance.random())
    for file in memory.glob("*/*/*-*") if how == "damaged" else ():
        data = file.read_bytes()
        file.write_bytes(dice.choice([data, data[:-1], b"junk" + data[4:]]))
    return how


@pytest.mark.parametrize("seed", SEEDS)
def test_every_recovery_is_from_the_furthest_snapshot_whose_pieces_exist(tmp_path, seed):
    chance, hosts, story = random.Random(seed), Hosts(tmp_path, steps=150), []
    try:
        hosts.hold()
        hosts.start(HOSTS[:SIZE])
        since, expected = 0, None
        for _ in range(ROUNDS):
            hosts.until(lambda: all(hosts.steps_since(since, it) for it in range(SIZE)))  # noqa: B023
            firsts = {hosts.steps_since(since, it)[0] for it in range(SIZE)}
            assert firsts == {expected or 0}, story
            assert bool(hosts.events("start", since)) == (expected is None), story
            assert expected is not None or hosts.warnings("`start`", since), story

            victim, place = chance.randrange(SIZE), chance.choice(list(TRAPS))
            if hosts.is_full(hosts.places[victim]) and place in ("piece", "record"):
                # It would never write one.
                place = "erase"
            hosts.set_trap(victim, place, chance.randint(0, TRAPS[place]))
            hosts.let_go()
            hosts.await_death(victim)
            if is_restart := chance.random() < 0.5:
                hosts.stop()
            else:
                hosts.until(lambda: len(hosts.warnings("recovering", since)) == SIZE - 1)  # noqa: B023
            hosts.hold()

            # Unless a host was full, the others have the last snapshot that any rank saw commit.
            others = [tmp_path / it for it in hosts.places if it != hosts.places[victim]]
            reached = max(it[2] for it in hosts.events("step", since))
            if reached and not any(map(hosts.is_full, hosts.places)):
                committed = max((reached - 1) // EVERY * EVERY, expected or 0)
                assert max(whole_steps(others), default=-1) >= committed, story

            places = list(hosts.places)
            for rank in {victim, chance.randrange(SIZE) if is_restart else victim}:
                places[rank] = chance.choice(
                    [places[rank], *(it for it in HOSTS if it not in places)]
                )
                story.append((rank, place, places[rank], spoil(hosts, places[rank], chance)))
            expected = max(whole_steps(tmp_path / it for it in places), default=None)
            # A start that finds nothing is a new run, which is refused if it lacks the room.
            for host in places * (is_restart and expected is None):
                hosts.set_full(host, False)
            since = len(hosts.events())
            story.append(("restart" if is_restart else "replacement", reached, expected))
            if is_restart:
                hosts.start(chance.sample(places, SIZE))
            else:
                hosts.replace(victim, places[victim])
        hosts.let_go()
        assert hosts.job.results() == [True] * SIZE
        assert hosts.steps_since(since)[0] == (expected or 0), story
        print(*story, sep="\n")
    finally:
        hosts.stop()
