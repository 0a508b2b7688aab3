# X3303: Of two signals that come together, one is lost

**State:** mended. W4's fix had brought it.

**How it showed.** SIGINT and SIGTERM came together while handlers had their stand-ins, and SIGTERM's handler never ran. And under a storm of pairs of signals whose handlers raise, 76 of 1,018 interrupted calls lost the second exception.

**Cause.** The first handler's exception was raised when the interpreter next ran, which was at the second handler's first line. And while handlers were being changed, only one exception was kept.

**Fix.** All are kept, and one is raised at each point, as Python does. They are held back while a stand-in runs its handler.

**Test.** `python/tests/test_shelter.py`, `test_a_handler_runs_though_an_earlier_one_has_raised` and `test_of_two_handlers_that_raise_together_neither_is_lost`.

**Cost.** None.
