import functools
import mmap
import threading
from pathlib import Path

import msgspec
import numpy as np
import pytest

from peermoe.errors import InputError
from peermoe.model.aggregation import aggregate_updates
from peermoe.model.frozen import InlineModel, inline_frozen_shapes
from peermoe.model.layout import ModelLayout
from peermoe.model.mean_aggregator import MeanAggregator
from peermoe.model.protocol import FROZEN, SHARED
from peermoe.model.registry import describe_spec_mismatch

torch = pytest.importorskip("torch")
pytorch = pytest.importorskip("peermoe.model.pytorch")
safetensors_torch = pytest.importorskip("safetensors.torch")

# A text is a number. Its remainder selects the expert, and only that expert can learn its label.
TEXTS = [str(number % 9) for number in range(180)]
LABEL_INDICES = [int(int(text) % 3 == int(text) // 3) for text in TEXTS]


class Network(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = torch.nn.Embedding(3, 8)
        self.norm = torch.nn.BatchNorm1d(8)
        self.dropout = torch.nn.Dropout(0.1)
        self.experts = torch.nn.ModuleList(torch.nn.Linear(8, 2) for _ in range(3))
        self.gains = torch.nn.Parameter(torch.ones(3, 2))
        self.frozen = torch.nn.Parameter(torch.ones(()), requires_grad=False)
        self.offset = torch.nn.Parameter(torch.zeros(2))
        self.register_buffer("routes", torch.tensor([0, 1, 2, (1 << 24) - 1]))
        self.register_buffer("mask", torch.tensor([True, False]))

    def route_numbers(self, numbers):
        return self.routes[numbers % 3]

    def forward(self, numbers):
        hidden = self.dropout(self.norm(self.embedding(numbers // 3)))
        outputs = torch.stack([expert(hidden) for expert in self.experts], dim=1) * self.gains
        return outputs[torch.arange(len(numbers)), self.route_numbers(numbers)] * self.frozen + self.offset


def create_model(dtype=torch.float32, **changes):
    fields = {
        "name": "test",
        "labels": ("a", "b"),
        "create_module": lambda: Network().to(dtype),
        "encode_texts": lambda texts: torch.tensor([int(text) for text in texts]),
        "route_inputs": Network.route_numbers,
        "personal": ["offset"],
        "experts": ["experts.{expert}.*"],
        "stacked_experts": ["gains"],
        "shared": ["embedding.*", "norm.*", "frozen", "routes", "mask"],
        "create_optimizer": functools.partial(torch.optim.Adam, lr=0.03),
    }
    return pytorch.TorchModel(pytorch.Declaration(**fields | changes))


class Clinic:
    """One trainer whose updates are applied directly. Weights pass through read-only files, as on a node."""

    def __init__(self, model, texts=TEXTS, label_indices=LABEL_INDICES):
        self.layout = ModelLayout(model.spec)
        self.aggregator = MeanAggregator(model.spec)
        self.trainer = model.create_trainer("clinic")
        self.trainer.set_notes(texts, label_indices)
        self.weights = {}
        self.frozen = model.create_initial_weights(FROZEN) if model.spec.frozen_shapes else {}
        for expert in range(SHARED, model.spec.expert_count):
            self.store_weights(expert, model.create_initial_weights(expert))

    @property
    def shared(self):
        return self.weights[SHARED]

    def store_weights(self, expert, tensors):
        layout = self.layout.get_layout(expert)
        self.weights[expert] = layout.view_tensors(
            layout.build_file({name: tensors[name] for name in layout.shapes})
        )
        if expert == SHARED:
            self.weights[SHARED] |= self.frozen

    def compute_updates(self, round_number=1):
        experts = sorted(self.trainer.select_experts(round_number, self.shared))
        updates = list(self.trainer.train_experts(round_number, self.shared, experts, self.weights.get))
        return updates, self.trainer.train_shared(round_number, self.shared, self.weights.get)

    def run_rounds(self, round_count):
        for round_number in range(round_count):
            updates, shared_update = self.compute_updates(round_number)
            for update in updates:
                base = self.weights[update.expert]
                self.store_weights(update.expert, {name: base[name] + update.delta[name] for name in base})
            self.store_weights(
                SHARED, aggregate_updates(self.aggregator, 1, self.shared, [shared_update] * 3)
            )
            self.trainer.personalise_model(round_number, self.shared, self.weights.get)

    def predict_texts(self, texts):
        batch = self.trainer.route_texts(texts, self.shared)
        experts = {expert: self.weights[expert] for route in batch.experts for expert in route}
        return self.trainer.predict_batch(batch, self.shared, experts)


def test_spec_follows_the_declaration():
    spec = create_model().spec
    assert (spec.expert_count, spec.seeded) == (3, False)
    assert spec.expert_shapes == {"experts.weight": (2, 8), "experts.bias": (2,), "gains": (2,)}
    assert spec.frozen_shapes == {
        "-1/frozen": (),
        "-1/routes": (4,),
        "-1/mask": (2,),
        "-1/norm.num_batches_tracked": (),
    }
    assert "offset" not in spec.shared_shapes


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("route_inputs", [Network.route_numbers, None])
def test_training_learns_the_labels(dtype, route_inputs):
    clinic = Clinic(create_model(dtype, route_inputs=route_inputs))
    clinic.run_rounds(5)
    probabilities = clinic.predict_texts(TEXTS[:9])
    assert probabilities.dtype == np.float32
    assert probabilities[np.arange(9), LABEL_INDICES[:9]].min() > 0.8
    assert clinic.trainer.count_usage(clinic.shared) == dict.fromkeys(range(3), 60 if route_inputs else 180)
    assert clinic.trainer.export_personal()["offset"].any()


def test_checkpoint_reaches_another_clinic_exactly(tmp_path):
    torch.manual_seed(5)
    original = Network().to(torch.bfloat16).eval()
    original.norm.num_batches_tracked += 12345
    safetensors_torch.save_model(original, tmp_path / "model.safetensors")
    clinic = Clinic(create_model(torch.bfloat16, checkpoint=tmp_path / "model.safetensors"))
    other_model = create_model(torch.bfloat16, checkpoint=tmp_path / "absent.safetensors")
    assert other_model.create_initial_weights(0) is None
    clinic.trainer = other_model.create_trainer("other")
    expected = original(torch.arange(9)).float().softmax(dim=1).detach().numpy()
    np.testing.assert_allclose(clinic.predict_texts(TEXTS[:9]), expected, atol=1e-6)
    assert clinic.shared["-1/norm.num_batches_tracked"] == 12345
    assert clinic.shared["-1/routes"].tolist() == [0, 1, 2, (1 << 24) - 1]


def test_steps_below_bfloat16_resolution_are_kept():
    clinic = Clinic(
        create_model(torch.bfloat16, create_optimizer=functools.partial(torch.optim.Adam, lr=1e-5))
    )
    updates, _ = clinic.compute_updates()
    # Near 1, neighbouring bfloat16 values are at least 2**-8 apart.
    assert all(0 < np.abs(update.delta["gains"]).max() < 1e-4 for update in updates)


def test_frozen_tensors_are_in_no_update():
    def freeze_biases(module):
        for expert in module.experts:
            expert.bias.requires_grad_(False)

    clinic = Clinic(create_model(**create_modified_module(freeze_biases), frozen=["norm.running_mean"]))
    updates, shared_update = clinic.compute_updates()
    assert [set(update.delta) for update in updates] == [{"experts.weight", "gains"}] * 3
    assert set(shared_update.tensors) == {"embedding.weight", "norm.weight", "norm.bias", "norm.running_var"}
    inline = Clinic(InlineModel(create_model(**create_modified_module(freeze_biases))))
    np.testing.assert_array_equal(clinic.predict_texts(TEXTS[:9]), inline.predict_texts(TEXTS[:9]))


def test_expert_buffers_are_exact_and_a_spec_without_the_new_fields_matches():
    def add_buffers(module):
        for expert in module.experts:
            expert.register_buffer("variance", torch.ones(2))

    spec = create_model(**create_modified_module(add_buffers)).spec
    assert spec.exact_tensors == ("experts.variance",)
    old_spec = msgspec.structs.replace(inline_frozen_shapes(spec), exact_tensors=msgspec.UNSET)
    assert old_spec.shared_shapes["routes"] == (4,)
    assert describe_spec_mismatch(old_spec, spec) is None
    assert "frozen_shapes" in describe_spec_mismatch(spec, msgspec.structs.replace(spec, frozen_shapes={}))


@pytest.mark.parametrize("is_inline", [False, True])
def test_masks_with_infinities_do_not_block_updates(is_inline):
    def add_masks(module):
        for name in ("causal", "own"):
            module.register_buffer(name, torch.tensor([0, -torch.inf]))

    model = create_model(**create_modified_module(add_masks), shared=["*"], personal=["offset", "own"])
    clinic = Clinic(InlineModel(model) if is_inline else model)
    _, update = clinic.compute_updates()
    assert all(np.isfinite(tensor).all() for tensor in update.tensors.values())
    clinic.trainer.personalise_model(1, clinic.shared, clinic.weights.get)
    assert clinic.trainer.export_personal()["offset"].any()


class SparseNetwork(Network):
    """Reads only the selected experts. In training mode it selects expert 1 instead of expert 0."""

    def forward(self, numbers):
        hidden = self.norm(self.embedding(numbers // 3))
        routes = self.route_numbers(numbers).clamp(min=int(self.training))
        outputs = [self.experts[route](row) for route, row in zip(routes, hidden, strict=True)]
        return torch.stack(outputs) * self.gains[routes] + self.offset


def test_training_reads_experts_that_route_inputs_does_not_name():
    def compute_shared_update(**changes):
        clinic = Clinic(
            create_model(create_module=SparseNetwork, **changes), ["0", "3", "6"] * 9, [0, 1, 0] * 9
        )
        return dict(clinic.trainer.train_shared(1, clinic.shared, clinic.weights.get).tensors)

    expected = compute_shared_update(route_inputs=None)
    assert expected["embedding.weight"].any()
    np.testing.assert_equal(compute_shared_update(), expected)


def test_inline_integer_and_frozen_tensors_have_zero_deltas():
    clinic = Clinic(InlineModel(create_model(torch.bfloat16)))
    clinic.store_weights(SHARED, {**clinic.shared, "frozen": np.array(1.001, np.float32)})
    _, update = clinic.compute_updates()
    unchanged = {name for name, delta in update.tensors.items() if not delta.any()}
    assert unchanged == {"frozen", "routes", "mask", "norm.num_batches_tracked"}


def test_retraining_gives_identical_deltas():
    clinic = Clinic(create_model())
    first, second = (clinic.compute_updates()[0] for _ in range(2))
    np.testing.assert_equal(
        [dict(update.delta) for update in first], [dict(update.delta) for update in second]
    )


def test_only_routed_experts_are_loaded_and_rare_ones_are_selected():
    clinic = Clinic(
        create_model(create_module=SparseNetwork, experts_per_round=1), ["0"] * 90 + ["1"] * 10, [0] * 100
    )
    del clinic.weights[2]
    clinic.run_rounds(1)
    selections = [list(clinic.trainer.select_experts(index, clinic.shared)) for index in range(100)]
    assert 3 <= selections.count([1]) <= 25
    assert selections.count([0]) + selections.count([1]) == 100


def test_unloaded_experts_take_no_memory():
    def read_resident_bytes():
        return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE

    model = create_model(
        create_module=lambda: torch.nn.Sequential(*(torch.nn.Linear(1000, 1000) for _ in range(32))),
        **{"experts": ["{expert}.*"], "personal": [], "stacked_experts": [], "shared": []},
    )
    initial_bytes = read_resident_bytes()
    trainer = model.create_trainer("clinic")
    # The two instances hold 256 MB when they are constructed.
    assert read_resident_bytes() - initial_bytes < 30_000_000
    assert trainer.export_personal() == {}


def test_clinic_without_notes_predicts_and_sends_nothing():
    clinic = Clinic(create_model(), [], [])
    assert clinic.compute_updates() == ([], None)
    clinic.trainer.personalise_model(1, clinic.shared, clinic.weights.get)
    assert clinic.trainer.compute_signatures(clinic.shared, clinic.weights.get) == {}
    assert clinic.predict_texts(["1"]).sum() == pytest.approx(1)
    assert clinic.predict_texts([]).shape == (0, 2)


def test_prediction_during_a_training_step_is_unaffected():
    observed = []

    def compute_loss(module, inputs, labels):
        thread = threading.Thread(target=lambda: observed.append(clinic.predict_texts(TEXTS[:9])))
        thread.start()
        thread.join(60)
        return torch.nn.functional.cross_entropy(module(inputs), labels)

    clinic = Clinic(create_model(compute_loss=compute_loss))
    expected = clinic.predict_texts(TEXTS[:9])
    clinic.compute_updates()
    np.testing.assert_array_equal(observed, [expected] * 5)


def test_signatures_ignore_experts_and_scores_prefer_trained_ones():
    clinic = Clinic(create_model())
    initial_weights = dict(clinic.weights)
    clinic.run_rounds(5)
    signatures = clinic.trainer.compute_signatures(clinic.shared, clinic.weights.get)
    assert signatures == clinic.trainer.compute_signatures(clinic.shared, initial_weights.get)
    assert signatures[1].note_count == 60
    np.testing.assert_allclose(np.frombuffer(signatures[1].residual, "<f2"), [-1 / 6, 1 / 6], atol=1e-3)
    trained, initial = (
        clinic.trainer.score_expert(1, clinic.shared, weights[1])
        for weights in (clinic.weights, initial_weights)
    )
    assert trained.note_count == initial.note_count > 0
    assert trained.loss_sum < 0.3 * initial.loss_sum


def test_personal_parts_round_trip():
    model = create_model()
    trained, restored = Clinic(model), Clinic(model)
    trained.run_rounds(1)
    restored.weights = trained.weights
    assert not np.array_equal(restored.predict_texts(TEXTS[:9]), trained.predict_texts(TEXTS[:9]))
    restored.trainer.import_personal(trained.trainer.export_personal())
    np.testing.assert_array_equal(restored.predict_texts(TEXTS[:9]), trained.predict_texts(TEXTS[:9]))
    with pytest.raises(InputError, match="the personal tensors are"):
        restored.trainer.import_personal({"other": np.zeros(1, np.float32)})


def create_modified_module(modify_module):
    def create_module():
        modify_module(module := Network())
        return module

    return {"create_module": create_module}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"personal": []}, "tensor 'offset' matches no pattern"),
        ({"personal": ["ofset"], "shared": ["*"]}, "the personal pattern 'ofset' matches no tensor"),
        ({"personal": "offset"}, "expected a list of patterns"),
        ({"experts": ["experts.*"]}, "must contain {expert}"),
        ({"experts": [], "stacked_experts": [], "shared": ["*"]}, "no tensor is declared in experts"),
        ({"personal": ["offset", "experts.1.bias"]}, "expert 1 has"),
        ({"batch_size": 0}, "batch_size is 0"),
        ({"checkpoint": __file__}, "cannot load safetensors checkpoint"),
        ({"labels": ("a", "b", "c")}, r"the logits have shape \(1, 2\), expected \(1, 3\)"),
        ({"route_inputs": lambda module, numbers: numbers + 3}, "expert indices below 3"),
        (
            create_modified_module(lambda module: module.routes.add_(2)),
            "'routes' has an integer of magnitude",
        ),
        (
            create_modified_module(lambda module: setattr(module, "offset", module.experts[0].bias)),
            "'offset' and 'experts.0.bias' are tied",
        ),
    ],
)
def test_invalid_declaration_is_named(changes, message):
    with pytest.raises(InputError, match=message):
        Clinic(create_model(**changes)).predict_texts(["1"])


def test_sample_of_a_large_site_has_five_notes_of_each_trained_expert():
    trained_texts = []

    def encode_texts(texts):
        trained_texts.extend(texts)
        return torch.tensor([int(text) for text in texts])

    texts = ["0"] * 2000 + ["1"] * 10
    clinic = Clinic(
        create_model(encode_texts=encode_texts, max_note_count=50, epoch_count=1), texts, [0] * 2010
    )
    experts = sorted(clinic.trainer.select_experts(1, clinic.shared))
    trained_texts.clear()
    list(clinic.trainer.train_experts(1, clinic.shared, experts, clinic.weights.get))
    assert experts == [0, 1]
    assert trained_texts.count("1") >= 5


def test_fingerprint_leaves_pretrained_tensors_unchanged():
    vectors = torch.arange(24.0).reshape(3, 8)

    def create_module():
        network = Network()
        network.embedding = torch.nn.Embedding.from_pretrained(vectors)
        return network

    model = create_model(create_module=create_module, encode_texts=lambda texts: torch.arange(len(texts)) % 9)
    assert model.spec.fingerprint
    assert vectors.ravel().tolist() == list(range(24))


def create_reusing_model(name, get_member):
    def create_module():
        network = Network()
        setattr(network, name, get_member())
        return network

    return create_model(create_module=create_module)


def create_pretrained_model(vectors):
    return create_reusing_model(
        "embedding", lambda: torch.nn.Embedding.from_pretrained(vectors, freeze=False)
    )


@pytest.mark.parametrize("reused", ["storage", "embedding", "norm", "dropout", "experts", "gains", "module"])
def test_training_changes_no_prediction_or_initial_weight_if_the_factory_reuses_an_object(reused):
    torch.manual_seed(0)
    network = Network()
    if reused == "storage":
        model = create_pretrained_model(network.embedding.weight.detach())
    elif reused == "module":
        model = create_model(create_module=lambda: network)
    else:
        model = create_reusing_model(reused, lambda: getattr(network, reused))
    clinic = Clinic(model)
    expected = clinic.predict_texts(TEXTS[:9])
    initial_weights = [model.create_initial_weights(group) for group in (SHARED, 0)]
    _, update = clinic.compute_updates()
    assert update.tensors["embedding.weight"].any()
    np.testing.assert_array_equal(clinic.predict_texts(TEXTS[:9]), expected)
    np.testing.assert_equal([model.create_initial_weights(group) for group in (SHARED, 0)], initial_weights)


@pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")
@pytest.mark.parametrize("mmap_mode", ["r+", "r"])
def test_training_leaves_a_mapped_file_of_pretrained_tensors_unchanged(tmp_path, mmap_mode):
    path = tmp_path / "vectors.npy"
    np.save(path, np.sin(np.arange(24, dtype=np.float32)).reshape(3, 8))
    expected = path.read_bytes()
    Clinic(create_pretrained_model(torch.from_numpy(np.load(path, mmap_mode=mmap_mode)))).run_rounds(1)
    assert path.read_bytes() == expected


def test_unregistered_view_of_a_parameter_has_the_loaded_weights():
    class ViewNetwork(Network):
        def __init__(self):
            super().__init__()
            self.table = self.embedding.weight.detach()

        def forward(self, numbers):
            comparisons.append(torch.equal(self.table, self.embedding.weight))
            return super().forward(numbers)

    comparisons = []
    Clinic(create_model(create_module=ViewNetwork)).run_rounds(1)
    assert set(comparisons) == {True}


@pytest.mark.parametrize("is_trainable", [True, False])
def test_reused_layer_that_forward_reads_through_an_unregistered_reference_is_refused(is_trainable):
    embedding = torch.nn.Embedding(3, 8).requires_grad_(is_trainable)

    class ClosureNetwork(Network):
        def __init__(self):
            super().__init__()
            self.embedding = embedding

        def forward(self, numbers):
            return self.experts[0](embedding(numbers // 3))

    model = create_model(
        create_module=ClosureNetwork, encode_texts=lambda texts: torch.arange(len(texts)) % 9
    )
    with pytest.raises(InputError, match=r"reuses tensor 'embedding\.weight'"):
        model.create_initial_weights(SHARED)


def test_forward_may_query_the_shape_of_reused_vectors():
    vectors = torch.ones(3, 8)

    class ScaledNetwork(Network):
        def __init__(self):
            super().__init__()
            self.embedding = torch.nn.Embedding.from_pretrained(vectors, freeze=False)

        def forward(self, numbers):
            return super().forward(numbers).to(vectors.dtype) / vectors.shape[1] * vectors.size(0)

    model = create_model(
        create_module=ScaledNetwork, encode_texts=lambda texts: torch.arange(len(texts)) % len(vectors)
    )
    assert model.create_initial_weights(SHARED)["embedding.weight"].all()


def test_reused_parameter_that_forward_reads_as_a_number_is_refused():
    scale = torch.nn.Parameter(torch.ones(()), requires_grad=False)

    class ScaledNetwork(Network):
        def __init__(self):
            super().__init__()
            self.frozen = scale

        def forward(self, numbers):
            return super().forward(numbers) * scale.item()

    model = create_model(create_module=ScaledNetwork, encode_texts=lambda texts: torch.arange(len(texts)))
    with pytest.raises(InputError, match="reuses tensor 'frozen'"):
        model.create_initial_weights(SHARED)


def create_global_reading_model(tensor, transform_logits, **changes):
    class GlobalNetwork(Network):
        def __init__(self):
            super().__init__()
            is_parameter = isinstance(tensor, torch.nn.Parameter)
            register = self.embedding.register_parameter if is_parameter else self.embedding.register_buffer
            register("table", tensor)

        def forward(self, numbers):
            return transform_logits(self, super().forward(numbers))

    def encode_texts(texts):
        return torch.tensor([int(text) if text.isdigit() else 0 for text in texts])

    return create_model(create_module=GlobalNetwork, encode_texts=encode_texts, **changes)


@pytest.mark.parametrize("method", ["type_as", "to"])
def test_forward_may_take_the_type_of_a_reused_parameter(method):
    table = torch.nn.Parameter(torch.ones(2))
    model = create_global_reading_model(table, lambda _, logits: getattr(logits, method)(table))
    assert model.create_initial_weights(SHARED)["embedding.table"].tolist() == [1, 1]


def compute_buffer_results(is_global, is_changed=False, is_foreign=False, **changes):
    """Return the predictions before a round, after training alone, and after a merge."""
    table = torch.from_numpy(np.ones(2, np.float32)) if is_foreign else torch.ones(2)

    def transform_logits(module, logits):
        buffer = table if is_global else module.embedding.table
        if is_changed and module.training:
            buffer[0] += 0.1
        return logits + torch.cat([buffer])

    clinic = Clinic(create_global_reading_model(table, transform_logits, **changes))
    results = [clinic.predict_texts(TEXTS[:9])]
    for run_step in (clinic.compute_updates, functools.partial(clinic.run_rounds, 1)):
        run_step()
        results.append(clinic.predict_texts(TEXTS[:9]))
    assert table.tolist() == [1, 1]
    return results


@pytest.mark.parametrize("is_foreign", [False, True])
@pytest.mark.parametrize("is_changed", [False, True])
def test_global_buffer_is_that_of_the_running_instance(is_changed, is_foreign):
    expected = compute_buffer_results(False, is_changed, is_foreign)
    np.testing.assert_equal(compute_buffer_results(True, is_changed, is_foreign), expected)


def test_global_buffer_has_the_values_of_the_checkpoint(tmp_path):
    network, path = Network(), tmp_path / "checkpoint.safetensors"
    network.embedding.register_buffer("table", torch.tensor([3.0, -3.0]))
    safetensors_torch.save_model(network, str(path))
    expected = compute_buffer_results(False, checkpoint=path)
    np.testing.assert_equal(compute_buffer_results(True, checkpoint=path), expected)


def test_global_buffer_has_the_served_values_at_a_clinic_without_the_checkpoint(tmp_path):
    network, table, path = Network(), torch.ones(2), tmp_path / "checkpoint.safetensors"
    network.embedding.register_buffer("table", torch.tensor([3.0, -3.0]))
    safetensors_torch.save_model(network, str(path))
    founder, joiner = (
        create_global_reading_model(table, lambda _, logits: logits + table, checkpoint=checkpoint)
        for checkpoint in (path, tmp_path / "missing.safetensors")
    )
    clinic = Clinic(founder)
    clinic.trainer = joiner.create_trainer("clinic")
    expected, *_ = compute_buffer_results(False, checkpoint=path)
    np.testing.assert_equal(clinic.predict_texts(TEXTS[:9]), expected)


def test_global_slice_of_a_reused_buffer_is_refused():
    table = torch.ones(2)
    view = table[:1]
    with pytest.raises(InputError, match=r"reuses tensor 'embedding\.table'"):
        create_global_reading_model(table, lambda _, logits: logits * view).create_trainer("clinic")


def test_recruited_author_sends_no_zeros_for_an_expert_without_notes():
    model, texts = create_model(), [text for text in TEXTS if int(text) % 3]
    clinic = Clinic(model, texts, LABEL_INDICES[: len(texts)])
    recruited, own = clinic.trainer.train_experts(1, clinic.shared, [0, 1], clinic.weights.get)
    (alone,) = clinic.trainer.train_experts(1, clinic.shared, [1], clinic.weights.get)
    assert (recruited.expert, recruited.example_count) == (0, 5)
    assert all(np.abs(values).max() > 0.01 for values in recruited.delta.values())
    np.testing.assert_equal(own.delta, alone.delta)

    clinic = Clinic(model, texts[:2], LABEL_INDICES[:2])
    assert not list(clinic.trainer.train_experts(1, clinic.shared, [0], clinic.weights.get))


def test_experts_beyond_the_resident_limit_are_unloaded_and_change_no_prediction():
    loaded_counts = []

    def compute_logits(module, numbers):
        loaded_counts.append(sum(bool(expert.weight.any()) for expert in module.experts))
        return module(numbers)

    clinic = Clinic(create_model(resident_expert_mb=0, compute_logits=compute_logits))
    clinic.run_rounds(10)
    unlimited = Clinic(create_model())
    unlimited.weights = clinic.weights
    unlimited.trainer.import_personal(clinic.trainer.export_personal())
    loaded_counts.clear()
    probabilities = clinic.predict_texts(TEXTS)
    assert loaded_counts == [1, 1, 1]
    assert probabilities.argmax(axis=1).tolist() == LABEL_INDICES
    np.testing.assert_allclose(probabilities, unlimited.predict_texts(TEXTS), atol=1e-6)
