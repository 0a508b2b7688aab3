# Resuming a framework from a save in memory

## The problem

Testers found nine bugs in `MemoryTrainer` and `MemoryStrategy`, of three kinds.

| Kind | Bugs |
|---|---|
| The save was made where the framework cannot go on without leaving work out | MS10, MS5, MS16, MS6, XS3 |
| The load asked for what new objects have, and not for what was saved | MS2, UR1 |
| The wrong one of the save and the framework's own checkpoints was chosen | MS12, NO1 |

The only tests lost one host at one step of a run that had no validation.

## Where to save

A save follows all the work of its step. Trainer calls `_maybe_log_save_evaluate` after each step and again after each epoch, so the save follows the last call.

Lightning has no hook that late. These were weighed by reading its loops, and only the last was built.

| Place | Why not |
|---|---|
| `on_train_batch_end`, unless a validation is due | The module's own hook and a plateau scheduler come after it. With `val_check_interval=1` nothing would be saved |
| `on_validation_end` | A restart steps through the epoch's end with no metrics, and the scheduler's step is still to come |
| The next batch's start | The loader has moved on |
| After each loop's `on_advance_end` | Chosen. Lightning stops there for `SIGTERM`, so its progress counters can describe that place. It is a private method, which the tests now pin |

Even from there, Lightning 2.6 does not go on as a calm run does, and the strategy makes up for these:

- It leaves out the resumed epoch's step of `ReduceLROnPlateau`, and has none of the last validation's metrics.
- Under `max_steps` it takes a finished epoch for unfinished.
- It passes a second time through the end of a batch after which it had validated.
- It tells a sampler the epoch after a stateful loader has drawn its order. The drawn test found that.
- A replayed step's `ModelCheckpoint` writes `NAME-v1.ckpt` beside its earlier file. The first drawn test failed 6 of 6 times, five of them on that alone.

These stay as in Lightning's own restart: a plain loader begins its epoch again, generators and an epoch's logged averages are not saved, and `on_train_epoch_start` is not called in mid-epoch.

## What to load

PyTorch's metadata lists a save's keys, and loading by that list was the first idea. But its flattening turns number keys into strings and drops empty tables, and `get_state_dict` drops whatever
an optimizer adds beside `state` and `param_groups`. So a save now has an outline: the first rank's state, pickled, with shapes for tensors. The list of keys serves only for older saves.
`set_state_dict` is avoided too, since it takes a blank step and drops the state of a parameter that is frozen at the start. Only the first FSDP still needs it.

The page's loop could not be mended with PyTorch's functions in a few lines. Pickling the optimizer's whole `state_dict` would put two thirds of a save on one rank, and is wrong under FSDP. So the loop
uses the same code, as `state_of` and `restore`.

## Which to load

A note in the folder names the checkpoint from which a run began, or Lightning's latest. It lists the saves that the folder had, and says nothing of any later one, so no crash can leave it outranking a newer save.
Saving at once after a rollback would have done that job too, but it writes a whole checkpoint at each start, and destroys the old run before the new one has made a step.

"Whichever is further" was a wrong guess in one case. A framework's own checkpoint may come before an evaluation that its restart then leaves out. Two of ten further draws lost an evaluation so, when no save
had yet been made. A save that is only a little behind such a checkpoint now wins.

## The test

A run is lost at every hook of every step in turn, each time with one host's memory, and must end with the weights, optimizer, checkpoints and best model of the plain framework's calm run.
A loss is an exception and new objects, so a drawn run takes 10 to 25 s of processor time. `DRAWS=16` draws more of them.
