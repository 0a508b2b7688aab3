"""Sound scripts are taken, and unsound ones are refused before they can give other bits."""

import os
import sys
import types

import pytest
import torch
import torch.distributed as dist
from plain_loop import Trial
from test_train_internals import fitting, layers
from torch import nn

from graywire.torch import Run

pytestmark = pytest.mark.filterwarnings("ignore")
TASKS = ["code", "math", "news"]


def as_from_a_set(words):
    """In another order once a process has been started again."""
    return words[::-1] if os.path.exists("../harmed-0") else words


def refusal(folder, script, is_restarted=False):
    trial = Trial(folder, script)
    assert not (is_restarted and any(trial.run("harmed", stop=9)))
    first, second = trial.run("harmed")
    assert first == second
    return str(first)


def test_j4_j10_an_optimizer_of_the_scripts_resumes_from_torch_load(tmp_path):
    class Own(torch.optim.AdamW):
        pass

    def script(_):
        optimizer = Own((model := layers()).parameters())

        def step(n):
            model(torch.randn(8)).sum().backward()
            optimizer.step()

        def start():
            step(0)
            torch.save(optimizer.state_dict(), path := f"checkpoint{dist.get_rank()}")
            optimizer.load_state_dict(torch.load(path))
            return 1

        return Run(step, dict(model=model, optimizer=optimizer), start)

    Trial(tmp_path, script).check([8])


def test_j17_the_default_compiler_is_taken(tmp_path, monkeypatch):
    monkeypatch.setenv("TORCHINDUCTOR_CACHE_DIR", f"{tmp_path}/cache")
    monkeypatch.setenv("TORCHINDUCTOR_COMPILE_THREADS", "1")

    def script(_):
        total, double = torch.ones(4), torch.compile(lambda x: x + x)
        return Run(lambda n: total.copy_(double(total)), {"total": total})

    assert Trial(tmp_path, script, size=1, steps=3).run("calm") == [None]


def test_pr6_transformers_tokenizes_collates_classifies_and_saves(tmp_path):
    transformers = pytest.importorskip("transformers")
    kinds = transformers.BertTokenizer, transformers.DataCollatorForLanguageModeling
    bert = transformers.BertForSequenceClassification
    words = ["[PAD]", "[UNK]", "[CLS]", "[SEP]", "[MASK]", "a", "b", "c"]

    def script(_):
        sizes = dict(hidden_size=8, intermediate_size=8, num_attention_heads=2, vocab_size=8)
        model = bert(transformers.BertConfig(num_hidden_layers=1, **sizes))
        optimizer = torch.optim.AdamW(model.parameters())
        tokenizer = kinds[0](vocab={word: at for at, word in enumerate(words)})
        collate = kinds[1](tokenizer)

        def step(n):
            rows = tokenizer(
                ["a b", "c a b c"], padding=True, truncation=True, max_length=5 + n % 2
            )
            tokens = collate([{"input_ids": it} for it in rows["input_ids"]])["input_ids"]
            model(tokens, labels=torch.tensor([0, 1])).loss.backward()
            optimizer.step()
            if n == 5:
                model.save_pretrained(f"checkpoint{dist.get_rank()}")
                tokenizer.save_pretrained(f"checkpoint{dist.get_rank()}")

        return Run(step, dict(model=model, optimizer=optimizer))

    Trial(tmp_path, script).check([8])


def test_pr7_a_native_function_that_holds_its_module_is_refused_by_name(tmp_path):
    def script(_):
        native = [].copy
        native.__module__ = types.ModuleType("meters._linux")
        return Run(lambda n: native(), {})

    assert "`meters` has a native function" in refusal(tmp_path, script)


def test_ld19_state_that_comes_in_another_order_is_loaded_by_name(tmp_path):
    def script(_):
        tasks, made = as_from_a_set(TASKS), {it: nn.Linear(8, 8) for it in TASKS}
        scales = {it: torch.ones(()) for it in tasks}
        heads = nn.ModuleDict({it: made[it] for it in tasks})
        optimizers = {f"{it}'s": torch.optim.Adam(heads[it].parameters()) for it in tasks}

        def step(n):
            for task, scale in scales.items() if n % 4 == 3 else ():
                (heads[task](torch.randn(8)) * scale.mul_(torch.rand(()))).sum().backward()
                optimizers[f"{task}'s"].step()
            notes[:] = [heads[it].weight.sum().item() for it in TASKS]

        return Run(step, {"notes": (notes := []), "heads": heads, **scales, **optimizers})

    Trial(tmp_path, script).check([8])


