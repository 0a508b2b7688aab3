# The job's own frames as evidence, and probes that yield

This is being measured.
