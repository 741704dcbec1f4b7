"""One safetensors file that holds a whole model, and prediction from it without a network."""

import contextlib
import functools
from collections import ChainMap
from collections.abc import Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Final, cast

import msgspec
import numpy as np

from peermoe.columns import Note
from peermoe.columns.migration import declare_fitted_unit
from peermoe.errors import InputError
from peermoe.model.builtin.column_statistics import get_medians
from peermoe.model.frozen import format_frozen_name, inline_frozen_shapes, select_frozen
from peermoe.model.prediction import Predictions, compute_predictions, concatenate_predictions
from peermoe.model.protocol import FROZEN, SHARED, ModelSpec, Shapes, Tensors, Vector
from peermoe.model.registry import PACKAGED_MODELS, add_column_names, load_model
from peermoe.model.tensor_file import FileContent, TensorFile, stream_tensor_file

# Version 2 adds `declarations` to the spec, and version 3 `term_indices` and the option `revision`.
# Earlier readers ignore them.
FORMAT_VERSION: Final = 3
_BATCH_LENGTH: Final = 4096
_PERSONAL_PREFIX: Final = "personal."


def _get_prefix(expert: int) -> str:
    return "shared." if expert == SHARED else f"experts.{expert}."


def stream_model_file(
    spec: ModelSpec,
    shared: Tensors,
    experts: Mapping[int, Tensors],
    personal: Tensors | None = None,
    versions: Mapping[int, int] | None = None,
    promotion: tuple[str, int] | None = None,
    initial_experts: Collection[int] = (),
) -> FileContent:
    """Return the file's content, which reads one tensor at a time, after hashing them all.

    `versions` maps experts, and `SHARED`, to their version numbers. `promotion` is the release's name and
    the version in the channel `approved`. `initial_experts` have the weights of their version 0.
    """
    common = {**shared, **experts.get(FROZEN, {})}
    frozen = {name: common.pop(name) for name in spec.frozen_shapes or {}}
    groups: dict[str, Tensors] = {
        _get_prefix(expert): ChainMap(select_frozen(frozen, expert), cast(dict[str, Vector], tensors))
        for expert, tensors in {SHARED: common, **experts}.items()
        if expert != FROZEN
    }
    versions = {expert: version for expert, version in (versions or {}).items() if expert != FROZEN}
    groups[_PERSONAL_PREFIX] = personal or {}
    loaders = {
        prefix + name: functools.partial(group.__getitem__, name)
        for prefix, group in groups.items()
        for name in group
    }
    # Another site's numbers are in the network's units, or in those that it declares.
    spec = spec.remove_local_units() if personal is None else spec
    is_latest = spec.term_indices or spec.options.get("revision", 1) != 1
    metadata = {
        "peermoe_format_version": str(FORMAT_VERSION if is_latest else 2 if spec.declarations else 1),
        "spec": msgspec.json.encode(inline_frozen_shapes(spec)).decode(),
        "versions": msgspec.json.encode(versions).decode(),
    }
    if promotion:
        metadata["promotion"] = msgspec.json.encode(promotion).decode()
    if reverted := sorted(expert for expert in initial_experts if versions.get(expert)):
        metadata["initial_experts"] = msgspec.json.encode(reverted).decode()
    return stream_tensor_file(loaders, metadata)


def write_model_file(
    spec: ModelSpec,
    shared: Tensors,
    experts: Mapping[int, Tensors],
    personal: Tensors | None = None,
    versions: Mapping[int, int] | None = None,
) -> bytes:
    return b"".join(stream_model_file(spec, shared, experts, personal, versions).parts)


