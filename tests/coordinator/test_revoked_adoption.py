"""A revoked clinic's adoption, which binds its replacement. See journal/served-bundle.md."""

import pytest

from peermoe.coordinator.core import promotions, releases
from peermoe.ledger.promotions import Adoption
from peermoe.ledger.records import NodeRevoked
from peermoe.protocol.control import AdoptPromotion
from tests.coordinator.test_machine import Driver


@pytest.mark.parametrize("clinics", [[], ["a", "b"]])
def test_promotion_for_another_clinic_keeps_a_revoked_clinics_model(clinics):
    context = Driver().machine._context
    index = context.state.promotions
    releases.create_release(context, "v1", 0.0)
    promotions.promote_release(context, "v1", clinics)
    promotions.adopt_promotion(context, "a", AdoptPromotion(index.get_promotion("a").version, "fit"))
    keys = tuple(context.state.keys["clinic"]["a"])
    context.outbox.append_record(NodeRevoked(name="a", role="clinic", keys=keys, reason="stolen"))
    promotions.promote_release(context, "v1", ["b"])
    assert index.adoptions["a"] == Adoption(index.get_promotion("b"), "fit")
    assert index.get_promotion("a") == index.get_promotion("b")

    releases.create_release(context, "v2", 0.0)
    promotions.promote_release(context, "v2", [])
    releases.delete_release(context, "v1")
