"""One safetensors file that holds a whole model, and prediction from it without a network."""

import functools
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Final, cast

import msgspec
import numpy as np
import safetensors

from peermoe.errors import InputError
from peermoe.model.frozen import format_frozen_name, inline_frozen_shapes, select_frozen
from peermoe.model.layout import Layout
from peermoe.model.prediction import Predictions, compute_predictions, concatenate_predictions
from peermoe.model.protocol import FROZEN, SHARED, ModelSpec, Shapes, Tensors, Vector
from peermoe.model.registry import load_model

FORMAT_VERSION: Final = 1
_BATCH_LENGTH: Final = 4096
_PERSONAL_PREFIX: Final = "personal."


def _get_prefix(expert: int) -> str:
    return "shared." if expert == SHARED else f"experts.{expert}."


def list_model_file_parts(
    spec: ModelSpec,
    shared: Tensors,
    experts: Mapping[int, Tensors],
    personal: Tensors | None = None,
    versions: Mapping[int, int] | None = None,
) -> list[bytes | memoryview]:
    """Return the file's content as views of the tensors.

    `versions` maps experts, and `SHARED`, to their version numbers.
    """
    common = {**shared, **experts.get(FROZEN, {})}
    frozen = {name: common.pop(name) for name in spec.frozen_shapes or {}}
    groups: dict[str, Tensors] = {
        _get_prefix(expert): {**tensors, **select_frozen(frozen, expert)}
        for expert, tensors in {SHARED: common, **experts}.items()
        if expert != FROZEN
    }
    versions = {expert: version for expert, version in (versions or {}).items() if expert != FROZEN}
    groups[_PERSONAL_PREFIX] = personal or {}
    tensors = {
        prefix + name: np.asarray(tensor, np.float32, order="C")
        for prefix, group in groups.items()
        for name, tensor in group.items()
    }
    metadata = {
        "peermoe_format_version": str(FORMAT_VERSION),
        "spec": msgspec.json.encode(inline_frozen_shapes(spec)).decode(),
        "versions": msgspec.json.encode(versions).decode(),
    }
    layout = Layout({name: tensor.shape for name, tensor in tensors.items()}, metadata)
    return [layout.header, *(tensors[name].reshape(-1).view(np.uint8).data for name in layout.shapes)]


def write_model_file(
    spec: ModelSpec,
    shared: Tensors,
    experts: Mapping[int, Tensors],
    personal: Tensors | None = None,
    versions: Mapping[int, int] | None = None,
) -> bytes:
    return b"".join(list_model_file_parts(spec, shared, experts, personal, versions))


class ModelFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        try:
            self._file = cast(Any, safetensors.safe_open(path, "numpy"))
            metadata = self._file.metadata() or {}
            if (format_version := metadata.get("peermoe_format_version")) != str(FORMAT_VERSION):
                raise InputError(
                    f"{path} is not a peermoe export of format version {FORMAT_VERSION} "
                    f"(its peermoe_format_version is {format_version or 'absent'})"
                )
            self.spec = msgspec.json.decode(metadata.get("spec", ""), type=ModelSpec)
            self.versions = msgspec.json.decode(metadata.get("versions", ""), type=dict[int, int])
        except (OSError, safetensors.SafetensorError, msgspec.DecodeError) as error:
            raise InputError(f"cannot read model file {path}: {error}") from None

    def close(self) -> None:
        self._file = None

    def read_personal(self) -> Tensors:
        return self._read_group(_PERSONAL_PREFIX)

    def read_network_weights(self, spec: ModelSpec, expert: int) -> Tensors:
        """Return `expert`, `SHARED` or `FROZEN` as a network with `spec` versions it."""
        frozen_shapes = spec.frozen_shapes or {}
        if expert == FROZEN:
            return {
                format_frozen_name(owner, name): self._file.get_tensor(_get_prefix(owner) + name)
                for owner in range(SHARED, spec.expert_count)
                for name in select_frozen(frozen_shapes, owner)
            }
        frozen = select_frozen(frozen_shapes, expert)
        return {name: tensor for name, tensor in self.read_weights(expert).items() if name not in frozen}

    def _read_group(self, prefix: str) -> dict[str, Vector]:
        names = self._file.keys()
        return {
            name.removeprefix(prefix): self._file.get_tensor(name)
            for name in names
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
    """An exported model. An expert is read from the file when a text is first routed to it."""

    def __init__(self, path: Path, factory: str | None = None, encoder_directory: Path | None = None) -> None:
        self._file = file = ModelFile(path)
        self.spec, self.versions = file.spec, file.versions
        self.trainer = load_model(self.spec, factory, encoder_directory=encoder_directory).create_trainer(
            "offline"
        )
        if personal := file.read_personal():
            self.trainer.import_personal(personal)
        self.load_weights = functools.cache(file.read_weights)
        self._shared = self.load_weights(SHARED)

    def predict_texts(self, texts: Sequence[str]) -> Predictions:
        parts = []
        for start in range(0, len(texts), _BATCH_LENGTH):
            chunk = texts[start : start + _BATCH_LENGTH]
            batch = self.trainer.route_texts(chunk, self._shared)
            experts = {expert: self.load_weights(expert) for expert in set[int]().union(*batch.experts)}
            parts.append(
                compute_predictions(self.trainer, chunk, batch, self._shared, experts, self.versions)
            )
        return concatenate_predictions(parts, len(self.spec.labels))

    def predict_probabilities(self, texts: Sequence[str]) -> Vector:
        """Return probabilities of shape (texts, `spec.labels`). Only `predict_texts` reports abstentions."""
        return self.predict_texts(texts).probabilities

    def close(self) -> None:
        """Unmap the file. Only the experts that have been loaded remain available."""
        self._file.close()


def load_offline_model(
    path: Path, factory: str | None = None, encoder_directory: Path | None = None
) -> OfflineModel:
    return OfflineModel(path, factory, encoder_directory)
