"""A served model: versions, and the personal parts that were fitted to them."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from peermoe.columns import Note
from peermoe.errors import RefusalError
from peermoe.ledger.promotions import Promotion
from peermoe.ledger.records import format_expert
from peermoe.model.export import stream_model_file
from peermoe.model.layout import ModelLayout
from peermoe.model.prediction import Predictions, compute_predictions
from peermoe.model.protocol import SHARED, ModelSpec, RoutedBatch, Tensors, Trainer
from peermoe.model.tensor_file import FileContent
from peermoe.protocol.answers import Channel
from peermoe.serving.versions import LazyTensors, ServedVersion, Snapshot


class Bundle(NamedTuple):
    """It never changes, so any thread may keep reading it. A channel serves by replacing its reference."""

    spec: ModelSpec
    # The tensors of SHARED include the frozen ones.
    versions: Mapping[int, ServedVersion]
    # It predicts with `personal`, and is never fitted again.
    trainer: Trainer
    personal: Tensors
    # Those that have the weights of version 0.
    initial_experts: Collection[int]
    # None in the channel `latest`.
    promotion: Promotion | None = None
    # Whether its weights never leave the memory, so that a small request may run on the event loop.
    is_inline: bool = False

    @property
    def channel(self) -> Channel:
        return "approved" if self.promotion else "latest"

    def has_versions(self, min_versions: Mapping[int, int]) -> bool:
        return all(self.get_version(expert) >= version for expert, version in min_versions.items())

    def check_versions(self, min_versions: Mapping[int, int]) -> None:
        for expert, minimum in min_versions.items():
            if (version := self.get_version(expert)) < minimum:
                subject = "the approved model" if self.promotion else f"expert {format_expert(expert)}"
                raise RefusalError("catching_up", f"{subject} is at version {version} here, below {minimum}")

    def get_version(self, expert: int) -> int:
        """Return the number that the expert has in the bundle's channel."""
        return self.promotion.version if self.promotion else self.versions[expert].version

    def predict_notes(self, texts: Sequence[Note]) -> tuple[RoutedBatch, Predictions]:
        shared = self.versions[SHARED].tensors
        if self.is_inline and isinstance(self.versions, Snapshot) and len(texts) >= self.spec.expert_count:
            # Load every expert now: the next bundle may replace a mirrored package during `route_texts`.
            for expert in range(self.spec.expert_count):
                self.versions.load_tensors(expert)
        batch = self.trainer.route_texts(texts, shared)
        experts = {int(e): self.versions[int(e)].tensors for e in set[int]().union(*batch.experts)}
        return batch, compute_predictions(self.trainer, texts, batch, shared, experts, self.initial_experts)


def find_initial_experts(
    versions: Mapping[int, ServedVersion], initial_digests: Mapping[int, str]
) -> set[int]:
    """Version numbers cannot tell, because a rollback gives the initial weights a higher one."""
    return {expert for expert, served in versions.items() if served.digest == initial_digests.get(expert)}


def stream_dense_model(
    spec: ModelSpec,
    initial_digests: Mapping[int, str],
    versions: Mapping[int, ServedVersion],
    personal: Tensors | None,
    promotion: Promotion | None = None,
) -> FileContent:
    """Return an export, which materialises one expert at a time."""
    model_layout = ModelLayout(spec)

    def view_dense_tensors(expert: int) -> Tensors:
        layout = model_layout.get_layout(expert)
        return LazyTensors(layout.shapes, lambda: layout.view_tensors(versions[expert].load_weights()))

    return stream_model_file(
        spec,
        view_dense_tensors(SHARED),
        {expert: view_dense_tensors(expert) for expert in versions if expert != SHARED},
        personal,
        {expert: served.version for expert, served in versions.items()},
        (promotion.release, promotion.version) if promotion else None,
        find_initial_experts(versions, initial_digests),
    )
