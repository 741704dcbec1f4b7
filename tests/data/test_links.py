from collections import Counter

import pytest

from peermoe.data.links import LINK_PROFILES, Link, assign_links, read_links, write_links
from peermoe.errors import InputError

HEADER = "clinic,uplink_mbps,downlink_mbps,inbound\n"


@pytest.mark.parametrize("profile", LINK_PROFILES)
def test_proportions_are_exact(profile):
    expected = {link: 10 * percentage for link, percentage in LINK_PROFILES[profile].items()}
    assert Counter(assign_links(profile, 1000, 0)) == expected


@pytest.mark.parametrize("profile", LINK_PROFILES)
def test_small_networks_have_enough_inbound_clinics(profile):
    for clinic_count in range(1, 60):
        links = assign_links(profile, clinic_count, 0)
        assert len(links) == clinic_count
        assert sum(link.inbound for link in links) >= min(5, clinic_count)


def test_half_of_24_reference_clinics_are_outbound_only():
    assert sum(not link.inbound for link in assign_links("reference", 24, 5)) == 12


def test_written_links_read_back(tmp_path):
    links = {"north, east": Link(1.125, 1000, True), "b": Link(0.125, 2.5, False)}
    write_links(links, tmp_path / "links.csv")
    assert read_links(tmp_path / "links.csv") == links


def test_spreadsheet_export_reads(tmp_path):
    path = tmp_path / "links.csv"
    path.write_text(
        "\ufeffLinks\r\nInbound;Clinic;Uplink Mbps;Downlink Mbps\r\nTRUE;a;2,5;1.00E+02\r\n;;;\r\n", "utf-8"
    )
    assert read_links(path) == {"a": Link(2.5, 100, True)}


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("a,0,1,true", "row 2: uplink_mbps is '0'"),
        ("a,1,nan,true", "row 2: downlink_mbps is 'nan'"),
        ("a,-1,1,true", "row 2: uplink_mbps is '-1'"),
        ("a,1.000,1,true", "row 2: uplink_mbps is '1.000'"),
        ('a,"1,000",1,true', "row 2: uplink_mbps is '1,000'"),
        ("a,1,1,maybe", "row 2: inbound is 'maybe'"),
        ("a,1,1,true\na,1,1,true", "row 3: the clinic name 'a'"),
    ],
)
def test_invalid_row_is_named(tmp_path, rows, message):
    (tmp_path / "links.csv").write_text(HEADER + rows)
    with pytest.raises(InputError, match=message):
        read_links(tmp_path / "links.csv")


def test_domain_column_is_optional_in_any_position_and_letter_case(tmp_path):
    path = tmp_path / "links.csv"
    path.write_text("clinic;Domain;uplink_mbps;downlink_mbps;inbound\na;North;1;2;true\nb;;1;2;true\n")
    links = read_links(path)
    assert links == {"a": Link(1, 2, True, "north"), "b": Link(1, 2, True)}
    write_links(links, path)
    assert read_links(path) == links


def test_domain_in_full_width_letters_is_the_same_domain(tmp_path):
    path = tmp_path / "links.csv"
    path.write_text("clinic,uplink_mbps,downlink_mbps,inbound,domain\na,1,2,true,\uff21\n", "utf-8")
    assert read_links(path)["a"].domain == "a"
