"""Promotes releases, and records the model with which each clinic adopts its promotion."""

from collections.abc import Container, Sequence

from peermoe.coordinator.core.context import Context
from peermoe.errors import RefusalError
from peermoe.ledger.promotions import PromotionIndex
from peermoe.ledger.records import PromotionAdopted, ReleasePromoted
from peermoe.ledger.state import LedgerState
from peermoe.protocol.control import AdoptPromotion, Approval, ReleaseBlob, ReleaseContents


def describe_approval(state: LedgerState, clinic: str) -> Approval | None:
    promotion = state.promotions.get_promotion(clinic)
    if promotion is None or clinic in state.domains.storage_peers:
        return None
    adoption = state.promotions.adoptions.get(clinic)
    if adoption and adoption.promotion == promotion:
        return Approval(promotion, adoption)
    digests = state.promotions.approved_digests.get(promotion.release, {})
    return Approval(promotion, adoption, digests.get(clinic))


def promote_release(
    context: Context,
    name: str,
    clinics: Sequence[str],
    lost_releases: Container[str] = (),
    is_forced: bool = False,
) -> None:
    """Without `clinics`, the promotion applies to all.

    It includes the release's other clinics, with unchanged models, because a client cannot fail over to a
    lower version. A revoked clinic is one of them, because its adoption binds its replacement.
    """
    context.state.releases.get_release(name)
    index, enrolled = context.state.promotions, context.state.list_enrolled_clinics()
    if unknown := sorted(set(clinics) - enrolled - index.by_clinic.keys()):
        raise RefusalError("unknown_node", f"no clinic is named {unknown[0][:64]!r}")
    if name in lost_releases and not all(
        _may_hold_release(index, clinic, name) for clinic in clinics or enrolled
    ):
        raise RefusalError(
            "outside_retention",
            f"release {name} is lost: one of its versions has no copy left, so clinics cannot fetch it",
        )
    renumbered = {
        clinic: promotion
        for clinic in sorted(enrolled.union(index.adoptions, index.by_clinic).difference(clinics))
        if clinics and (promotion := index.get_promotion(clinic)) and promotion.release == name
    }
    record = ReleasePromoted(
        name=name,
        clinics=tuple(sorted({*clinics, *renumbered})),
        renumbered_clinics=tuple(renumbered),
        is_forced=is_forced,
    )
    context.outbox.append_record(record)
    version = context.state.sequence + context.state.losses.promotion_offset
    for clinic, previous in renumbered.items():
        if (adoption := index.adoptions.get(clinic)) and adoption.promotion == previous:
            context.outbox.append_record(
                PromotionAdopted(clinic=clinic, version=version, model_digest=adoption.model_digest)
            )
    for clinic in record.clinics or context.fleet.members:
        _send_approval(context, clinic)


def send_approvals(context: Context) -> None:
    for clinic in context.fleet.members:
        _send_approval(context, clinic)


def adopt_promotion(context: Context, clinic: str, message: AdoptPromotion) -> None:
    """The first model wins. After a repeated or outdated message, the clinic has been sent its state."""
    if context.state.promotions.find_unadopted_promotion(clinic, message.version):
        context.outbox.append_record(
            PromotionAdopted(clinic=clinic, version=message.version, model_digest=message.model_digest)
        )
        _send_approval(context, clinic)


def describe_release(context: Context, name: str, clinic: str) -> ReleaseContents:
    """Return the weights of the cohorts that `clinic` was in when the release was created."""
    release = context.state.releases.get_release(name)
    digests = {item.expert: item.digest for item in release.lineages if item.lineage == item.expert}
    digests |= {item.expert: item.digest for item in release.lineages if clinic in item.clinics}
    blobs, holders = {}, {}
    for expert, digest in sorted(digests.items()):
        version = context.state.releases.versions[expert][digest]
        blobs[expert] = ReleaseBlob(version.number, digest, version.package_digest, version.package_size)
        names = sorted(
            context.holdings.find_digest_holders(expert, version.blob_digest).union(version.holders)
        )
        holders[expert] = tuple(context.fleet.list_peers(filter(context.fleet.is_live, names))[:3])
    releases = context.state.releases.by_name
    creation_times = [item.created_at for item in releases.values()]
    return ReleaseContents(blobs, holders, list(releases), creation_times, release.model_id)


def _send_approval(context: Context, clinic: str) -> None:
    if approval := describe_approval(context.state, clinic):
        context.outbox.send_message(clinic, approval)


def _may_hold_release(index: PromotionIndex, clinic: str, name: str) -> bool:
    """Whether `clinic` may have its own copy of the weights, which does not count as a replica."""
    adoption = index.adoptions.get(clinic)
    promotions = index.get_promotion(clinic), adoption.promotion if adoption else None
    return any(promotion and promotion.release == name for promotion in promotions)
