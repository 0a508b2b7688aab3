"""A small transformer and a task for it, shared by the training examples."""

import argparse
import hashlib

import torch
import torch.distributed as dist
from torch import nn

VOCABULARY, CONTEXT, BATCH = 64, 16, 4


class Transformer(nn.Module):
    def __init__(self, width: int, layers: int = 2) -> None:
        super().__init__()
        self.tokens = nn.Embedding(VOCABULARY, width)
        self.places = nn.Embedding(CONTEXT, width)
        self.blocks = nn.ModuleList(
            nn.TransformerEncoderLayer(width, 4, 4 * width, dropout=0.1, batch_first=True)
            for _ in range(layers)
        )
        self.head = nn.Linear(width, VOCABULARY)

    def forward(self, text: torch.Tensor) -> torch.Tensor:
        hidden = self.tokens(text) + self.places(torch.arange(CONTEXT))
        mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT)
        for block in self.blocks:
            hidden = block(hidden, mask, is_causal=True)
        return self.head(hidden)


def loss_at(model: nn.Module, step: int) -> torch.Tensor:
    """The loss in continuing arithmetic progressions.

    The data and the dropout depend only on the step and the rank, so a retry repeats them exactly.
    """
    torch.manual_seed(step * dist.get_world_size() + dist.get_rank())
    first, stride = torch.randint(VOCABULARY, (BATCH, 1)), torch.randint(1, 3, (BATCH, 1))
    text = (first + stride * torch.arange(CONTEXT + 1)) % VOCABULARY
    return nn.functional.cross_entropy(model(text[:, :-1]).flatten(0, 1), text[:, 1:].flatten())


def replica(width: int) -> tuple[nn.Module, torch.optim.Optimizer]:
    """The model under DDP, and its optimizer."""
    torch.manual_seed(0)
    model = nn.parallel.DistributedDataParallel(Transformer(width))
    return model, torch.optim.AdamW(model.parameters(), lr=3e-3)


def learn(model: nn.Module, optimizer: torch.optim.Optimizer, step: int) -> None:
    loss = loss_at(model, step)
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    if dist.get_rank() == 0:
        say(f"step {step} loss {loss.item():.3f}")


def digest(weights) -> str:
    return hashlib.sha256(b"".join(w.detach().numpy().tobytes() for w in weights)).hexdigest()


def say(line: str) -> None:
    """Prints in one write, so that the lines of different ranks do not mix."""
    print(f"{line}\n", end="", flush=True)


def parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--width", type=int, default=64)
    return parser
