"""``python -m graywire.run``: a launcher with torchrun's flags, warm restarts and spare hosts.

| Module | |
|---|---|
| ``options`` | The command line |
| ``forker`` | The process that has imported PyTorch, and forks the ranks |
| ``script`` | How a fork becomes the process that torchrun would have started |
| ``host`` | This host's ranks, and what it reports of them |
| ``peers`` | How the hosts' launchers find each other, choose a leader and hold their leases |
| ``plan`` | What the leader decides from the reports |
"""
