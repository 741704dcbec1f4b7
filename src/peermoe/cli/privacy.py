"""The options of differential privacy, which `init` and `cluster up` share."""

from dataclasses import dataclass
from typing import Annotated, Any, Final

import typer

from peermoe.errors import InputError
from peermoe.model import privacy
from peermoe.model.aggregation import MIN_TERM_COUNT

_DEFAULT_ROUND_COUNT: Final = 40
_DEFAULT_CLINIC_SHARE: Final = 0.8


@dataclass(frozen=True, kw_only=True)
class PrivacyOptions:
    privacy_epsilon: Annotated[
        float | None, typer.Option(help="Each note's differential privacy, over the network's whole life.")
    ] = None
    privacy_rounds: Annotated[
        int | None,
        typer.Option(min=1, max=privacy.MAX_ROUND_COUNT, help="They spend the budget.", show_default="40"),
    ] = None
    privacy_min_clinics: Annotated[
        int | None,
        typer.Option(
            min=MIN_TERM_COUNT,
            max=privacy.MAX_CLINIC_COUNT,
            help="They share the noise, and a round needs them.",
            show_default="80% of the first round's clinics",
        ),
    ] = None

    def create_overrides(self, clinic_count: int) -> dict[str, Any]:
        """Return the fields of `ModelSettings` that the user gave."""
        if self.privacy_epsilon is None:
            if self.privacy_rounds or self.privacy_min_clinics:
                raise InputError("--privacy-rounds and --privacy-min-clinics need --privacy-epsilon")
            return {}
        if not privacy.MIN_EPSILON <= self.privacy_epsilon <= privacy.MAX_EPSILON:
            raise InputError(
                f"--privacy-epsilon is {self.privacy_epsilon:g}; "
                f"expected {privacy.MIN_EPSILON:g} to {privacy.MAX_EPSILON:g}"
            )
        default_count = min(int(_DEFAULT_CLINIC_SHARE * clinic_count), privacy.MAX_CLINIC_COUNT)
        min_count = self.privacy_min_clinics or max(default_count, MIN_TERM_COUNT)
        if min_count > max(clinic_count, MIN_TERM_COUNT):
            raise InputError(
                f"--privacy-min-clinics is {min_count}, but the first round has {clinic_count} clinics "
                "(in `init`, --minimum-clinics)"
            )
        round_count = self.privacy_rounds or _DEFAULT_ROUND_COUNT
        return {"privacy": privacy.PrivacySettings(self.privacy_epsilon, round_count, min_count)}
