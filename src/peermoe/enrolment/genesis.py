"""Creates the genesis record, which fixes a network's model, encoding and witnesses."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import cast

import msgspec
import numpy as np

from peermoe.blobs.codec import DEFAULT_ENCODING, get_encoding
from peermoe.blobs.store import compute_digest
from peermoe.columns import Column
from peermoe.columns.migration import resolve_column
from peermoe.config import NoteFormat
from peermoe.data.notes import DEFAULT_LABELS, index_labels
from peermoe.data.schema import check_columns
from peermoe.errors import InputError
from peermoe.ledger.membership import count_shortfall
from peermoe.ledger.records import NetworkCreated, format_expert
from peermoe.model import transformer
from peermoe.model.filtering import FilteredModel
from peermoe.model.layout import Layout, ModelLayout
from peermoe.model.privacy import PrivacySettings
from peermoe.model.protocol import FROZEN, SHARED, ModelSpec
from peermoe.model.registry import BUILTIN_MODEL, PACKAGED_MODELS, create_aggregator, create_spec, load_model
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file
from peermoe.text import Vocabulary


class ModelSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The user's choices from which the genesis record's model and encoding follow."""

    model: str = BUILTIN_MODEL
    labels: tuple[str, ...] = DEFAULT_LABELS
    expert_bytes: int | None = None
    seed: int = 0
    options: dict[str, float | int | str | bool] = {}
    encoding: str = DEFAULT_ENCODING
    masking: bool = True
    vocabulary: Vocabulary | None = None
    # The free text first. A local cluster from before 0.3.0 has stored only names.
    columns: tuple[Column | str, ...] = ()
    privacy: PrivacySettings | None = None

    @property
    def factory(self) -> str | None:
        return None if self.model in PACKAGED_MODELS else self.model

    def create_spec(self) -> ModelSpec:
        """Raises InputError for any invalid setting."""
        index_labels(self.labels)
        check_columns([resolve_column(column).name for column in self.columns])
        get_encoding(self.encoding)
        spec = (
            self._create_private_spec()
            if self.privacy
            else create_spec(
                self.model, self.labels, self.expert_bytes, self.seed, self.options, self.columns
            )
        )
        return msgspec.structs.replace(spec, vocabulary=self.vocabulary or spec.vocabulary)

    def _create_private_spec(self) -> ModelSpec:
        if self.model != transformer.MODEL_NAME:
            raise InputError(f"--privacy-epsilon needs --model {transformer.MODEL_NAME}, got {self.model!r}")
        if not self.masking or self.encoding != DEFAULT_ENCODING:
            raise InputError("--privacy-epsilon needs masks; omit --no-masking and --encoding")
        if self.columns[1:]:
            raise InputError(
                "--privacy-epsilon supports no structured columns, whose quantiles have no noise"
            )
        names = [resolve_column(column).name for column in self.columns]
        # No expert trains, so by default each has only one layer.
        return transformer.create_spec(
            self.labels, self.expert_bytes or 1, self.seed, self.options, names, self.privacy
        )


def list_witness_names(count: int) -> list[str]:
    return [f"witness-{number}" for number in range(1, count + 1)]


def count_witnesses(host_domains: Sequence[str | None]) -> int:
    """Return how many of these hosts, the first ones, get a witness in a new network.

    Nine in three domains still commit if one pauses after the loss of a domain, unlike six.
    """
    counts = (count for count in (5, 9, 8, 7, 6) if count <= len(host_domains))
    default = 5 if len(host_domains) >= 5 else 3
    return next((count for count in counts if not count_shortfall(host_domains[:count])), default)


def compute_initial_digests(spec: ModelSpec, factory: str | None) -> dict[int, str]:
    model, layout = load_model(spec, factory), ModelLayout(spec)
    cast(FilteredModel, model).check_new_network()
    digests = {}
    for expert in range(FROZEN if spec.frozen_shapes else SHARED, spec.expert_count):
        if (tensors := model.create_initial_weights(expert)) is None:
            raise InputError(
                f"model {spec.name!r} has no initial weights for expert {format_expert(expert)} on this "
                "machine; creating a network requires all of them"
            )
        digests[expert] = compute_digest(layout.get_layout(expert).build_file(tensors))
    return digests


def create_genesis(network: str, settings: ModelSettings, witnesses: Mapping[str, str]) -> NetworkCreated:
    """`witnesses` maps each witness name to its key fingerprint."""
    spec = settings.create_spec()
    # With `columns` unset, each clinic could append different columns to its texts.
    spec = msgspec.structs.replace(spec, columns=spec.columns or NoteFormat().text_columns)
    return NetworkCreated(
        network=network,
        model=spec,
        encoding=settings.encoding,
        witnesses=dict(witnesses),
        initial_digests=compute_initial_digests(spec, settings.factory),
        masking=settings.masking,
    )


def write_genesis(path: Path, genesis: NetworkCreated) -> None:
    replace_file(path, msgspec.json.format(encode_json_file(genesis)) + b"\n", 0o644)


def compute_update_layout(spec: ModelSpec) -> Layout:
    """Return the tensors of the first shared update, which has none if the shared parts do not train."""
    # An aggregator's counters start at zero, and no other value determines a shape.
    tensors = {name: np.zeros(shape, np.float32) for name, shape in spec.shared_shapes.items()}
    aggregator = create_aggregator(spec)
    return Layout(aggregator.get_update_shapes(tensors) if aggregator.get_sample_size(1, tensors) else {})
