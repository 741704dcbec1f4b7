"""Resolves a model name or a local factory to its spec, its `Model` and its aggregator."""

import contextlib
import functools
import importlib
import importlib.machinery
import re
import sys
import types
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Final

import msgspec

from peermoe.columns.declaration import Column
from peermoe.columns.migration import resolve_column
from peermoe.config import ClinicConfig
from peermoe.errors import InputError
from peermoe.model import builtin, neural, synthetic, transformer
from peermoe.model.builtin import spec as builtin_spec
from peermoe.model.filtering import FilteredModel
from peermoe.model.fingerprint import describe_code_mismatch
from peermoe.model.frozen import InlineModel, inline_frozen_shapes
from peermoe.model.mean_aggregator import MeanAggregator
from peermoe.model.neural import spec as neural_spec
from peermoe.model.privacy import import_opendp
from peermoe.model.probe import measure_fingerprint
from peermoe.model.protocol import Model, ModelSpec, SharedAggregator
from peermoe.model.storage_model import StorageModel
from peermoe.model.transformer import options as transformer_options
from peermoe.model.transformer.private_gradient import PrivateAggregator
from peermoe.text import Vocabulary, read_vocabulary
from peermoe.text.vocabulary import WORD_PATTERN, find_word_kind, fold_word

BUILTIN_MODEL: Final = "builtin"
SYNTHETIC_MODEL: Final = synthetic.MODEL_NAME
PACKAGED_MODELS: Final = (BUILTIN_MODEL, neural.MODEL_NAME, transformer.MODEL_NAME, SYNTHETIC_MODEL)
# An export of the first release does not list the columns that were appended to its texts. These are the
# usual names that are not words.
_FIRST_RELEASE_COLUMNS: Final = (
    "heartrate",
    "pulserate",
    "resprate",
    "respiratoryrate",
    "bloodpressure",
    "painscore",
)
OPTIONS_TYPES: Final[dict[str, type[msgspec.Struct]]] = {
    BUILTIN_MODEL: builtin_spec.Options,
    neural.MODEL_NAME: neural_spec.Options,
    transformer.MODEL_NAME: transformer_options.Options,
}
# The options that change neither a tensor's shape nor the meaning of a weight.
_TRAINING_OPTION_PATTERN: Final = re.compile(
    r"\w+_(precision|note_count|rate|fraction)|sample_size|personalise\w*|bfloat16|train_dense|reveal_\w+"
)


def set_training_options(spec: ModelSpec, values: Mapping[str, object]) -> ModelSpec:
    """Raises InputError for an invalid value, and for any option that is no training setting."""
    if (options_type := OPTIONS_TYPES.get(spec.name)) is None:
        raise InputError(f"model {spec.name!r} has no training settings; use `peermoe model replace`")
    names = list(filter(_TRAINING_OPTION_PATTERN.fullmatch, options_type.__struct_fields__))
    if unknown := sorted(values.keys() - names):
        raise InputError(
            f"{unknown[0]!r} is no training setting of model {spec.name!r}; expected one of "
            f"{', '.join(names)}. `peermoe model replace --model-option` changes the other options"
        )
    parsed = builtin_spec.parse_options(values, options_type)
    return msgspec.structs.replace(
        spec, options=spec.options | {name: getattr(parsed, name) for name in values}
    )


def create_spec(
    model: str,
    labels: Sequence[str],
    expert_bytes: int | None = None,
    seed: int = 0,
    options: Mapping[str, object] | None = None,
    columns: Sequence[Column | str] = (),
) -> ModelSpec:
    """`model` is a packaged model's name, `package.module:function` or `file.py:function`.

    Such a factory function takes the labels and returns a `Model`. `columns` start with the free text's.
    """
    names = [column if isinstance(column, str) else column.name for column in columns]
    spec = _create_undeclared_spec(model, labels, expert_bytes, seed, options, names)
    if all(isinstance(column, str) for column in columns[1:]):
        return spec
    return msgspec.structs.replace(spec, declarations=tuple(map(resolve_column, columns[1:])))


def _create_undeclared_spec(
    model: str,
    labels: Sequence[str],
    expert_bytes: int | None,
    seed: int,
    options: Mapping[str, object] | None,
    columns: Sequence[str],
) -> ModelSpec:
    if model == BUILTIN_MODEL:
        return builtin.create_spec(labels, expert_bytes, seed, options, columns)
    if model == neural.MODEL_NAME:
        return neural.create_spec(labels, expert_bytes, seed, options, columns)
    if model == transformer.MODEL_NAME:
        return transformer.create_spec(labels, expert_bytes, seed, options, columns)
    if model == SYNTHETIC_MODEL:
        spec = synthetic.create_spec(labels, expert_bytes, seed, options)
    elif expert_bytes is not None or options:
        raise InputError(
            f"model {model!r} is custom, so only its own code can set its expert size and options"
        )
    else:
        spec = _add_fingerprint(_call_factory(model, tuple(labels)))
    if tuple(spec.labels) != tuple(labels):
        raise InputError(f"model {model!r} has labels {list(spec.labels)}, expected {list(labels)}")
    return msgspec.structs.replace(spec, columns=tuple(columns) or spec.columns)


