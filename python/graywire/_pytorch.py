"""The backend's name, and what it needs of the PyTorch that is installed."""

import re

NAME = "graywire"
OLDEST_TORCH = (2, 8)


def devices() -> list[str]:
    """Whether there is a GPU is not asked, since a process that has asked can no longer fork."""
    import torch

    return ["cpu", "cuda"] if torch.backends.cuda.is_built() else ["cpu"]


def torch_version() -> tuple[int, ...]:
    import torch

    return tuple(int(part) for part in re.findall(r"\d+", torch.__version__)[:2])


def check_torch() -> None:
    import torch

    if torch_version() < OLDEST_TORCH:
        oldest = ".".join(map(str, OLDEST_TORCH))
        raise ImportError(
            f"Graywire needs PyTorch {oldest} or newer, but {torch.__version__} is installed."
        )
