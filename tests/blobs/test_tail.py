import msgspec
import numpy as np
import pytest

from peermoe.blobs.tail import TailMatrix, encode_tail


def create_matrix(deviations, column_count):
    """The rows are a rotation of independent ones with `deviations`."""
    generator = np.random.default_rng(0)
    rotation = np.linalg.qr(generator.standard_normal(2 * [len(deviations)]))[0]
    return (rotation * deviations @ generator.standard_normal((len(deviations), column_count))).astype("f4")


def measure_bits_per_value(matrix, is_low_rank=True):
    """Asserts that decoding returns every value rounded to the step."""
    content = msgspec.msgpack.encode(encode_tail(matrix.copy("K"), 1.0, is_low_rank))
    tail = msgspec.msgpack.decode(content, type=TailMatrix)
    tail.add_values(decoded := np.zeros_like(matrix))
    np.testing.assert_array_equal(decoded, np.rint(matrix / np.float32(tail.step)) * np.float32(tail.step))
    return 8 * len(content) / matrix.size


@pytest.mark.parametrize("order", ["C", "F"])
def test_tail_with_a_decaying_spectrum_takes_under_one_bit_more_than_its_entropy(order):
    deviations = np.geomspace(8000, 3, 200)
    entropy = np.log2(deviations * np.sqrt(2 * np.pi * np.e)).mean()
    assert measure_bits_per_value(create_matrix(deviations, 9000).copy(order)) < entropy + 1


@pytest.mark.parametrize("is_low_rank", [True, False])
@pytest.mark.parametrize("shape", [(1, 70), (2, 2), (5, 3001), (17, 17), (300, 310)])
def test_degenerate_matrices_are_rounded_and_otherwise_lossless(shape, is_low_rank):
    noise = create_matrix(np.ones(shape[0]), shape[1])
    # Tiny first rows need the largest coefficients.
    growing = np.geomspace(0.3, 1e4, shape[0], dtype=np.float32)[:, None] * noise[0]
    for matrix in (noise / 100, noise, 1e12 * noise, noise**9, np.full_like(noise, -1e6), growing):
        measure_bits_per_value(matrix, is_low_rank)


def test_zero_rows_of_a_tensor_take_almost_no_bytes():
    tensor = create_matrix(np.full(128, 500), 2000).T.copy()
    tensor[np.arange(len(tensor)) % 20 > 0] = 0
    assert measure_bits_per_value(tensor.T, is_low_rank=False) < 1


def test_malformed_tail_is_refused():
    tail = encode_tail(matrix := create_matrix(np.full(20, 50), 100), 1.0, True)
    for changes in (
        {"residuals": tail.residuals[1:]},
        {"residuals": [packed[:-1] for packed in tail.residuals]},
        {"regressions": tail.regressions[::-1]},
    ):
        with pytest.raises(ValueError, match="the blob's"):
            msgspec.structs.replace(tail, **changes).add_values(matrix)
