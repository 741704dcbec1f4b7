"""Each clinic's network link: the standard profiles and the `links.csv` file."""

import csv
import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar

import numpy as np

from peermoe.config import Role, parse_domain, parse_role
from peermoe.data.row import Row
from peermoe.data.table import normalise_name, parse_valid_table
from peermoe.errors import InputError
from peermoe.text import normalise_text
from peermoe.text_files import read_text

T = TypeVar("T")

LINK_COLUMNS = ("clinic", "uplink_mbps", "downlink_mbps", "inbound")
# The inbound clinics that a network needs to make progress through one failure.
FAULT_TOLERANT_INBOUND_COUNT = 5

_TRUE_WORDS, _FALSE_WORDS = ("true", "yes", "y", "1"), ("false", "no", "n", "0")
# 1.000 and 1,000 mean 1 in some locales and 1000 in others, so that form is refused.
_RATE_PATTERN = re.compile(r"(?![1-9]\d{0,2}[.,]\d{3}$)\+?(\d{1,9}([.,]\d*)?|\.\d+)([eE][+-]?\d{1,2})?")


@dataclass(frozen=True)
class Link:
    uplink_mbps: float
    downlink_mbps: float
    inbound: bool
    # The clinic's failure domain, in lower case.
    domain: str | None = None
    role: Role = "clinic"


# The percentage of clinics on each link, fastest first.
LINK_PROFILES = {
    "reference": {
        Link(1000, 1000, True): 10,
        Link(100, 300, True): 25,
        Link(20, 100, True): 15,
        Link(20, 100, False): 25,
        Link(10, 25, False): 25,
    },
    "firewalled": {
        Link(1000, 1000, True): 10,
        Link(100, 300, False): 25,
        Link(20, 100, False): 40,
        Link(3, 25, False): 25,
    },
}


def assign_links(profile: str, clinic_count: int, seed: int) -> list[Link]:
    """Return one link per clinic, in the profile's proportions by the largest remainder method."""
    if profile not in LINK_PROFILES:
        raise InputError(f"unknown link profile {profile!r}; expected one of: {', '.join(LINK_PROFILES)}")
    tiers = LINK_PROFILES[profile]
    counts, remainders = np.divmod(clinic_count * np.array(list(tiers.values())), 100)
    counts[np.argsort(-remainders, kind="stable")[: clinic_count - counts.sum()]] += 1
    links = [link for link, count in zip(tiers, counts, strict=True) for _ in range(count)]
    fastest = slice(FAULT_TOLERANT_INBOUND_COUNT)
    links[fastest] = [replace(link, inbound=True) for link in links[fastest]]
    return [links[index] for index in np.random.default_rng(seed).permutation(clinic_count)]


def spread_domains(items: Iterable[T], get_domain: Callable[[T], str | None]) -> list[T]:
    """Put each domain's first item before every domain's second one, and keep the order otherwise."""
    counts, ranked = Counter[str | None](), []
    for item in items:
        ranked.append((counts[domain := get_domain(item)], item))
        counts[domain] += domain is not None
    return [item for _, item in sorted(ranked, key=lambda pair: pair[0])]


def _parse_rate(column: str, value: str) -> float:
    if not _RATE_PATTERN.fullmatch(value) or not (rate := float(value.replace(",", "."))):
        raise InputError(
            f"{column} is {value[:40]!r}; expected a positive number such as 1000 or 2.5, "
            "without a unit, a thousands separator or exactly three decimals"
        )
    return rate


def _parse_link(row: Row) -> Link:
    _, uplink, downlink, inbound = row.values
    cells = dict(zip(map(normalise_name, row.header), map(normalise_text, row.cells), strict=False))
    if not (is_inbound := inbound.lower() in _TRUE_WORDS) and inbound.lower() not in _FALSE_WORDS:
        raise InputError(f"inbound is {inbound[:40]!r}; expected true or false")
    if (role := parse_role(cells.get("role", ""))) == "storage" and not is_inbound:
        raise InputError(f"inbound is {inbound!r}, but a storage peer must accept connections")
    domain = parse_domain(cells["domain"]) if cells.get("domain") else None
    return Link(
        _parse_rate("uplink_mbps", uplink), _parse_rate("downlink_mbps", downlink), is_inbound, domain, role
    )


def read_links(path: Path) -> dict[str, Link]:
    links: dict[str, Link] = {}
    for row in parse_valid_table(path, read_text(path, "utf-8"), LINK_COLUMNS):
        try:
            if not (clinic := row.values[0]) or clinic in links:
                raise InputError(f"the clinic name {clinic[:80]!r} is empty or listed twice")
            links[clinic] = _parse_link(row)
        except InputError as error:
            raise InputError(f"{path}, row {row.number}: {error}") from error
    return links


def _format_rate(rate: float) -> str:
    text = f"{rate:.10g}"
    return text if _RATE_PATTERN.fullmatch(text) else f"{rate:.4f}"


def write_links(links: Mapping[str, Link], path: Path) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        has_domains = any(link.domain for link in links.values())
        has_roles = any(link.role != "clinic" for link in links.values())
        writer.writerow([*LINK_COLUMNS, *["domain"] * has_domains, *["role"] * has_roles])
        for clinic, link in links.items():
            inbound = str(link.inbound).lower()
            writer.writerow(
                [clinic, _format_rate(link.uplink_mbps), _format_rate(link.downlink_mbps), inbound]
                + [link.domain or ""] * has_domains
                + [link.role] * has_roles
            )
