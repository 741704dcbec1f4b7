"""The interface between a model and the network, which sees only named float32 arrays."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Final, NamedTuple, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermoe.columns.declaration import Column, apply_local_declarations
from peermoe.columns.migration import resolve_column
from peermoe.model.acuity import find_urgent_indices
from peermoe.model.factors import Coordinates, Factors
from peermoe.model.fingerprint import Fingerprint
from peermoe.model.privacy import PrivacyBudget
from peermoe.text import Vocabulary

Vector = NDArray[np.float32]
Tensors = Mapping[str, Vector]
# One tensor's part of a delta.
Change = Vector | Factors | Coordinates
Shapes = dict[str, tuple[int, ...]]

# Strings. A model whose attribute `reads_records` is true gets `peermoe.columns.Record`s instead, if
# the network has structured columns.
TrainerInput = Sequence[Any]

# Returns an expert's read-only weights, and blocks while they are fetched from peers.
ExpertLoader = Callable[[int], Tensors]

# The index under which the shared parts are versioned beside the experts.
SHARED: Final = -1
# The index of the tensors that never change; see `frozen.py`. It exists only with `frozen_shapes`.
FROZEN: Final = -2


class Rank(NamedTuple):
    """A tensor's number of basis vectors along one axis of the matrix `(shape[0], prod(shape[1:]))`.

    A vector is a matrix with one row. With rank 0, no trainer changes the tensor.
    """

    axis: int
    rank: int


class ModelSpec(msgspec.Struct, frozen=True, kw_only=True):
    """What all nodes of a network must agree on. It is data: no code travels with it."""

    name: str
    labels: tuple[str, ...]
    expert_count: int
    expert_shapes: Shapes
    shared_shapes: Shapes
    # Unset fields are not encoded, so they leave the hash of a genesis record without them unchanged.
    # A trainer receives these tensors as part of `shared`, and returns no update for them.
    frozen_shapes: Shapes | msgspec.UnsetType = msgspec.UNSET
    # Expert tensors that every encoding carries as float32.
    exact_tensors: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # Needed only to decode what releases before 0.3.0 stored.
    update_rank: int | msgspec.UnsetType = msgspec.UNSET
    # Under `lowrank`, each expert's ranks by tensor. The last entry applies to all further experts, and a
    # tensor without a rank is dense. Unset, `ranks.py` chooses them.
    ranks: tuple[dict[str, Rank], ...] | msgspec.UnsetType = msgspec.UNSET
    # A lineage's merges between two folds, each of which changes its bases. 0 means never.
    fold_interval: int | msgspec.UnsetType = msgspec.UNSET
    # Unset means the shipped vocabulary.
    vocabulary: Vocabulary | msgspec.UnsetType = msgspec.UNSET
    # The free text's column, then the structured ones; see `peermoe.columns`. Unset, a clinic's
    # further columns are appended to the free text. `create_genesis` always sets it.
    columns: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # The type and unit of each of `columns[1:]`. Unset before 0.3.0.
    declarations: tuple[Column, ...] | msgspec.UnsetType = msgspec.UNSET
    # For each of `columns[1:]`, the number from which the shipped models derive its terms, and so its
    # weights. Unset, it is the column's position; see `conversion.assign_term_indices`.
    term_indices: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET
    # A clinic's `COLUMN=SOURCE` entries for `columns[1:]`. Set only in its releases, and so in their exports.
    fhir_sources: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # True if version 0 is the export of an earlier network, and therefore trained.
    is_restored: bool | msgspec.UnsetType = msgspec.UNSET
    # True if `model replace` has appended further labels to an acuity scale.
    extends_acuity: bool | msgspec.UnsetType = msgspec.UNSET
    # Of a custom model's code. It is measured for a new network, unless the model sets it.
    fingerprint: Fingerprint | msgspec.UnsetType = msgspec.UNSET
    # Set if the network trains with differential privacy.
    privacy: PrivacyBudget | msgspec.UnsetType = msgspec.UNSET
    # True if every clinic can compute the initial weights; otherwise they spread through peers.
    seeded: bool = True
    seed: int = 0
    experts_per_round: int = 8
    options: dict[str, float | int | str | bool] = {}

    def list_urgent_indices(self) -> list[int]:
        return find_urgent_indices(self.labels[:3] if self.extends_acuity else self.labels)

    def get_columns(self) -> tuple[Column, ...]:
        """Return `columns` with their declarations."""
        if not self.columns:
            return ()
        return Column(self.columns[0], "text"), *(self.declarations or map(resolve_column, self.columns[1:]))

    def list_indexed_columns(self) -> tuple[Column, ...]:
        """Return `get_columns()`, in which each structured column has its `term_index`."""
        columns = self.get_columns()
        pairs = zip(columns[1:], self.term_indices or range(len(columns[1:])), strict=True)
        return *columns[:1], *(msgspec.structs.replace(column, term_index=index) for column, index in pairs)

    def apply_local_units(self, declarations: Sequence[str]) -> "ModelSpec":
        """`declarations` are a site's own, as `NAME:TYPE[:UNIT]`. Raises InputError."""
        if not (declarations and self.columns):
            return self
        columns = apply_local_declarations(self.get_columns(), declarations)
        return msgspec.structs.replace(self, declarations=columns[1:])

    def remove_local_units(self) -> "ModelSpec":
        columns = tuple(msgspec.structs.replace(c, local_unit="") for c in self.declarations or ())
        return msgspec.structs.replace(self, declarations=columns or msgspec.UNSET)