def load_model(
    spec: ModelSpec,
    factory: str | None = None,
    vocabulary: Path | None = None,
    encoder_directory: Path | None = None,
    cache_directory: Path | None = None,
) -> Model:
    """`factory` runs code, so it must come from local configuration and never from a message or a spec.

    `vocabulary` is a file of further words, or `none`. The returned model's spec includes it. The two
    directories are a local copy of the model's encoder, and where the neural model caches embeddings.
    """
    factory = None if factory in PACKAGED_MODELS else factory
    if spec.name == BUILTIN_MODEL and "word_frequencies" not in spec.shared_shapes:
        spec = add_column_names(spec, _FIRST_RELEASE_COLUMNS)
    if vocabulary is not None:
        overridden = (spec.vocabulary or Vocabulary()).apply_override(read_vocabulary(vocabulary))
        spec = msgspec.structs.replace(spec, vocabulary=overridden)
    if spec.name == neural.MODEL_NAME and not factory:
        return FilteredModel(neural.NeuralModel(spec, encoder_directory, cache_directory), spec)
    if spec.name == transformer.MODEL_NAME and not factory:
        return FilteredModel(transformer.TransformerModel(spec, encoder_directory), spec)
    return FilteredModel(_create_model(spec, factory), spec)


def apply_clinic_settings(spec: ModelSpec, config: ClinicConfig) -> ModelSpec:
    """Return `spec` with the clinic's vocabulary and units. Raises InputError."""
    network = spec.vocabulary or Vocabulary()
    vocabulary = add_column_names(spec, config.notes.text_columns[1:]).vocabulary or network
    if config.vocabulary is not None:
        vocabulary = vocabulary.apply_override(read_vocabulary(config.vocabulary))
    if vocabulary != network or not vocabulary.is_closed:
        # A network that starts from this clinic's export must tell the clinic's setting from the network's.
        spec = msgspec.structs.replace(spec, vocabulary=msgspec.structs.replace(vocabulary, network=network))
    return spec.apply_local_units(config.notes.columns)


def load_clinic_model(spec: ModelSpec, config: ClinicConfig) -> Model:
    return load_local_model(apply_clinic_settings(spec, config), config)


def load_local_model(spec: ModelSpec, config: ClinicConfig) -> Model:
    """`spec` has the clinic's settings already."""
    # Only its factory computes version 0 of a seeded custom model. A PyTorch model is not seeded.
    if config.role == "storage" and (spec.name in PACKAGED_MODELS or not spec.seeded):
        return StorageModel(spec)
    if spec.privacy:
        import_opendp()
    if spec.name in PACKAGED_MODELS:
        # During a replacement, a clinic needs the encoders of two models.
        if (encoder := config.encoder_directory) and (encoder / spec.name).is_dir():
            encoder /= spec.name
        return load_model(spec, None, None, encoder, config.state_directory / "embeddings")
    for factory in config.other_model_factories:
        with contextlib.suppress(InputError):
            return load_model(spec, factory)
    return load_model(spec, config.model_factory)


def add_column_names(spec: ModelSpec, names: Sequence[str]) -> ModelSpec:
    """In a network without columns, a client appends `heartrate 112` to a text, so `names` must pass."""
    words = map(fold_word, WORD_PATTERN.findall(" ".join(names)))
    additions = tuple(word for word in words if find_word_kind(word) is None)
    vocabulary = spec.vocabulary or Vocabulary()
    if spec.columns or not (additions and vocabulary.is_closed):
        return spec
    return msgspec.structs.replace(
        spec, vocabulary=vocabulary.apply_override(Vocabulary(additions=additions))
    )


def _add_fingerprint(model: Model) -> ModelSpec:
    fingerprint = model.spec.fingerprint or measure_fingerprint(model)
    return msgspec.structs.replace(model.spec, fingerprint=fingerprint or msgspec.UNSET)


