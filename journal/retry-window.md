# One window for a server's retries

## The question for real machines

Does the window let a job step where eight servers share each machine's tunnel, and what does it then send? One machine has no such tunnel, and no server that waits for its core.
