"""The ledger's state about promotions: which release each clinic is to serve, and which it has adopted."""

from collections.abc import Collection

import msgspec

POLICY_ACTOR = "promotion policy"
# No clinic has this name.
_ALL_CLINICS = ""


def format_scheduled_name(round_number: int) -> str:
    """An operator cannot give a release this name in this round, so it identifies the policy's."""
    return f"scheduled-{round_number}"


class Promotion(msgspec.Struct, frozen=True, array_like=True):
    release: str
    # Its record's sequence plus `LossIndex.promotion_offset`, so above all earlier versions.
    version: int


class Adoption(msgspec.Struct, frozen=True, array_like=True):
    """A clinic answers under the promotion's version only with the model that has `model_digest`."""

    promotion: Promotion
    model_digest: str


class PromotionIndex(msgspec.Struct):
    # For every clinic that is absent from `by_clinic`, including those that join later.
    default: Promotion | None = None
    by_clinic: dict[str, Promotion] = {}
    adoptions: dict[str, Adoption] = {}
    # release -> the clinics for which a later promotion has replaced it; `_ALL_CLINICS` if it was the default
    replaced: dict[str, set[str]] = {}
    # Whether the promotion policy has made the last promotion.
    is_last_scheduled: bool = False
    # Of the last rollback or conversion, which has withdrawn the weights of every earlier release.
    rollback_round: int = -1
    # release -> clinic -> the model that it adopted under a replaced promotion, and must serve again
    approved_digests: dict[str, dict[str, str]] = {}
    # The releases that have passed the comparison of a promotion for some clinics.
    compared_releases: set[str] = set()

    def needs_comparison(self, clinic: str, release: str) -> bool:
        """Whether the clinic has an approved release, and `release` was never approved for it."""
        current = self.get_promotion(clinic)
        is_earlier = not self.replaced.get(release, set()).isdisjoint((clinic, _ALL_CLINICS))
        is_default = self.default is not None and self.default.release == release
        return current is not None and not (current.release == release or is_earlier or is_default)

    def has_passed_comparison(self, release: str) -> bool:
        """Whether a clinic has compared `release`, and still has it as its own promotion."""
        return release in self.compared_releases and self.find_named_clinic(release) is not None

    def get_promotion(self, clinic: str) -> Promotion | None:
        return self.by_clinic.get(clinic, self.default)

    def find_unadopted_promotion(self, clinic: str, version: int) -> Promotion | None:
        """Return the clinic's promotion if it has `version` and the clinic has not adopted it yet."""
        promotion, adoption = self.get_promotion(clinic), self.adoptions.get(clinic)
        is_adopted = adoption is not None and adoption.promotion == promotion
        return promotion if promotion and promotion.version == version and not is_adopted else None

    def add_promotion(
        self,
        promotion: Promotion,
        clinics: Collection[str],
        actor: object = None,
        renumbered_clinics: Collection[str] = (),
        is_forced: bool = False,
    ) -> None:
        """Without `clinics`, it replaces every earlier promotion."""
        self.is_last_scheduled = actor == POLICY_ACTOR
        if not is_forced and any(self.needs_comparison(clinic, promotion.release) for clinic in clinics):
            self.compared_releases.add(promotion.release)
        for clinic in clinics or self.adoptions:
            if (adoption := self.adoptions.get(clinic)) and adoption.promotion == self.get_promotion(clinic):
                digests = self.approved_digests.setdefault(adoption.promotion.release, {})
                digests[clinic] = adoption.model_digest
        # Naming a clinic that already has the release approves a new fit.
        for clinic in set(clinics).difference(renumbered_clinics):
            if (previous := self.get_promotion(clinic)) and previous.release == promotion.release:
                self.approved_digests.get(promotion.release, {}).pop(clinic, None)
        for clinic in clinics or (*self.by_clinic, _ALL_CLINICS):
            if previous := self.get_promotion(clinic):
                self.replaced.setdefault(previous.release, set()).add(clinic)
        if clinics:
            self.by_clinic.update(dict.fromkeys(clinics, promotion))
            if self.default and self.default.release == promotion.release:
                self.default = promotion
        else:
            self.default, self.by_clinic = promotion, {}

    def renumber_promotions(self, first_version: int) -> int:
        """Keep their order and their adopted models, and return the highest version that is now used."""
        adopted = (adoption.promotion for adoption in self.adoptions.values())
        old = sorted({item.version for item in (self.default, *self.by_clinic.values(), *adopted) if item})

        def renumber(promotion: Promotion) -> Promotion:
            return Promotion(promotion.release, first_version + old.index(promotion.version))

        self.default = self.default and renumber(self.default)
        self.by_clinic = {name: renumber(item) for name, item in self.by_clinic.items()}
        self.adoptions = {
            name: Adoption(renumber(item.promotion), item.model_digest)
            for name, item in self.adoptions.items()
        }
        return first_version + len(old) - 1

    def is_promoted(self, release: str, clinics: Collection[str]) -> bool:
        promotions = (self.default, *map(self.by_clinic.get, clinics))
        return any(promotion and promotion.release == release for promotion in promotions)

    def list_releases(self) -> set[str]:
        """Return the promoted releases. A revoked clinic keeps its promotion for its replacement."""
        return {promotion.release for promotion in (self.default, *self.by_clinic.values()) if promotion}

    def find_named_clinic(self, release: str) -> str | None:
        return next((name for name, item in self.by_clinic.items() if item.release == release), None)

    def forget_release(self, release: str) -> None:
        self.replaced.pop(release, None)
        self.approved_digests.pop(release, None)
        self.compared_releases.discard(release)
        # Only a ledger of release 0.2.0 deletes the release of a revoked clinic.
        for clinic in [name for name, item in self.by_clinic.items() if item.release == release]:
            del self.by_clinic[clinic]
            self.adoptions.pop(clinic, None)
