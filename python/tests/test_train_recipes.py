"""Common recipes of training, as people write them. Each is refused with no fault, or keeps its bits.

Most begin after the rehearsal, in step 5, and matter in step 10, which is no first step of a replay.
"""

import collections
import copy
import heapq

import numpy as np
import pytest
import torch
from test_train_scripts import FAULTS, script_of
from torch import nn
from torch.optim import lr_scheduler, swa_utils
from torch.utils.checkpoint import checkpoint
from training import Drill, assert_refused, assert_same_bits

pytestmark = pytest.mark.filterwarnings("ignore:`broadcast_buffers`", "ignore:Detected call of")
#: Each recipe, with the words of its refusal if it has one.
RECIPES = {}


def recipe(*words):
    return lambda case: RECIPES.update({case.__name__: (case, words)})


def noted(name, make, use, *words):
    """Step 5 puts what it makes of the model in a declared dictionary, and step 10 uses that."""

    def case(run, model):
        run.state["notes"] = notes = {}

        def besides(n):
            if n == 5:
                notes["it"] = make(model)
            return use(notes["it"], model) if n == 10 else None

        return besides

    RECIPES[name] = case, words


def total(it, _model=None):
    return 1 + sum(x.sum().item() for x in it) / 100


def with_gradient(_model):
    (noise := torch.randn(8, requires_grad=True)).square().sum().backward()
    return noise


def tagged(_model):
    (mask := torch.rand(8)).age = 3
    return mask


noted(
    "the_best_weights_are_copied",
    lambda model: copy.deepcopy(model.state_dict()),
    lambda it, model: model.load_state_dict(it) and None,
)
noted(
    "the_best_weights_are_not_copied",
    lambda model: model.state_dict(),
    lambda it, model: model.load_state_dict(it) and None,
    "`notes.it.0.weight.<memory>`",
)
noted(
    "z4001_a_teacher_is_copied_from_a_layer",
    lambda model: copy.deepcopy(model[0]),
    lambda it, _: total(x for x in it.parameters() if isinstance(x, nn.Parameter)),
)
noted(
    "a_loss_waits_for_a_later_backward_pass",
    lambda model: model[0].bias.sum(),
    lambda it, _: it.backward(),
    "`notes.it.grad_fn`",
)
noted(
    "hidden_states_are_halves_of_one_tensor",
    lambda _: torch.randn(8).chunk(2),
    total,
    "`notes.it.1.<memory>`",
)
noted(
    "indices_are_split_into_batches",
    lambda _: np.split(np.random.permutation(8), 2),
    lambda it, _: total(it[:1]),
    "`notes.it.1.<memory>`",
)
noted(
    "adversarial_noise_keeps_its_gradient",
    with_gradient,
    lambda it, _: total([it.grad]),
    "`notes.it.grad",
)
noted("a_mask_has_an_attribute", tagged, lambda it, _: it.age, "`notes.it.age`")
noted("z4001_a_slice_is_kept", lambda _: [torch.randn(64, 64).T[::2]], total)
noted("a_row_is_expanded", lambda _: [torch.randn(999).expand(77, 999)], total, "`notes.it.0")
noted(
    "z4001_a_column_of_an_array_is_kept",
    lambda _: [np.random.rand(999, 3)[:, 1]],
    total,
    "`notes.it.0.<strides>`",
)
noted(
    "an_epoch_has_a_generator",
    lambda _: torch.Generator().manual_seed(5),
    lambda it, _: total([torch.rand(3, generator=it)]),
)
noted(
    "an_epoch_has_numpys_generator", lambda _: np.random.default_rng(5), lambda it, _: it.random()
)
noted("an_epoch_has_an_iterator", lambda _: iter([2, 3]), lambda it, _: next(it))
noted(
    "a_prior_is_a_distribution",
    lambda _: torch.distributions.Categorical(torch.rand(4)),
    lambda it, _: total([it.sample((9,))]),
)
noted(
    "a_layer_is_chosen",
    lambda model: model[0],
    lambda it, _: it.requires_grad_() and None,
    "`notes.it`",
)
noted(
    "dropout_is_chosen_to_be_switched_off",
    lambda model: model[3],
    lambda it, _: it.eval() and None,
    "`notes.it`",
)
noted(
    "a_later_stage_has_an_optimizer",
    lambda model: torch.optim.Adam(model[0].parameters()),
    lambda it, model: model[0].bias.sum().backward() or it.step(),
    "`notes.it",
)


