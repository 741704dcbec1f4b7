import msgspec
import pytest
from msgspec.structs import replace

from peermoe.errors import InputError
from peermoe.model import registry
from peermoe.model.mean_aggregator import MeanAggregator
from peermoe.model.protocol import ModelSpec

LABELS = ("low", "high")
SOURCE = """
from msgspec.structs import replace
from peermoe.model import synthetic

def create_model(labels):
    return synthetic.SyntheticModel(replace(synthetic.create_spec(labels, 64), name="custom"))

def create_fixed_labels(labels):
    return create_model(("a", "b"))

def create_reserved_name(labels):
    return synthetic.SyntheticModel(synthetic.create_spec(labels))

def create_nothing(labels):
    return None

def raise_error(labels):
    raise KeyError("width")
"""


@pytest.fixture
def source_path(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (path := tmp_path / "custom_model.py").write_text(SOURCE)
    return path


@pytest.mark.parametrize("name", registry.PACKAGED_MODELS)
def test_packaged_model_loads_from_a_transmitted_spec(name):
    spec = registry.create_spec(name, LABELS, 100_000, 7, {})
    received = msgspec.msgpack.decode(msgspec.msgpack.encode(spec), type=ModelSpec)
    model = registry.load_model(received, None)
    assert (model.spec, spec.name, spec.seed) == (spec, name, 7)
    assert registry.create_aggregator(received).get_sample_size(1, model.create_initial_weights(-1)) > 0


@pytest.mark.parametrize("is_file", [True, False])
def test_factory_loads_from_a_file_or_module(source_path, is_file):
    factory = f"{source_path if is_file else source_path.stem}:create_model"
    spec = registry.create_spec(factory, LABELS, None, 0, {})
    assert (spec.name, spec.labels, spec.expert_shapes) == ("custom", LABELS, {"weight": (16,)})
    assert registry.load_model(spec, factory).spec == spec
    assert isinstance(registry.create_aggregator(spec), MeanAggregator)
    with pytest.raises(InputError, match=r"expert_shapes\['weight'\] is \[16\], expected \[32\]"):
        registry.load_model(replace(spec, expert_shapes={"weight": (32,)}), factory)


def test_spec_cannot_name_code(tmp_path):
    (tmp_path / "marker.py").write_text(f"open({str(tmp_path / 'executed')!r}, 'w').close()")
    spec = replace(registry.create_spec("synthetic", LABELS), name=f"{tmp_path}/marker.py:create_model")
    for factory in (None, "builtin"):
        with pytest.raises(InputError, match="is custom; name its factory"):
            registry.load_model(spec, factory)
    assert not (tmp_path / "executed").exists()


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ("bert", "unknown model 'bert'"),
        ("{}.absent.py:create_model", "No such file"),
        ("{}:absent", "has no function 'absent'"),
        ("{}:create_nothing", "returned a NoneType"),
        ("{}:raise_error", "KeyError: 'width'"),
        ("{}:create_fixed_labels", r"has labels \['a', 'b'\], expected \['low', 'high'\]"),
        ("{}:create_reserved_name", "reserved model name 'synthetic'"),
    ],
)
def test_invalid_factory_is_named(source_path, model, message):
    with pytest.raises(InputError, match=message):
        registry.create_spec(model.format(source_path), LABELS)


def test_custom_model_refuses_an_expert_size(source_path):
    with pytest.raises(InputError, match="expert size"):
        registry.create_spec(f"{source_path}:create_model", LABELS, 1024)


def test_mismatch_names_the_field_and_both_values():
    spec = registry.create_spec("synthetic", LABELS, 64)
    assert registry.describe_spec_mismatch(spec, replace(spec, expert_shapes={"weight": [16]})) is None
    for changes, expected in [
        ({"labels": ("high", "low")}, "labels is ['high', 'low'], expected ['low', 'high']"),
        ({"seed": 1}, "seed is 1, expected 0"),
        ({"shared_shapes": {}}, "shared_shapes['weight'] is absent, expected [256]"),
        ({"options": spec.options | {"extra": 1}}, "options['extra'] is 1, expected absent"),
    ]:
        assert registry.describe_spec_mismatch(spec, replace(spec, **changes)) == expected