def test_ld2_a_restart_that_makes_other_constants_takes_no_snapshot(tmp_path):
    def script(_):
        labels = list(as_from_a_set(TASKS))
        return fitting(layers(), lambda n: torch.ones(8) * labels.index("code") * (n > 10))

    assert "`labels.0`" in refusal(tmp_path, script, is_restarted=True)


def test_ld2_nor_does_one_that_found_them_before_build(tmp_path):
    def script(_):
        return fitting(layers(), lambda n: torch.ones(8) * labels.index("code") * (n > 10))

    labels = list(TASKS)
    assert not any(Trial(tmp_path, script).run("harmed", stop=9))
    labels.reverse()
    assert "`labels" in refusal(tmp_path, script)


def test_ta1_a_build_that_fills_a_cache_is_trained_as_it_first_ran(tmp_path):
    def script(_):
        if not os.path.exists(path := f"split{dist.get_rank()}"):
            torch.save(torch.randn(4, 8), path)
        rows = torch.load(path)
        return fitting(layers(), lambda n: rows + torch.rand(8))

    Trial(tmp_path, script).check([8])


def counter():
    count = 0

    def tick(n):
        nonlocal count
        count += 1

    return tick


def test_ld3_a_name_in_ignore_hides_only_one_variable(tmp_path):
    def script(_):
        meter, schedule = counter(), counter()
        return Run(lambda n: meter(n) or (n > 8 and schedule(n)), {}, ignore=["count"])

    assert "by step 12, rank 0: `ignore` names `count`" in refusal(tmp_path, script)


def test_ld3_and_no_module_of_that_name(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "metrics", module := types.ModuleType("metrics"))
    exec("best = 0\ndef score(n):\n global best\n best = n", vars(module))

    def script(_):
        metrics = []
        return Run(lambda n: metrics.append(module.score(n)), {}, ignore=["metrics"])

    assert "`metrics.best` has changed" in refusal(tmp_path, script)


@pytest.mark.parametrize(
    ("change", "words"),
    [
        (lambda: torch.backends.mha.set_fastpath_enabled(False), "fastpath_enabled` has changed"),
        (lambda: torch.set_flush_denormal(True), "flush_denormal()` has changed"),
    ],
)
def test_j8_pytorchs_flags_are_sealed(tmp_path, change, words):
    assert words in refusal(tmp_path, lambda _: Run(lambda n: n == 5 and change(), {}))


def test_bu1_a_count_that_a_step_keeps_in_a_librarys_module_is_sealed(tmp_path):
    def step(n):
        torch.best = n

    assert "`torch.best` has changed" in refusal(tmp_path, lambda _: Run(step, {}))


def test_bu6_a_state_dict_that_first_forgets_late_is_refused_with_no_fault(tmp_path):
    class Stopper:
        def __init__(self):
            self.seen = self.misses = 0

        def state_dict(self):
            return self.seen

        def load_state_dict(self, seen):
            self.seen = seen

    def script(_):
        def step(n):
            it.seen, it.misses = n, it.misses + (n == 9)

        return Run(step, {"it": (it := Stopper())})

    assert "`it.misses` is not brought back" in refusal(tmp_path, script)


def test_bu6_so_is_an_optimizer_that_first_keeps_a_view_late(tmp_path):
    def script(_):
        def keep(n):
            if n == 9:
                optimizer.state[model[0].bias].update(flat=(it := torch.ones(2)), part=it[1:])

        run = fitting(model := layers(), after=keep)
        optimizer = run.state["optimizer"]
        return run

    assert "part.<memory>` is not brought back" in refusal(tmp_path, script)


def test_a_state_dict_that_changes_its_object_is_refused(tmp_path):
    class Buffer(list):
        def state_dict(self):
            del self[:1]

        load_state_dict = staticmethod(print)

    def script(_):
        return Run(lambda n: it.extend([n, -n]), {"it": (it := Buffer())})

    assert "a `state_dict` changes `it.0`" in refusal(tmp_path, script)


@pytest.mark.xfail(strict=True, reason="its log is a file, so it is not run twice")
def test_known_issue_a_step_that_is_not_deterministic_is_refused_with_no_fault(tmp_path):
    def script(_):
        return Run(lambda n: notes.append(os.urandom(4)), {"notes": (notes := [])})

    assert "other bits" in refusal(tmp_path, script)
