"""The ranks' inputs and their true sum, which every library is given alike.

A *table* is a file of `f32` rows: one period of each rank's input, then their true sum rounded once
to the case's type, then how far an inexact sum may be from that. A call repeats its row from a new
offset.
"""

import math
from pathlib import Path

import torch
from torch import Tensor

#: It is prime, so no piece that is out of place looks right.
PERIOD = 65521
#: Each type, and the bits of its mantissa.
DTYPES = {"bf16": (torch.bfloat16, 8), "f32": (torch.float32, 24)}
#: `binades` is even over 16 of them, and `wide` over all in which no sum overflows.
KINDS = ("binades", "cauchy", "wide", "model")


def write_table(path: Path, kind: str, dtype: str, ranks: int) -> None:
    torch.manual_seed(1)
    narrow, bits = DTYPES[dtype]
    terms = _draw(kind, ranks).to(narrow).double()
    truth = torch.tensor([_round_once(it, bits) for it in terms.T.tolist()], dtype=torch.float64)
    slack = 2 * ranks / 2**bits * terms.abs().sum(0)
    torch.vstack([terms, truth, slack]).float().numpy().tofile(path)


def _draw(kind: str, ranks: int) -> Tensor:
    shape = ranks, PERIOD
    if kind == "model":
        return _gradients(ranks)
    if kind == "cauchy":
        return torch.empty(shape).cauchy_()
    least, beyond = (-134, 127 - ranks.bit_length()) if kind == "wide" else (-12, 4)
    sizes = (torch.rand(shape) + 1) * 2.0 ** torch.randint(least, beyond, shape).double()
    return sizes * (torch.randint(0, 2, shape) * 2 - 1)


def _gradients(ranks: int) -> Tensor:
    """Runs from all over distilgpt2's gradient, for which each rank reads other pages of a manual."""
    from pydoc_data.topics import topics

    from transformers import AutoModelForCausalLM, AutoTokenizer

    name, run = "distilbert/distilgpt2", 1024
    model = AutoModelForCausalLM.from_pretrained(name)
    tokens = AutoTokenizer.from_pretrained(name)(" ".join(" ".join(topics.values()).split()))
    rows = []
    for batch in torch.tensor(tokens.input_ids).unfold(0, 512, 512)[:ranks]:
        model.zero_grad()
        model(batch.view(4, -1), labels=batch.view(4, -1)).loss.backward()
        whole = torch.cat([it.grad.flatten() for it in model.parameters() if it.grad is not None])
        rows.append(whole.unfold(0, run, len(whole) // (PERIOD // run + 1)).flatten()[:PERIOD])
    return torch.stack(rows)


def _round_once(terms: list[float], bits: int) -> float:
    """A sum is a multiple of the least subnormal, so only its mantissa needs rounding."""
    total = math.fsum(terms)
    mantissa, exponent = math.frexp(total)
    scaled = math.ldexp(mantissa, bits)
    # What `fsum` lost decides a seeming tie.
    if scaled % 1 == 0.5:
        lost = math.fsum([*terms, -total])
        scaled += math.copysign(0.25, lost) if lost else 0
    return math.ldexp(round(scaled), exponent - bits)


class Table:
    def __init__(self, path: Path, dtype: str, is_exact: bool) -> None:
        self.dtype = DTYPES[dtype][0]
        rows = torch.frombuffer(bytearray(path.read_bytes()), dtype=torch.float32).view(-1, PERIOD)
        self._terms, self._truth = rows[:-2].to(self.dtype), rows[-2].to(self.dtype)
        self._slack = None if is_exact else rows[-1]

    def fill(self, tensor: Tensor, offset: int, rank: int) -> None:
        row = self._terms[rank].roll(-offset)
        for part in tensor.split(PERIOD):
            part.copy_(row[: len(part)])

    def wrong(self, tensor: Tensor, offset: int, sender: int | None = None) -> int:
        """How many elements are not the sum, or not the input of `sender`."""
        truth = (self._truth if sender is None else self._terms[sender]).roll(-offset)
        parts = tensor.split(PERIOD)
        if sender is not None or self._slack is None:
            right = (it == truth[: len(it)] for it in parts)
        else:
            truth, slack = truth.float(), self._slack.roll(-offset)
            right = ((it.float() - truth[: len(it)]).abs_() <= slack[: len(it)] for it in parts)
        return len(tensor) - sum(int(it.count_nonzero()) for it in right)
