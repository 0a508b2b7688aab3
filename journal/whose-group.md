# A group belongs to the store that it was given

At `7b8df9d9` the backend guessed a group's job from two signs. The first group that listed no ranks was the default group, and any group that listed ranks was a subgroup of that one.
[LD14](bugs/LD14-a-side-group-passes-for-the-default.md) had patched one order of making groups, and the other order still summed two jobs together ([GP1](bugs/GP1-a-group-joins-another-stores-job.md)).
Gloo has no such cases, since its only idea of a group is the processes that meet at a store.

| Option | For | Against |
|---|---|---|
| Every group meets at its store and starts an engine, as on Gloo | No decision at all | An engine, ports and a store for each subgroup. Recovery and `new_group` would need PyTorch's store, which dies with rank 0 |
| Write a mark in the default group's store, and look for it | It sees through two connections to one store | The same need for PyTorch's store in every `new_group` |
| Derive a group if the default group's store is anywhere under its own | It does not count PyTorch's prefixes | A side group under a prefix of that store would be a subgroup |
| **Derive it if it was given that very store, and lists ranks. Otherwise start a job at its store** | It asks no store anything. If PyTorch changed its prefixes, subgroups would be slow and still right, and a test would say so | It relies on there being two prefixes |

Only the last was built. It is all in `python/graywire/torch/_ownership.py`.

The launcher may name only the default group's job, so the backend must still know that group. PyTorch 2.8 gives it the same options as a side group, and a store that the caller brings has no telling prefix.
So the backend looks for `init_process_group` on the stack. Recovery had also taken the oldest group for the default one, and now puts the default group first whatever its age.

A group at the default group's store whose rank or size contradicts its list is refused. Gloo would number it by the rank that it was given. Here the members could not all tell that it is no subgroup, since the contradiction may show on only some.

## How it was tested

`python/tests/drawn_groups.py` draws programs for four processes. They make, use and destroy default groups of any members on either backend, subgroups, and side groups. A side group has a store of its own, a prefix of a shared one,
another group's store or a prefix of that, and may list ranks that mean nothing. In a third of the programs the launcher names the job. Each runs on Gloo and on Graywire, and both must find the members that were drawn.

| Build | Programs that fail |
|---|--:|
| `7b8df9d9`, with timeouts of 5 s | 7 of the first 12 |
| With the rule, on PyTorch 2.16 | 0 of 600 |
| With the rule, on PyTorch 2.8 | 0 of 130 |
| With the rule, on PyTorch 2.14 | 0 of 12 |
