"""The program that all ranks run, and what each of its calls must give."""
import functools, random, zlib

from recovery.oracle import given

COUNT = 61  # Of every sum and message, so that only the library can keep one apart from another.


def groups(rank, size):
    """The members of a rank's communicators, the parent first. The job is a grid of two columns."""
    return {"job": list(range(size)), "column": list(range(rank % 2, size, 2)), "row": [rank - rank % 2, rank - rank % 2 + 1]}


@functools.lru_cache(64)
def program(seed, step):
    """A step's (verb, communicator) pairs, drawn anew every 6 steps. Each message goes round a ring, and is received later in its step."""
    dice = random.Random(f"{seed} program {step // 6}")
    calls = [("sum", dice.choice(["job", "column", "column", "row", "row"])) for _ in range(dice.randint(1, 3))]
    for on in dice.sample(["job", "column", "row"], dice.choice([0, 0, 1, 2])):
        calls.insert(at := dice.randint(0, len(calls)), ("send", on))
        calls.insert(dice.randint(at + 1, len(calls)), ("receive", on))
    return calls


def words(seed, meant, rank, count=COUNT):
    return given(seed, meant, rank, "all_reduce", count, 0)


def result(seed, size, act):
    """The digest of the sum, or of the message, that is meant for that step and that place in it."""
    members = groups(act["rank"], size)[act["on"]]
    senders = members if act["verb"] == "sum" else [members[members.index(act["rank"]) - 1]]
    return zlib.crc32(sum(words(seed, act["meant"], rank) for rank in senders))
