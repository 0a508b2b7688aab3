"""The Rust library's all-reduces, under the names of Python's communicator. rust/ passes them on, and adds nothing but copies."""
import ctypes, functools, json, os, random, types

import graywire

DTYPES = ["<f8", "<f4", "<f2", "<u2", "<i8", "<i4", "<i2", "|i1", "|u1"]  # The fourth is bfloat16.
OPS = ["sum", "avg", "product", "min", "max", "and", "or", "xor"]


@functools.cache
def library():
    binding = ctypes.CDLL(os.environ["BINDING"])
    binding.ask.restype = ctypes.c_char_p
    return binding


def ask(*words):
    answer = json.loads(library().ask(" ".join(map(str, words)).encode()))
    if isinstance(answer, dict):
        raise getattr(graywire, answer["error"])(*answer["args"])
    return answer


def init(deadline, variables):
    os.environ.update(variables, GRAYWIRE_DEADLINE=str(deadline))
    return Communicator(*ask("init"))


class Communicator:
    def __init__(self, number, rank, members, is_replacement):
        self.number, self.rank, self.members, self.size, self.is_replacement, self.failure = number, rank, members, len(members), is_replacement, None
        self.start = types.SimpleNamespace(all_reduce=self.start_all_reduce)

    def ask(self, verb, *words):
        try:
            return ask(verb, self.number, *words)
        except (graywire.StepFailed, graywire.Fenced) as error:
            self.failure = error
            raise

    @property
    def calls(self):
        return self.ask("calls")

    def recover(self, verb="recover", *words):
        self.ask(verb, *words)
        self.failure = None

    def resync(self, step):
        self.recover("resync", step)

    def acknowledge(self):
        return [graywire.FencedCall(*call) for call in self.ask("acknowledge")]

    def subgroup(self, name, members):
        return Communicator(*self.ask("subgroup", name, *members))

    def all_reduce(self, array, op):
        """Rust has no call that recovers first. If that times out here, the call is made all the same, and is counted."""
        if isinstance(self.failure, graywire.StepFailed):
            try:
                self.recover()
            except graywire.TimedOut:
                pass
        self.reduce(random.choice(["borrowed", "shared", "shared"]), array, op)

    def start_all_reduce(self, array, op):
        self.reduce("start", array, op)
        return types.SimpleNamespace(wait=lambda: self.reduce("finish", array, op))

    def reduce(self, how, array, op):
        self.ask(how, DTYPES.index(array.dtype.str), OPS.index(op), array.ctypes.data, len(array))
