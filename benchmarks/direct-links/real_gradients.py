#!/usr/bin/env python3
"""Exact and ordered sums of a real model's gradients, on links that are the limit.

    real_gradients.py --shape 2x8 --cores 8 --nics 8 --mbits 200

It first trains distilgpt2 in `bf16` for a few steps, in which each rank has its own text, and keeps
runs from all over each rank's next gradient. Hosts are the race's network namespaces, and every sum
is checked. It needs root and `transformers`, and downloads the model.

  ms      the time for each bucket of 25 MiB
  bytes   what a host's NICs sent, with headers and probes, over the least that a sum needs
  full    those bytes over what the links could have sent in the call's time
"""

import argparse
import json
import os
import statistics
import sys
import time
from pathlib import Path

import torch
from torch import Tensor

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "race"))
from case import Case, parse_shape
from entrants import Job
from hosts import Hosts, run_as_root, track_options
from interfaces import PyTorch
from rank import sent_bytes

_MODEL = "distilbert/distilgpt2"
_CASE = Case.parse("bf16:25M")
_TRAINING_STEPS = 3
#: Each rank's batch, in sequences and their tokens.
_BATCH = 4, 128
_RUN_ELEMENTS = 1 << 16


def write_gradients(folder: Path, ranks: int) -> None:
    """Writes a file for each rank, and then their sum and the sum of their sizes."""
    from pydoc_data.topics import topics

    from transformers import AutoModelForCausalLM, AutoTokenizer

    torch.manual_seed(1)
    model = AutoModelForCausalLM.from_pretrained(_MODEL, dtype=torch.bfloat16).train()
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)
    text = " ".join(" ".join(topics.values()).split())
    tokens = torch.tensor(AutoTokenizer.from_pretrained(_MODEL)(text, verbose=False).input_ids)
    sequences = tokens.unfold(0, _BATCH[1], _BATCH[1])

    def backward() -> None:
        batch = sequences[torch.randint(len(sequences), _BATCH[:1])]
        (model(batch, labels=batch).loss / ranks).backward()

    for _ in range(_TRAINING_STEPS):
        for _ in range(ranks):
            backward()
        optimizer.step()
        optimizer.zero_grad()
    runs = _CASE.size_bytes // 2 // _RUN_ELEMENTS
    totals = torch.zeros(2, runs * _RUN_ELEMENTS, dtype=torch.float64)
    for rank in range(ranks):
        backward()
        whole = torch.cat([it.grad.flatten() for it in model.parameters() if it.grad is not None])
        kept = whole.unfold(0, _RUN_ELEMENTS, len(whole) // runs)[:runs].flatten()
        torch.save(kept.clone(), folder / str(rank))
        totals += torch.stack([kept, kept.abs()])
        optimizer.zero_grad()
    torch.save(totals.float(), folder / "totals")


def count_wrong(result: Tensor, folder: Path, ranks: int) -> int:
    """An exact sum is rounded once, and an ordered one at most once for each rank."""
    truth, sizes = torch.load(folder / "totals", mmap=True)
    slack = truth.abs() if os.environ["GRAYWIRE_SUM"] == "exact" else ranks * sizes
    return len(result) - int(((result - truth).abs_() <= slack / 255).count_nonzero())


def rank_main(folder: Path, buckets: int) -> None:
    torch.set_num_threads(1)
    api = PyTorch("graywire")
    gradient, samples = torch.load(folder / str(api.rank)), []
    for _ in range(sum(_CASE.calls)):
        results = [gradient.clone() for _ in range(buckets)]
        api.barrier()
        sent = sent_bytes()
        api.barrier()
        start = time.perf_counter()
        api.call("buckets" if buckets > 1 else "all_reduce", results, None)
        seconds = time.perf_counter() - start
        api.barrier()
        sent = sent_bytes() - sent
        errors = sum(count_wrong(it, folder, api.size) for it in results)
        samples.append([seconds * 1e6 / buckets, sent / buckets, errors])
    mine = torch.tensor(samples, dtype=torch.float64)
    times, sent_each, wrong = api.gather(mine.flatten()).view(api.size, -1, 3).unbind(2)
    timed = slice(_CASE.calls[0], None)
    row = {
        "samples_us": times.amax(0)[timed].tolist(),
        "wire_bytes": sent_each[:, timed].mean().item(),
        "wrong": wrong.sum().item(),
    }
    if api.rank == 0:
        print(json.dumps({"in_place": row}), flush=True)
    api.close()


def main(args: argparse.Namespace) -> None:
    shape = parse_shape(args.shape)
    rates = args.mbits * args.nics if len(args.mbits) == 1 else args.mbits
    with Hosts(len(shape), args.cores, args.nics, args.mtu, rates) as hosts:
        folder = (args.keep or hosts.folder) / f"gradients-of-{sum(shape)}"
        if not (folder / "totals").exists():
            folder.mkdir(parents=True, exist_ok=True)
            write_gradients(folder, sum(shape))
        print(f"{'':24}{'ms':>9}{'bytes':>9}{'full':>9}{'over ordered':>14}")
        for python in [sys.executable, *(str(it / "bin" / "python") for it in args.baseline)]:
            print(python)
            ordered_bytes = 0.0
            for mode in "ordered", "exact":
                job = Job(hosts, shape, mode, "ordinary", None, patience_s=600)
                (result,) = job.ranks(
                    [python, __file__, "--rank-of", str(folder), str(args.buckets)]
                )
                sent = result.wire_bytes or 0
                ordered_bytes = ordered_bytes or sent
                full = sent * 8 / sum(rates) / statistics.mean(result.samples_ms) / 1e3
                cells = f"{result.ms:9.4g}{sent / _CASE.least_bytes(shape):9.3f}{full:9.1%}"
                print(f"  {mode:22}{cells}{sent / ordered_bytes:14.3f}", flush=True)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--rank-of"]:
        rank_main(Path(sys.argv[2]), int(sys.argv[3]))
        sys.exit()
    parser = track_options(__doc__)
    parser.set_defaults(nics=8, mbits=[200])
    parser.add_argument("--shape", default="2x8", help="hosts x ranks a host")
    parser.add_argument("--cores", type=int, default=8, help="for each host")
    parser.add_argument("--buckets", type=int, default=1, help="how many start at once")
    parser.add_argument("--keep", type=Path, help="a folder in which gradients outlast the run")
    run_as_root(parser, main)
