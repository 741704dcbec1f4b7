"""Starts a network from an exported model. Its weights spread from a clinic, not the coordinator."""

import logging
from pathlib import Path

import msgspec

from peermoe.blobs.codec import get_encoding
from peermoe.blobs.store import compute_digest
from peermoe.enrolment.genesis import ModelSettings
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated, format_expert
from peermoe.model.export import ModelFile
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import FROZEN, SHARED, ModelSpec
from peermoe.model.registry import PACKAGED_MODELS, create_spec, describe_spec_mismatch
from peermoe.text import Vocabulary
from peermoe.text.vocabulary import is_possible_name

logger = logging.getLogger(__name__)


def create_restored_genesis(network: str, export_file: Path, settings: ModelSettings) -> NetworkCreated:
    """Of `settings`, only the encoding, masking, the vocabulary and a custom model's factory apply."""
    get_encoding(settings.encoding)
    file = ModelFile(export_file)
    file.verify_tensors()
    spec = file.spec
    if settings.privacy or spec.privacy:
        raise InputError("--from-export supports neither --privacy-epsilon nor a private network's export")
    if spec.name not in PACKAGED_MODELS:
        if settings.factory is None:
            raise InputError(
                f"{export_file} holds the custom model {spec.name!r}; name its factory with --model"
            )
        # An export has its frozen tensors inline, and only the factory knows which they are.
        spec = create_spec(settings.factory, spec.labels, columns=spec.columns or ())
        if mismatch := describe_spec_mismatch(file.spec, spec):
            raise InputError(f"model {settings.factory!r} is not the model of {export_file}: {mismatch}")
    elif settings.factory:
        raise InputError(f"{export_file} holds the model {spec.name!r}, not {settings.factory!r}")
    vocabulary = _restore_vocabulary(export_file, file.spec.vocabulary or Vocabulary(), settings.vocabulary)
    spec = msgspec.structs.replace(
        spec,
        seeded=False,
        is_restored=True,
        fhir_sources=msgspec.UNSET,
        vocabulary=vocabulary,
        columns=file.spec.columns,
        declarations=file.read_declared_spec().remove_local_units().declarations,
    )
    digests = _compute_digests(file, spec)
    return NetworkCreated(
        network=network,
        model=spec,
        encoding=settings.encoding,
        witnesses={},
        initial_digests=digests,
        masking=settings.masking,
    )


def _restore_vocabulary(export_file: Path, exported: Vocabulary, given: Vocabulary | None) -> Vocabulary:
    """Keep the words that the weights were trained on, but no clinic's own setting that lets names pass."""
    if not (exported.is_closed or exported.network or given):
        raise InputError(
            f"{export_file} has no name filter, and does not record whether its network or only one clinic "
            "had none; give --vocabulary none for a network without one, or --vocabulary FILE, which may be "
            "empty, to turn it on"
        )
    network = exported.network or exported
    own_words = set(exported.additions).difference(network.additions, given.additions if given else ())
    if not (given.is_closed if given else network.is_closed or exported.is_closed):
        logger.warning("the new network has no name filter, so names reach the model")
        return Vocabulary(is_closed=False)
    if names := set(filter(is_possible_name, own_words)):
        logger.warning(
            "the exporting clinic added these words, which are also names; to keep them at every clinic, "
            "repeat `init` with them in --vocabulary FILE: %s",
            " ".join(sorted(names)),
        )
    if own_words := own_words - names:
        logger.warning("every clinic will keep the exporting clinic's words: %s", " ".join(sorted(own_words)))
    return network.apply_override(Vocabulary(additions=(*own_words, *(given.additions if given else ()))))


def check_initial_model(export_file: Path, genesis: NetworkCreated) -> None:
    if not genesis.model.is_restored:
        raise InputError(f"{export_file} cannot be used: this network was not created with --from-export")
    for expert, digest in _compute_digests(ModelFile(export_file), genesis.model).items():
        if digest != genesis.initial_digests[expert]:
            raise InputError(
                f"{export_file} is not the file that `init` was given: expert {format_expert(expert)} differs"
            )


def _compute_digests(file: ModelFile, spec: ModelSpec) -> dict[int, str]:
    layout = ModelLayout(spec)
    return {
        expert: compute_digest(layout.get_layout(expert).build_file(file.read_network_weights(spec, expert)))
        for expert in range(FROZEN if spec.frozen_shapes else SHARED, spec.expert_count)
    }