def _create_model(spec: ModelSpec, factory: str | None) -> Model:
    if factory:
        model = _call_factory(factory, tuple(spec.labels))
    elif spec.name not in PACKAGED_MODELS:
        raise InputError(
            f"model {spec.name!r} is custom; name its factory as package.module:function or file.py:function"
        )
    else:
        return builtin.create_model(spec) if spec.name == BUILTIN_MODEL else synthetic.SyntheticModel(spec)
    actual = _add_fingerprint(model) if spec.fingerprint else model.spec
    mismatch = describe_spec_mismatch(spec, actual)
    if not mismatch and spec.fingerprint and not actual.fingerprint:
        mismatch = "its code fails on texts and weights that the network's code answers"
    if mismatch:
        raise InputError(f"model {factory!r} is not the expected model: {mismatch}")
    return InlineModel(model) if model.spec.frozen_shapes and not spec.frozen_shapes else model


def create_aggregator(spec: ModelSpec) -> SharedAggregator:
    """Needs no custom code, so a coordinator never imports a model's framework."""
    if spec.privacy:
        return PrivateAggregator(spec.privacy)
    if spec.name == neural.MODEL_NAME:
        return neural.NeuralAggregator(spec)
    if spec.name == transformer.MODEL_NAME:
        return transformer.TransformerAggregator(spec)
    return builtin.create_aggregator(spec) if spec.name == BUILTIN_MODEL else MeanAggregator(spec)


def describe_spec_mismatch(expected: ModelSpec, actual: ModelSpec) -> str | None:
    """Name the first field that differs, with both values. Return None if the specs are equal."""
    # A spec without these fields has its frozen tensors inline, and encodes all tensors alike.
    if not expected.frozen_shapes:
        actual = inline_frozen_shapes(actual)
    if not expected.exact_tensors:
        actual = msgspec.structs.replace(actual, exact_tensors=msgspec.UNSET)
    if expected.is_restored:
        actual = msgspec.structs.replace(actual, is_restored=True, seeded=expected.seeded)
    # A clinic may override the vocabulary, and a custom model need not declare the network's columns.
    actual = msgspec.structs.replace(
        actual,
        vocabulary=expected.vocabulary,
        columns=actual.columns or expected.columns,
        declarations=expected.declarations,
        term_indices=expected.term_indices,
        fhir_sources=expected.fhir_sources,
        extends_acuity=expected.extends_acuity,
    )
    code_mismatch = None
    if expected.fingerprint and actual.fingerprint:
        code_mismatch = describe_code_mismatch(expected.fingerprint, actual.fingerprint)
    actual = msgspec.structs.replace(actual, fingerprint=expected.fingerprint)
    # The round trip makes lists and tuples equal.
    expected_fields, actual_fields = (
        msgspec.json.decode(msgspec.json.encode(spec)) for spec in (expected, actual)
    )
    return _describe_difference("", expected_fields, actual_fields) or code_mismatch


def _describe_difference(field: str, expected: object, actual: object) -> str | None:
    if isinstance(expected, dict) and isinstance(actual, dict):
        for key in expected | actual:
            name = f"{field}[{key[:100]!r}]" if field else key
            if difference := _describe_difference(name, expected.get(key), actual.get(key)):
                return difference
    if expected == actual:
        return None
    actual_text, expected_text = (
        "absent" if value is None else repr(value)[:200] for value in (actual, expected)
    )
    return f"{field} is {actual_text}, expected {expected_text}"


@functools.cache
def _load_namespace(source: str) -> Mapping[str, object]:
    if not source.endswith(".py"):
        return vars(importlib.import_module(source))
    path = Path(source).resolve()
    # As when Python runs a script, the file can import its siblings.
    sys.path.append(str(path.parent))
    name = f"peermoe_model_{path.stem}"
    module = sys.modules[name] = types.ModuleType(name)
    module.__file__ = str(path)
    importlib.machinery.SourceFileLoader(name, str(path)).exec_module(module)
    return vars(module)


def _call_factory(factory: str, labels: tuple[str, ...]) -> Model:
    source, _, function_name = factory.rpartition(":")
    if not source or not function_name:
        raise InputError(
            f"unknown model {factory!r}; expected {', '.join(PACKAGED_MODELS)}, "
            "package.module:function or file.py:function"
        )
    try:
        function = _load_namespace(source).get(function_name)
        if not callable(function):
            raise InputError(f"cannot load model {factory!r}: {source} has no function {function_name!r}")
        model: Model = function(labels)
    except InputError:
        raise
    except Exception as error:
        raise InputError(f"cannot load model {factory!r}: {type(error).__name__}: {error}") from error
    if not isinstance(getattr(model, "spec", None), ModelSpec):
        raise InputError(f"model factory {factory!r} returned a {type(model).__name__}, expected a Model")
    if model.spec.name in PACKAGED_MODELS:
        raise InputError(f"model factory {factory!r} uses the reserved model name {model.spec.name!r}")
    return model
