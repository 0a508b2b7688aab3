"""``python -m graywire.run``: a launcher with torchrun's flags, warm restarts and spare hosts.

| Module | |
|---|---|
| ``options`` | The command line |
| ``forker`` | The process that has imported PyTorch, and forks the ranks |
| ``preload`` | What may be imported before the forks |
| ``script`` | How a fork becomes the process that torchrun would have started |
| ``link`` | The sockets, and the key |
| ``copies`` | What this host has of the run's snapshots, and their end |
| ``saves`` | Takes this host's checkpoints in memory to their folders |

The rest is a state machine. It is given the time, messages and the ranks' words, and does no I/O:

| Module | |
|---|---|
| ``launcher`` | One launcher's life, and its exit |
| ``host`` | This host's ranks, and what it reports of them |
| ``peers`` | Which launchers are there, and which messages are fresh |
| ``agreement`` | How they choose a leader, commit plans and hold their leases |
| ``plan`` | What reports and plans say |
| ``decisions`` | When the leader ends a job, or the run |
| ``places`` | Which hosts it gives the next job, and which it drains |
"""
