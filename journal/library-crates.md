# The library's crates

## The problem

The `graywire` crate had 21,000 lines, and eight jobs besides driving the engine. Its files no longer imported each other in a circle, but its folders did:
`watch/` and `join/` posted to the driver's inbox, `shm/` took `Process` from `join/`, and `join/` and `control/` each used a file of the other.

## What was chosen

| Knot | What untied it |
|---|---|
| Nearly every part used the clock, the error, `fork`, `host`, local sockets and `Process` | They are the lowest crate, `os` |
| Watchers posted the driver's own input, which also holds requests | The inbox is generic. Watchers post a `Sighting`, which the driver's input is made from |
| `join/place.rs` makes the driver's inbox, and sorts the log into it | It moved to `driver/` |

`settings`, `shm`, `net`, `join`, `control`, `watch` and `doctor` then moved whole. The public names of `graywire` are the same, and no test's assertions changed.
The digest that names a build lists its crates, and now has the eight new ones. Without them, ranks whose sockets or handshakes differ could have joined one job.

## What was not

- A callback in place of `Sighting` would have saved one conversion. The watchers' tests read a real inbox, and would have had to change with the code that they guard.
- `connections/` and `machine/` stay, since both use the driver's log and its inbox.

## What it costs

Names that were private are now public between these crates, so the compiler no longer reports one that falls out of use. Five of the crates are excused from the lint
that asks for a comment on every public name. Release builds optimise across crates, so we expect no change of speed; the split was not timed by itself.
