"""The kernels against Hugging Face's layers and PyTorch's gradients."""

import weakref

import numpy as np
import pytest

from peermoe.errors import InputError
from peermoe.model import kernels
from peermoe.model.factors import Factors
from peermoe.model.transformer.files import find_encoder_files
from tests.support.kernels import instruction_set
from tests.support.tiny_encoder import write_tiny_encoder

torch, transformers = pytest.importorskip("torch"), pytest.importorskip("transformers")

from peermoe.model.transformer import bert  # noqa: E402
from peermoe.model.transformer.encoder import Encoder  # noqa: E402
from peermoe.model.transformer.layer_weights import LayerWeights  # noqa: E402

__all__ = ["instruction_set"]

# Every remainder of a tile's rows and of a vector's lanes, and a note of three windows.
TEXTS = [*("a b c d e f g h i j k l m n o p q r"[: 2 * count] for count in range(18)), "x y " * 150]


@pytest.fixture
def encoders(instruction_set, tmp_path, monkeypatch):
    """Return an encoder with kernels and one without. The weights are large enough for uneven attention."""
    model = transformers.AutoModel.from_pretrained(write_tiny_encoder(tmp_path))
    for tensor in model.parameters():
        tensor.data += 0.2 * torch.randn_like(tensor)
    model.save_pretrained(tmp_path)
    compiled = Encoder(find_encoder_files(str(tmp_path)), lambda _: 2)
    assert compiled.has_kernels
    monkeypatch.setattr(bert, "has_kernels", lambda _: False)
    return compiled, Encoder(find_encoder_files(str(tmp_path)), lambda _: 2)


def draw_factors(encoder, rank):
    shapes = {name: encoder.shapes[name] for name in encoder.matrix_names}
    return {
        n: (0.1 * torch.randn(1, s[0], rank), 0.3 * torch.randn(1, rank, s[1])) for n, s in shapes.items()
    }


def measure_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("rank", [1, 4, 7])
@pytest.mark.parametrize("has_8_bit_gradients", [False, True])
def test_features_and_gradients_are_those_of_pytorch(encoders, rank, has_8_bit_gradients, monkeypatch):
    if not has_8_bit_gradients:
        monkeypatch.setattr(kernels, "_CODE_CHUNK_LENGTH", 128)
    compiled, reference = encoders
    states = reference.compute_states(reference.tokenize_texts(TEXTS), False)
    factors, targets = draw_factors(reference, rank), torch.randn(len(TEXTS), 32).numpy()
    actual, expected = (
        encoder.compute_gradients(
            states,
            LayerWeights(encoder.parameters, factors, False),
            list(encoder.parameters),
            lambda rows, features: features - targets[rows],
        )
        for encoder in (compiled, reference)
    )
    # A key's bias shifts all scores of a query alike, so its gradient is zero.
    errors = {n: measure_error(actual[n], expected[n]) for n in expected if not n.endswith("key.bias")}
    assert len(errors) == 30
    assert max(errors.values()) < (0.03 if has_8_bit_gradients else 2e-3), errors


@pytest.mark.parametrize("is_dense", [False, True])
def test_changes_of_a_packed_matrix_equal_factors_in_both_directions(encoders, is_dense):
    encoder = encoders[0]
    states, factors = encoder.compute_states(encoder.tokenize_texts(TEXTS), False), draw_factors(encoder, 3)
    parameters = dict(encoder.parameters)
    for name, (left, right) in factors.items():
        change = (left @ right)[0].numpy() if is_dense else Factors(left[0].numpy(), right[0].numpy())
        parameters[name] = parameters[name].add_change(change)
    name = "layers.1.attention.self.value.bias"
    packed, factored = (
        encoder.compute_gradients(states, weights, [name], lambda _, features: features)[name]
        for weights in (LayerWeights(parameters, {}, False), LayerWeights(encoder.parameters, factors, False))
    )
    assert measure_error(packed, factored) < 0.03


def test_features_are_the_same_bits_in_any_batch(encoders):
    encoder = encoders[0]
    weights = LayerWeights(encoder.parameters, draw_factors(encoder, 3), False)
    notes = encoder.tokenize_texts(TEXTS)
    singles = torch.cat([encoder.compute_features([note], weights) for note in notes])
    assert torch.equal(encoder.compute_features(notes, weights), singles)


@pytest.mark.parametrize("scale", [0, 1e-20, 1, 1e6])
def test_parallel_rows_of_any_size_overflow_no_sum(encoders, scale):
    compiled, reference = encoders
    name, states = "layers.1.attention.self.value.weight", [[torch.full((5, 32), float(scale))]]
    matrix, features = np.ones((32, 32), np.float32) * np.linspace(-1, 1, 32, dtype=np.float32)[:, None], []
    for encoder, value in ((compiled, kernels.PackedMatrix(matrix)), (reference, torch.tensor(matrix))):
        weights = LayerWeights(encoder.parameters | {name: value}, {}, False)
        features.append(encoder.compute_features(states, weights))
    assert measure_error(*(item.numpy() for item in features)) < 2e-3


def test_description_retains_packed_arrays_that_another_thread_replaces(encoders):
    """From Python 3.12, `cached_property` has no lock, so the later of two first uses replaces the value."""
    parameters = encoders[0].parameters
    description = bert._Description(range(2, 3), parameters, LayerWeights(parameters, {}, False), True)
    cache = vars(parameters["layers.2.intermediate.dense.weight"])
    references = [weakref.ref(cache.pop("packed")), weakref.ref(cache.pop("transposed")[0])]
    assert all(reference() is not None for reference in references)
    linear = description.layers[0].linears[kernels.LINEAR_NAMES.index("intermediate.dense")]
    assert [reference().ctypes.data for reference in references] == [linear.matrix, linear.transposed]


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_weight_that_is_not_finite_reaches_the_features(encoders, value):
    encoder, name = encoders[0], "layers.2.intermediate.dense.weight"
    (change := np.zeros(encoder.shapes[name], np.float32))[3, 5] = value
    parameters = encoder.parameters | {name: encoder.parameters[name].add_change(change)}
    features = encoder.compute_features(encoder.tokenize_texts(["cut"]), LayerWeights(parameters, {}, False))
    assert not features.isfinite().any()


def test_misshapen_weight_is_refused_before_a_kernel_reads_it(encoders):
    encoder = encoders[0]
    weights = LayerWeights(encoder.parameters | {"layers.2.output.dense.bias": torch.zeros(3)}, {}, False)
    with pytest.raises(ValueError, match="expected float32"):
        encoder.compute_features(encoder.tokenize_texts(["cut"]), weights)


def test_missing_library_names_the_compiler(tmp_path, monkeypatch):
    monkeypatch.setattr(kernels, "find_instruction_set", lambda: "absent")
    kernels._load_library.cache_clear()
    with pytest.raises(InputError, match="install a C compiler"):
        Encoder(find_encoder_files(str(write_tiny_encoder(tmp_path))), lambda _: 1)
