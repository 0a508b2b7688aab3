# What a recovery has cut in two

## The problem

`recover` takes DDP's hooks off the parameters, so a backward pass from before it sums nothing ([NB4](bugs/NB4-a-backward-pass-after-recover-is-not-summed.md)).
An optimizer whose step failed may have written a part of it ([NB5](bugs/NB5-zero-takes-a-failed-step-twice.md)). Two fixes of each were broken by the next tester, since each had to
recognise something: the tensors in an output, a write by its version, or a class by its name. What was not recognised went unguarded. Now what is not recognised is refused.

## Old graphs

| Option | Why not |
|---|---|
| A hook on each parameter | Built first. Old and new graphs share it ([FD3](bugs/FD3-the-guard-on-parameters-fails-both-ways.md)) |
| Mark DDP's outputs | Built second. It misses what DDP cannot see into, and compiled passes ([FG1](bugs/FG1-some-old-graphs-carry-no-mark.md)) |
| Give each parameter a new `AccumulateGrad`, and have the old one raise | Not built. It would silently drop the hooks that others have on the old node, and a reentrant checkpoint would reach the new one |
| Look for old nodes as each backward pass begins | Not built. Every later step would pay for a walk, and nodes are numbered by thread |
| **The recovery finds the graphs** | Chosen |

A backward pass begins at a tensor, and every tensor refers to its class. So `gc.get_referrers` gives all of them, and their graphs are walked once. A node raises if it feeds a parameter that
a DDP has wrapped, or if it is a Python function that leads to one. A healthy step now does nothing at all.

Any other Python function may build more graph, as a reentrant checkpoint does. To refuse them all stopped unrelated models ([GA14](bugs/GA14-recover-refuses-graphs-that-no-ddp-has-touched.md)), and a list of harmless ones
could not tell two checkpoints apart. So such a node sets a mark in autograd's state of its thread, which the passes that it begins inherit on any device, and a hook on the wrapped parameters raises under that mark.

The search took 0.10, 0.10 and 0.10 s of processor time among 470,000 objects, with Transformers loaded and a graph of 500 layers, on a shared machine. Under `graywire.run` the imports are frozen, and are not searched.
A tensor that only C++ holds is missed, and so is one that the program has itself frozen between its two passes.

## Updates

**A step that began and did not end is half made.** The one exception is known code: the optimizers of `torch.optim` write nothing before their closure first returns.

- To spare any step whose parameters kept their versions was the second fix. `.data` and fused kernels raise none, before a closure or after it ([FG3](bugs/FG3-a-step-that-fails-after-its-closure-is-spared.md)).
- PyTorch runs no hooks for a class that skips its base's constructor. `Optimizer.__init_subclass__` now wraps every `step`, before a scheduler can bind it ([FD12](bugs/FD12-a-scheduler-hides-a-step-from-the-guard.md)).
  It is still missed if the scheduler is older than the backend's import, or if the wrapper is no `Optimizer`. To its inner optimizer that is a program's own call after a whole step.
- **A wrong guess:** that compiled steps had to be spared, since looking breaks their graph. A compiled step with a call was taken twice. And the graph was broken anyway, by PyTorch for its own optimizers and by the guard on FSDP2's gradients
  for the rest. With the exception and without, Adam had one graph of 38 operators. A program's own step is one graph too, but [cannot be part of a larger one](bugs/GA20-the-hooks-keep-an-optimizer-from-being-compiled.md).
- **Another:** that a step with no learning rate is the one by which PyTorch makes a template's state. Real steps have none too ([GA12](bugs/GA12-a-step-with-no-learning-rate-is-taken-twice.md)), so its caller is looked for.

A load lifts the refusal, also from an optimizer that has no other parameters, so a wrapper and what it wraps need not be told apart.

## A template that cannot be handed on

A half-made state must not be copied to a replacement or saved ([FD10](bugs/FD10-a-half-made-state-is-handed-on.md)), but `dcp.load` needs it as a template ([FG2](bugs/FG2-a-refused-optimizer-gives-no-template.md)).
NaNs in its tensors were weighed, but a save of those would succeed over a good checkpoint, and plain SGD has no tensors. So one setting, usually the learning rate, is replaced by a number that cannot be pickled or copied.
A checkpoint overwrites it, and every other use raises.
