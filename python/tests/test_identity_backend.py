"""Who is in a job that PyTorch's backend makes."""

import launchers


class TestBackend(launchers.Table):
    interface = "backend"
