"""Classifies everything that a clinic sends, so that a new field cannot bypass differential privacy."""

import typing

import msgspec
import pytest

from peermoe.clinic import node
from peermoe.protocol import control, link
from peermoe.protocol.withholding import CONSTANT_FIELDS, REFUSED_CALLS, WITHHELD_MESSAGES, MessageFilter

# The fields that no note determines. A new one belongs here only if it follows from the configuration, the
# network's state or the published weights. Otherwise it belongs in `CONSTANT_FIELDS`.
PUBLIC_FIELDS = {
    "Hello": (
        "joined_sequence address uplink_mbps downlink_mbps model has_initial_weights held "
        "versions unmasking_key redial_s legacy_versions domain evidence capacity_bytes role "
        "witness witness_key share_key models_digest"
    ),
    "Held": "pin norm access_key size known_seeds sketch",
    "HeldGroup": "expert base_version clinics rows",
    "Lost": "pins",
    "Discarded": "pins",
    "Intent": "round followed",
    "Withdraw": "round expert is_serving",
    "Health": "software_version witness is_training input_digests",
    "RequestHeads": "experts min_versions",
    "Served": "versions current_round",
    "Merged": "plan_hash result",
    "MergeFailed": "plan_hash reason unavailable_contribution",
    # `quantise_update` makes the norms and exponents of an integer update constant.
    "SharedOffer": "round base_version digest norms exponents envelopes",
    "Finished": "round upload_bytes refresh_bytes max_staleness peak_upload_slots",
    "Prefetched": "expert lineage digest",
    "Leave": "",
    # The personal parts, and so the digest, include a random salt.
    "AdoptPromotion": "version model_digest",
    "ApprovedServed": "promotion",
    "Unreachable": "names",
    "Connected": "evidence",
    "HeldPage": "frame",
    "OpenSession": "frame",
    "Digests": "frame",
    "CompressedFrame": "frame",
}
# No note determines the answers to these calls.
PUBLIC_CALLS = (
    "Admit Append ConfirmSession ConvertVersions Fetch FetchBatch IdentifyBatch PrependHistory "
    "ProbeHolder Promise ReadBatches Reduce ReleaseLease RenewLease Store SumMasks SumSeeds"
)


def list_sent_types():
    return [control.Hello, *typing.get_args(control.ClinicMessage), *typing.get_args(link.ClinicLinkMessage)]


@pytest.mark.parametrize("message_type", list_sent_types(), ids=lambda item: item.__name__)
def test_every_field_is_public_constant_or_withheld(message_type):
    if message_type in WITHHELD_MESSAGES:
        assert message_type.__name__ not in PUBLIC_FIELDS
    else:
        classified = [*PUBLIC_FIELDS[message_type.__name__].split(), *CONSTANT_FIELDS.get(message_type, ())]
        assert sorted(classified) == sorted(message_type.__struct_fields__)


def test_every_call_is_public_or_refused():
    decoders = node._COORDINATOR_REQUEST_DECODER, node._PEER_REQUEST_DECODER
    calls = {item for decoder in decoders for item in typing.get_args(decoder.type)}
    assert {item.__name__ for item in calls.difference(REFUSED_CALLS)} == set(PUBLIC_CALLS.split())


def test_change_of_the_exports_sends_no_message():
    message_filter, health = (
        MessageFilter(),
        control.Health("1", note_count=7, exported_at=9, is_training=True),
    )
    assert message_filter.filter_message(health) == control.Health("1", is_training=True)
    assert message_filter.filter_message(msgspec.structs.replace(health, note_count=8)) is None
    assert message_filter.filter_message(control.Problem("bad_export", "")) is None