class ModelFile:
    """Every read is verified, and raises InputError if its part of the file is damaged."""

    def __init__(self, path: Path) -> None:
        self._path = path
        with self._convert_errors():
            self._file = TensorFile(path)
            metadata = self._file.metadata
            format_version = metadata.get("peermoe_format_version")
            if format_version not in [str(number) for number in range(1, FORMAT_VERSION + 1)]:
                raise InputError(
                    f"{path} is not a peermoe export of format version 1 to {FORMAT_VERSION} "
                    f"(its peermoe_format_version is {format_version or 'absent'})"
                )
            self._file.verify_header()
            self.spec = msgspec.json.decode(metadata.get("spec", ""), type=ModelSpec)
            self.versions = msgspec.json.decode(metadata.get("versions", ""), type=dict[int, int])
            self.initial_experts = msgspec.json.decode(metadata.get("initial_experts", "[]"), type=set[int])
            self.initial_experts |= {expert for expert, version in self.versions.items() if version == 0}
            self.promotion: tuple[str, int] | None = None
            if "promotion" in metadata:
                self.promotion = msgspec.json.decode(metadata["promotion"], type=tuple[str, int])

    def read_declared_spec(self) -> ModelSpec:
        """Return `spec`, with the fitted units of a network from before 0.3.0 as its declared ones."""
        columns = self.spec.get_columns()[1:]
        if (
            not columns
            or "column_counts" not in self.spec.shared_shapes
            or self.spec.name not in PACKAGED_MODELS
        ):
            return self.spec
        declarations = map(declare_fitted_unit, columns, get_medians(self.read_weights(SHARED)))
        return msgspec.structs.replace(self.spec, declarations=tuple(declarations))

    def verify_tensors(self) -> None:
        """Read the whole file. One without digests can show damage only in its shapes or values."""
        self.read_personal()
        for expert in range(SHARED, self.spec.expert_count):
            for name, tensor in self.read_weights(expert).items():
                # A custom model's frozen tensors may hold infinities, as an attention mask does.
                if self.spec.name in PACKAGED_MODELS and not np.isfinite(tensor).all():
                    raise InputError(
                        f"model file {self._path} is damaged: {_get_prefix(expert)}{name} is not finite"
                    )

    def close(self) -> None:
        self._file.close()

    def read_personal(self) -> Tensors:
        return self._read_group(_PERSONAL_PREFIX)

    def read_network_weights(self, spec: ModelSpec, expert: int) -> Tensors:
        """Return `expert`, `SHARED` or `FROZEN` as a network with `spec` versions it."""
        frozen_shapes = spec.frozen_shapes or {}
        if expert == FROZEN:
            return {
                format_frozen_name(owner, name): self._read_tensor(_get_prefix(owner) + name)
                for owner in range(SHARED, spec.expert_count)
                for name in select_frozen(frozen_shapes, owner)
            }
        frozen = select_frozen(frozen_shapes, expert)
        return {name: tensor for name, tensor in self.read_weights(expert).items() if name not in frozen}

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise InputError(f"cannot read model file {self._path}: {error}") from None

    def _read_tensor(self, name: str) -> Vector:
        with self._convert_errors():
            return self._file.read_tensor(name)

    def _read_group(self, prefix: str) -> dict[str, Vector]:
        return {
            name.removeprefix(prefix): self._read_tensor(name)
            for name in sorted(self._file.shapes)
            if name.startswith(prefix)
        }

    def read_weights(self, expert: int) -> Tensors:
        tensors = self._read_group(_get_prefix(expert))
        shapes: Shapes = {name: tensor.shape for name, tensor in tensors.items()}
        expected_shapes = self.spec.shared_shapes if expert == SHARED else self.spec.expert_shapes
        if shapes != expected_shapes:
            raise InputError(
                f"model file {self._path} has the tensors {shapes} under {_get_prefix(expert)!r}, "
                f"expected {expected_shapes}"
            )
        return tensors


class OfflineModel:
    """An exported model. It is verified at once, but an expert is loaded only when a text is routed to it."""

    def __init__(
        self,
        path: Path,
        factory: str | None = None,
        encoder_directory: Path | None = None,
        vocabulary: Path | None = None,
        column_names: Sequence[str] = (),
        local_columns: Sequence[str] = (),
    ) -> None:
        """As in a clinic's settings, `vocabulary` and `column_names` add words, and `local_columns` units."""
        self._file = file = ModelFile(path)
        file.verify_tensors()
        self.spec = file.read_declared_spec().apply_local_units(local_columns)
        self.versions, self.promotion = file.versions, file.promotion
        self.initial_experts = file.initial_experts
        spec = self.spec
        if vocabulary and spec.vocabulary and not spec.vocabulary.is_closed and spec.vocabulary.network:
            # `vocabulary` replaces the exporting clinic's `none`, which omits the network's additions.
            spec = msgspec.structs.replace(spec, vocabulary=spec.vocabulary.network)
        spec = add_column_names(spec, column_names)
        self.trainer = load_model(spec, factory, vocabulary, encoder_directory).create_trainer("offline")
        self.personal = file.read_personal()
        if self.personal:
            self.trainer.import_personal(self.personal)
        self.load_weights = functools.cache(file.read_weights)
        self._shared = self.load_weights(SHARED)

    def predict_texts(self, texts: Sequence[Note]) -> Predictions:
        parts = []
        for start in range(0, len(texts), _BATCH_LENGTH):
            chunk = texts[start : start + _BATCH_LENGTH]
            batch = self.trainer.route_texts(chunk, self._shared)
            experts = {expert: self.load_weights(expert) for expert in set[int]().union(*batch.experts)}
            parts.append(
                compute_predictions(self.trainer, chunk, batch, self._shared, experts, self.initial_experts)
            )
        return concatenate_predictions(parts, len(self.spec.labels))

    def predict_probabilities(self, texts: Sequence[Note]) -> Vector:
        """Return probabilities of shape (texts, `spec.labels`). Only `predict_texts` reports abstentions."""
        return self.predict_texts(texts).probabilities

    def close(self) -> None:
        """Close the file. Only the experts that have been loaded remain available."""
        self._file.close()


def load_offline_model(
    path: Path, factory: str | None = None, encoder_directory: Path | None = None
) -> OfflineModel:
    return OfflineModel(path, factory, encoder_directory)