@recipe("`optimizer.step` has changed")
def a_later_stage_has_a_scheduler(run, model):
    run.state["notes"] = notes = {}

    def besides(n):
        if n == 5:
            notes["decay"] = lr_scheduler.StepLR(run.state["optimizer"], 5)
        if n > 5:
            notes["decay"].step()

    return besides


@recipe("`notes.group`")
def a_group_is_chosen_for_a_later_decay(run, model):
    run.state["notes"] = notes = {}

    def besides(n):
        if n == 5:
            notes["group"] = run.state["optimizer"].param_groups[0]
        if n == 10:
            notes["group"]["lr"] /= 10

    return besides


@recipe("`notes.stage`")
def a_curriculum_points_at_its_stage(run, model):
    stages = [{"scale": 1}, {"scale": 2}]
    run.state["notes"] = notes = {"stage": None}

    def besides(n):
        if n == 5:
            notes["stage"] = stages[1]
        return 2 if n == 10 and notes["stage"] is stages[-1] else 1

    return besides


@recipe("heat.grad_fn` has changed")
def a_buffer_sums_losses_that_are_not_detached(run, model):
    return lambda n: (model.heat.add_(model[0].bias.sum()), 1)[1] if n == 5 else 1


@recipe()
def weights_are_averaged_late(run, model):
    run.state["average"] = average = swa_utils.AveragedModel(model[0])
    run.state["rate"] = rate = swa_utils.SWALR(run.state["optimizer"], 0.05, 3)

    def besides(n):
        if n >= 5:
            average.update_parameters(model[0])
            rate.step()

    return besides


@recipe()
def a_warm_up_is_followed_by_restarts(run, model):
    optimizer = run.state["optimizer"]
    parts = lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 2)
    run.state["rate"] = rate = lr_scheduler.SequentialLR(optimizer, list(parts), [5])
    return lambda n: rate.step()


@recipe()
def the_rate_falls_on_a_plateau(run, model):
    run.state["rate"] = rate = lr_scheduler.ReduceLROnPlateau(run.state["optimizer"], patience=4)
    return lambda n: rate.step(1.0) if n >= 5 else None


@recipe()
def hard_examples_are_replayed(run, model):
    run.state["notes"] = notes = {"recent": collections.deque(maxlen=3), "hard": []}

    def besides(n):
        notes["recent"].append(example := torch.randn(8))
        heapq.heappush(notes["hard"], (example.sum().item(), example))
        return total([*notes["recent"], notes["hard"][0][1]])

    return besides


@recipe()
def a_critic_has_spectral_norm_and_recomputes(run, model):
    critic = nn.Sequential(nn.utils.parametrizations.spectral_norm(nn.Linear(8, 8)), nn.Dropout())
    run.state.update(critic=critic, other=(other := torch.optim.NAdam(critic.parameters())))

    def besides(n):
        if n >= 5:
            checkpoint(critic, torch.randn(4, 8), use_reentrant=False).sum().backward()
        if n % 5 == 0:
            other.step()
            other.zero_grad(set_to_none=False)

    return besides


@recipe()
def a_layer_is_thawed(run, model):
    run.state["head"] = head = nn.LSTM(8, 8).requires_grad_(False)
    run.state["other"] = other = torch.optim.Adafactor(head.parameters())

    def besides(n):
        if n >= 5:
            head.requires_grad_()(torch.randn(3, 8))[0].sum().backward()
            other.step()

    return besides


@pytest.fixture(scope="module")
def ends(tmp_path_factory):
    scripts = {
        k: (script_of(case), [] if words else FAULTS) for k, (case, words) in RECIPES.items()
    }
    return Drill(tmp_path_factory.mktemp("recipes"), scripts).run()


@pytest.mark.parametrize("name", RECIPES)
def test_it_is_refused_with_no_fault_or_keeps_its_bits(ends, name):
    words = RECIPES[name][1]
    assert_refused(ends[name], *words) if words else assert_same_bits(ends[name])