class Signature(msgspec.Struct, frozen=True, array_like=True):
    """How one clinic uses one expert. `proxy` and `residual` are packed little-endian float16."""

    note_count: int
    proxy: bytes
    residual: bytes


class HeldOutScore(msgspec.Struct, frozen=True, array_like=True):
    """Summed loss of one set of expert weights on a clinic's held-out notes for that expert."""

    note_count: int
    loss_sum: float


@dataclass(frozen=True)
class ExpertUpdate:
    expert: int
    delta: Mapping[str, Change]
    example_count: int


@dataclass(frozen=True)
class SharedUpdate:
    """One clinic's term of the `SharedAggregator`'s sums.

    `tensors` are masked, and at most twice the size of the shared parts, plus 4 KiB. Each is rounded to 16
    bits relative to its largest value. Their norms, `example_count` and `scalars` travel in clear.
    Tensors of int32 are instead sent as they are and without their norms, and need integer weights.
    """

    tensors: Tensors
    example_count: int
    scalars: Mapping[str, float] = field(default_factory=dict)


@dataclass(frozen=True)
class UpdateSummary:
    """The clear part of a `SharedUpdate`. All values are finite, and `example_count` is positive."""

    example_count: int
    # tensor name -> L2 norm
    norms: Mapping[str, float]
    # Chosen by the clinic, so an expected key may be absent.
    scalars: Mapping[str, float]


class RoutedBatch(Protocol):
    @property
    def experts(self) -> Sequence[Sequence[int]]:
        """For each text, the experts that its prediction reads."""


class Trainer(Protocol):
    """One clinic's notes and personal parts.

    `route_texts` and `predict_batch` may run concurrently with any method; all other methods are called
    one at a time, from either of two threads. Weights passed in are read-only. The same `shared` object is
    passed until the shared version changes, so its identity is a valid cache key.
    """

    def set_notes(self, texts: TrainerInput, label_indices: Sequence[int]) -> None:
        """Replace the training notes. Called at start and whenever the exports change."""

    def count_usage(self, shared: Tensors) -> dict[int, int]:
        """Return the routed note count of every expert that this clinic uses."""

    def select_experts(self, round_number: int, shared: Tensors) -> dict[int, int]:
        """Return the example count of each expert to train in this round, without side effects.

        It is also called for the next round, as a forecast. An expert that few clinics forecast is omitted.
        """

    def train_experts(
        self, round_number: int, shared: Tensors, experts: Sequence[int], load_expert: ExpertLoader
    ) -> Iterator[ExpertUpdate]:
        """Yield deltas in the order of `experts`. Each is uploaded while the next one trains.

        `experts` may lack selected ones, and include one whose batch needs a further author.
        """

    def train_shared(
        self, round_number: int, shared: Tensors, load_expert: ExpertLoader
    ) -> SharedUpdate | None:
        """Return an update of the shared parts. Called after `train_experts`, on sampled clinics only."""

    def personalise_model(self, round_number: int, shared: Tensors, load_expert: ExpertLoader) -> None:
        """Refit the personal parts before new versions are served, which can be between any other calls."""

    def compute_signatures(self, shared: Tensors, load_expert: ExpertLoader) -> dict[int, Signature]:
        """Return the matching signature of each expert with enough notes."""

    def score_expert(self, expert: int, shared: Tensors, weights: Tensors) -> HeldOutScore:
        """Score `weights`, which may belong to another cohort, on held-out notes."""

    def route_texts(self, texts: TrainerInput, shared: Tensors) -> RoutedBatch: ...

    def predict_batch(self, batch: RoutedBatch, shared: Tensors, experts: Mapping[int, Tensors]) -> Vector:
        """Return probabilities of shape (texts, labels), including the personal parts."""

    def export_personal(self) -> Tensors:
        """Return the personal parts, for a local export only."""

    def import_personal(self, tensors: Tensors) -> None:
        """Restore the result of `export_personal`, for offline prediction."""


class SharedAggregator(Protocol):
    """Turns weighted sums of clinics' updates into the next shared weights, on the coordinator.

    Any state that it keeps, such as momentum, is discarded in a restart and after a rollback.
    """

    def get_sample_size(self, round_number: int, shared: Tensors) -> int:
        """Return how many clinics should send an update. With 0 the shared parts stay unchanged."""

    def get_update_shapes(self, shared: Tensors) -> Shapes:
        """Return the tensors of an update that is based on `shared`."""

    def weigh_updates(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary]
    ) -> Mapping[str, NDArray[Any]]:
        """Return, per tensor name, a non-negative weight for each of at least three summaries."""

    def apply_sums(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary], sums: Tensors
    ) -> Tensors:
        """Return the next shared weights. A sum with fewer than three non-zero terms is all zeros.

        Every other sum is dithered, so only its zeros are exact.
        """


class Model(Protocol):
    @property
    def spec(self) -> ModelSpec: ...

    def create_initial_weights(self, expert: int) -> Tensors | None:
        """Return version 0 of `expert` (or `SHARED`), or None if it must come from a peer.

        With `spec.seeded` the result must be bit-identical on every machine and NumPy release.
        """

    def create_trainer(self, clinic: str) -> Trainer: ...
