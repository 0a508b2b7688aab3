# ST16: A rootless container ignores root's agent

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** A job in a user namespace on the host's network stayed on a NIC that root's agent had condemned.

**Cause.** There root appears as user 65534, as does every other user, and anyone may take an abstract socket's name.

**Options.** To believe 65534 would let any user take a job's links out. A socket under `/run` needs a mount in each container. Descriptors as proof would have one side take files from strangers, whose closing can block.

**Fix.** The agent listens on a second, random name, and binds a raw socket to the address of loopback that the name ends in. That takes `CAP_NET_RAW` over the host's network, and anyone can see it in `/proc/net/raw`.
A rank believes a listener whose user it cannot tell if that socket is listed both before and after it connects.

**Test.** `a_rootless_container_believes_roots_agent_and_no_other_users`, in `tools/cli/tests/network/users.rs`.

**Cost.** Two more descriptors in the agent. Such a job also believes another user's agent that has `CAP_NET_RAW`, and so could forge its frames anyway. An agent of the last release is still not believed.
