"""Times the exact sum of 8 x 256 MiB of `bf16` gradients on a GPU, beside `torch.sum`.

    kernel.py target/release/examples/speed

The gradients are a transformer's, after a short training on the bytes of this project's documents.
Each of the 8 is that of another batch.
"""

import subprocess
import sys
import tempfile
import timeit
from pathlib import Path

import torch
from torch import nn

WIDTH, LENGTH, ELEMENTS = 1024, 512, 128 << 20

torch.set_default_device("cuda")
torch.manual_seed(0)
documents = sorted(Path(__file__).parents[2].glob("docs/*.md"))
text = torch.tensor(list(b"".join(path.read_bytes() for path in documents)))
embed, place, head = nn.Embedding(256, WIDTH), nn.Embedding(LENGTH, WIDTH), nn.Linear(WIDTH, 256)
layer = nn.TransformerEncoderLayer(WIDTH, 16, 4096, 0.0, "gelu", batch_first=True, norm_first=True)
layers = nn.TransformerEncoder(layer, 11, nn.LayerNorm(WIDTH), enable_nested_tensor=False)
model = nn.ModuleList([embed, place, layers, head])
mask = nn.Transformer.generate_square_subsequent_mask(LENGTH)


def differentiate() -> torch.Tensor:
    """Sets the gradients to those of a new batch, and returns its loss."""
    batch = text[torch.randint(len(text) - LENGTH, (8, 1)) + torch.arange(LENGTH + 1)]
    with torch.autocast("cuda", torch.bfloat16):
        guesses = head(layers(embed(batch[:, :-1]) + place.weight, mask, is_causal=True))
        loss = nn.functional.cross_entropy(guesses.flatten(0, 1), batch[:, 1:].flatten())
    model.zero_grad()
    loss.backward()
    return loss.detach()


def gradients() -> torch.Tensor:
    differentiate()
    return torch.cat([it.grad.flatten() for it in model.parameters()])[:ELEMENTS].bfloat16()


optimizer = torch.optim.AdamW(model.parameters(), 1e-4, fused=True)
for _ in range(100):
    differentiate()
    optimizer.step()
print(f"loss {differentiate():.2f}")
terms = torch.stack([gradients() for _ in range(8)])
times = timeit.repeat(lambda: (terms.sum(0), torch.cuda.synchronize()), number=1, repeat=8)
least, median, most = (1e3 * it for it in sorted(times[1:])[::3])
print(f"torch.sum: {median:.3f}ms ({least:.3f}ms to {most:.3f}ms)")
with tempfile.NamedTemporaryFile() as file:
    terms.view(torch.uint8).cpu().numpy().tofile(file.name)
    sys.exit(subprocess.call([sys.argv[1], file.name]))
