"""A network's models. `LedgerState.genesis` and a clinic's copy of it have the current one."""

from collections.abc import Collection
from typing import Final

import msgspec

from peermoe.blobs.store import compute_digest
from peermoe.ledger.records import ModelDescription, NetworkCreated

# Releases and clinics' files from before the first replacement have no identifier.
FOUNDING_MODEL_ID: Final = ""
_ID_LENGTH: Final = 16


def describe_model(genesis: NetworkCreated) -> ModelDescription:
    return ModelDescription(genesis.model, genesis.initial_digests)


def get_founding_model(genesis: NetworkCreated) -> ModelDescription:
    return genesis.earlier_models[0] if genesis.earlier_models else describe_model(genesis)


def get_founding_record(genesis: NetworkCreated) -> NetworkCreated:
    """Return the record of the genesis file."""
    founding = get_founding_model(genesis)
    return msgspec.structs.replace(
        genesis, model=founding.spec, initial_digests=founding.initial_digests, earlier_models=msgspec.UNSET
    )


def set_model(genesis: NetworkCreated, model: ModelDescription) -> NetworkCreated:
    """Return `genesis` with `model`, and with its present model among the earlier ones."""
    earlier = {_compute_id(item): item for item in (*(genesis.earlier_models or ()), describe_model(genesis))}
    return msgspec.structs.replace(
        genesis,
        model=model.spec,
        initial_digests=model.initial_digests,
        earlier_models=tuple(earlier.values()),
    )


def prune_models(genesis: NetworkCreated, model_ids: Collection[str]) -> NetworkCreated:
    """Keep the founding model, and the earlier ones in `model_ids`."""
    founding, *others = genesis.earlier_models or [describe_model(genesis)]
    kept = (item for item in others if _compute_id(item) in model_ids)
    return msgspec.structs.replace(genesis, earlier_models=(founding, *kept))


def compute_model_id(genesis: NetworkCreated) -> str:
    if not genesis.earlier_models:
        return FOUNDING_MODEL_ID
    model_id = _compute_id(describe_model(genesis))
    return FOUNDING_MODEL_ID if model_id == _compute_id(genesis.earlier_models[0]) else model_id


def find_model(genesis: NetworkCreated, model_id: str) -> ModelDescription | None:
    if model_id == FOUNDING_MODEL_ID:
        return get_founding_model(genesis)
    models = (describe_model(genesis), *(genesis.earlier_models or ()))
    return next((item for item in models if _compute_id(item) == model_id), None)


def compute_models_digest(genesis: NetworkCreated) -> str:
    """Covers the current and the earlier models. It is empty until the first replacement."""
    return _compute_id(genesis) if genesis.earlier_models else ""


def _compute_id(value: msgspec.Struct) -> str:
    # Only string keys can be sorted.
    fields = msgspec.to_builtins(value, str_keys=True)
    return compute_digest(msgspec.json.encode(fields, order="sorted"))[:_ID_LENGTH]
