# A rig for agents at size

## The question

The design in which both ends of a link count its frames had never run among many real ranks. Before 65 machines are borrowed for 4,096, nine of them can show whether the rig works where it will run: do 16 agents fit beside 64 ranks on eight cores, do their frames stay out of the tunnels, and do trains cross those whole?
