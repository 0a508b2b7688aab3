# S6: Another user can make jobs deaf to the agent

**State:** mended.

**How it showed.** After 512 idle connections to the agent's socket, no new job obeyed a verdict. A user who took that name, or a port, kept
the agent from starting.

**Cause.** A full agent dropped the newest subscriber, and any failure to bind ended it.

**Fix.** It drops the oldest of the user who has most, and says so. If its name is taken it listens under a random one, which ranks look
for. It runs without a port that is taken, and takes each back when it is free.

**Test.** `tools/cli/tests/agent/strangers.rs`: `another_user_s_connections_crowd_out_no_job` and
`another_user_who_has_its_name_and_ports_keeps_no_agent_from_serving`.

**Cost.** A rank with no agent reads the list of sockets once a second, for at most 0.1% of its time. While the UDP port is taken, nothing
can be submitted.
