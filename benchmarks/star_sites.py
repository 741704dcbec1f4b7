"""The emulated links of the comparisons in which every clinic talks only to one server."""

import argparse
import random

from peermoe.data.links import LINK_PROFILES, Link, assign_links
from peermoe.testing.emulator.sites import Site, get_site_address


def create_parser(description: str | None, clinic_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, default=clinic_count)
    parser.add_argument("--link-profile", choices=LINK_PROFILES, default="reference")
    parser.add_argument("--server-mbps", type=float, default=2000)
    parser.add_argument("--seed", type=int, default=0)
    return parser


def create_sites(options: argparse.Namespace) -> list[Site]:
    """Return the server, then the clinics, with the rates and the range of round trips of a cluster."""
    server_link = Link(options.server_mbps, options.server_mbps, inbound=True)
    links = [server_link, *assign_links(options.link_profile, options.clinics, options.seed)]
    generator = random.Random(options.seed)
    return [
        Site(
            name=f"clinic-{index - 1:04d}" if index else "server",
            address=get_site_address(index),
            uplink_mbps=link.uplink_mbps,
            downlink_mbps=link.downlink_mbps,
            delay_ms=generator.uniform(10, 40),
        )
        for index, link in enumerate(links)
    ]
