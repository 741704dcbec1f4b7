"""Each clinic's network link: the standard profiles and the `links.csv` file."""

import csv
from collections.abc import Mapping
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from peermoe.errors import InputError

LINK_COLUMNS = ("clinic", "uplink_mbps", "downlink_mbps", "inbound")
# Five inbound clinics let a network make progress through one failure.
MINIMUM_INBOUND_COUNT = 5


@dataclass(frozen=True)
class Link:
    uplink_mbps: float
    downlink_mbps: float
    inbound: bool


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
    links[:MINIMUM_INBOUND_COUNT] = [replace(link, inbound=True) for link in links[:MINIMUM_INBOUND_COUNT]]
    return [links[index] for index in np.random.default_rng(seed).permutation(clinic_count)]


def write_links(links: Mapping[str, Link], path: Path) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(LINK_COLUMNS)
        for clinic, link in links.items():
            inbound = str(link.inbound).lower()
            writer.writerow([clinic, f"{link.uplink_mbps:.10g}", f"{link.downlink_mbps:.10g}", inbound])
