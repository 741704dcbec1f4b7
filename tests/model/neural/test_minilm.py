import msgspec
import numpy as np
import pytest

from peermoe.data.generate import LABELS
from peermoe.model import kernels, registry
from peermoe.model.neural.encoder import DEFAULT_ENCODER, Encoder, find_encoder_files
from peermoe.model.neural.products import ShiftedCodes, compute_scales
from tests.support.kernels import instruction_set

__all__ = ["instruction_set"]

TEXTS = ["", "fever", *("fell from a ladder and has pain in the left wrist " * count for count in (1, 2, 20))]


def test_embeddings_are_those_of_onnx_runtime_within_its_rounding(instruction_set):
    encoders = (Encoder(find_encoder_files(DEFAULT_ENCODER), uses_kernels) for uses_kernels in (True, False))
    actual, expected = (np.array(list(map(e.encode_text, TEXTS)), np.float32) for e in encoders)
    similarities = np.vecdot(actual, expected)
    assert similarities.min() > 0.97
    assert np.median(similarities) > 0.985


def test_embeddings_are_the_same_bits_with_avx2(instruction_set, monkeypatch):
    texts = [" ".join(TEXTS[-1].split()[:count]) for count in range(40)]
    expected = list(map(Encoder(find_encoder_files(DEFAULT_ENCODER), True).encode_text, texts))
    monkeypatch.setattr(kernels, "find_instruction_set", lambda: "avx2")
    kernels._load_library.cache_clear()
    assert np.array_equal(
        list(map(Encoder(find_encoder_files(DEFAULT_ENCODER), True).encode_text, texts)), expected
    )


@pytest.mark.parametrize("is_parallel", [False, True])
def test_8_bit_product_overflows_no_sum(instruction_set, is_parallel):
    """Rows that are parallel to the inputs give the largest sums, which a 16-bit lane must hold."""
    generator, width = np.random.default_rng(0), 128
    codes = generator.choice([-64, 64], (width, width)).astype(np.int8)
    codes[0], codes[1] = 64, -64
    inputs = (codes[:13] if is_parallel else generator.normal(0, 64, (13, width))).astype(np.float32)
    ones, zeros = np.ones(width, np.float32), np.zeros(width, np.float32)
    (packed, max_norm), (unused, _) = (kernels.pack_codes(codes, ones * scale) for scale in (1e-2, 0))
    layers = (kernels.Layer * 1)()
    for index, linear in enumerate(layers[0].linears):
        # With the value and the attention's output alone, a window of one token is two plain products.
        linear.matrix = (packed if index in (2, 3) else unused).ctypes.data
        linear.input_width = linear.output_width = width
        linear.max_input_norm, linear.bias = max_norm, zeros.ctypes.data
    layers[0].norms[:] = [kernels.Norm(ones.ctypes.data, zeros.ctypes.data)] * 2
    expected = inputs + inputs @ (1e-2 * codes.T) @ (1e-2 * codes.T)
    expected = (expected - expected.mean(axis=1, keepdims=True)) / expected.std(axis=1, keepdims=True)
    kernels.LayerPass(layers, [1] * len(inputs), 1, 0, 1e-12, False).run_forward(inputs)
    assert np.abs(inputs - expected).max() < 0.2


@pytest.mark.parametrize("shift", [0, 63])
def test_exact_inputs_have_the_products_of_onnx_runtime(instruction_set, shift):
    generator, shape = np.random.default_rng(0), (703, 384)
    codes, inputs = generator.integers(-128, 128, 703 * 384 + 64, np.int8), generator.normal(size=(5, 384))
    # The largest sum.
    codes[:1000], inputs[0], inputs[1] = -128, 1, 0
    inputs = (inputs / compute_scales(inputs)).astype(np.float32)
    actual, expected = (
        ShiftedCodes(codes, shape, 64, uses).multiply_inputs(shift, inputs) for uses in (1, 0)
    )
    assert actual == pytest.approx(expected, abs=2e-4 * float(expected[2:].std()), rel=1e-6)


def test_codes_whose_products_could_saturate_are_refused():
    with pytest.raises(ValueError, match="exceed 64"):
        kernels.pack_codes(np.full((32, 64), -128, np.int8), np.ones(32, np.float32))


@pytest.mark.parametrize("is_released", [False, True])
def test_only_a_new_network_uses_the_kernels(instruction_set, is_released):
    spec = registry.create_spec("neural", LABELS, 400_000)
    if is_released:
        options = {name: value for name, value in spec.options.items() if name != "encoder_kernels"}
        spec = msgspec.structs.replace(spec, options=options)
    embedder = registry.load_model(spec).create_trainer("clinic")._embedder
    expected = Encoder(find_encoder_files(DEFAULT_ENCODER), not is_released).encode_text(TEXTS[2].strip())
    assert np.array_equal(embedder.embed_requests([TEXTS[2]])[0], expected)
