# Z4001: A load changed a view's strides or a parameter's class, and `train` ended with other bits

**State:** mended.

**Found by.** 27 new scripts of common recipes, most of which put something in a declared dictionary after the rehearsal. Three ended with other bits and no error.
Twelve more were refused only in a recovery, and not in a run with no fault.

**Cause.** A slice of a tensor or an array came back dense, so a later sum over the slice was rounded otherwise. A `Parameter` came back as a plain tensor. The check after a load compared neither.
That check also ran only in the rehearsal and in recoveries, although any step may put anything in a dictionary.

**Fix.** Tensors in such objects keep their strides, alignment and class. The check compares strides and classes, so an array with gaps is refused.
Every snapshot now loads the declared dictionaries, lists, dataclasses and namespaces, makes that check, and puts the old members back. A declared tensor that has joined autograd's graph is refused too.

**Cost.** One more copy and digest of those containers at each snapshot. That has not been timed. Modules and optimizers are not copied.

**Test.** `python/tests/test_train_recipes.py`.

**What is left.** An optimizer's state, and an object with its own `load_state_dict`, are loaded only in the rehearsal and in recoveries.
