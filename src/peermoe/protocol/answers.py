"""A clinic's JSON answers, as the OpenAPI document describes them and the client returns them."""

from typing import Literal

import msgspec

ExpertName = int | Literal["shared"]
Channel = Literal["approved", "latest"]


class ExpertVersion(msgspec.Struct, frozen=True):
    expert: int
    version: int


class IgnoredField(msgspec.Struct, frozen=True):
    """Words or a cell that the model did not use. `field` is a column, or `text` without columns."""

    field: str
    reason: str


class Prediction(msgspec.Struct, frozen=True):
    """`label` is null, and `abstain_reason` is set, if the model has no basis for an answer."""

    label: str | None
    probabilities: dict[str, float]
    experts: list[ExpertVersion]
    abstain_reason: str | None = None
    ignored: list[IgnoredField] = []


class Predictions(msgspec.Struct, frozen=True):
    predictions: list[Prediction]
    shared_version: int
    channel: Channel = "latest"
    # Set in the channel `approved`.
    release: str | None = None
    # Set if the request has `allow_stale`.
    is_stale: bool | None = None
    # By column, the unit in which this node reads a number that has none.
    units: dict[str, str] = {}


class ServedExpert(msgspec.Struct, frozen=True):
    expert: ExpertName
    lineage: int
    version: int
    digest: str


class ServedExperts(msgspec.Struct, frozen=True):
    experts: list[ServedExpert]


class SavedContribution(msgspec.Struct, frozen=True):
    contribution_id: str
    holders: tuple[str, ...]
    sequence: int
