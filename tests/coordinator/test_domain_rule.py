"""The domain rule for saves, shared versions, repair and status does not depend on who is available.

In `domains`, each letter is the domain of one clinic, and None is an undeclared one.
"""

import pytest
from msgspec.structs import replace

from peermoe.blobs.store import Pin
from peermoe.coordinator.core import events
from peermoe.coordinator.domain_warnings import list_domain_warnings
from peermoe.ledger import records
from peermoe.masking.shares import get_key_hint, get_share_seeds
from peermoe.model.protocol import SHARED
from peermoe.protocol import control
from peermoe.transport.connection import PROTOCOL_VERSION
from tests.coordinator.test_batches import MaskedNetwork
from tests.ledger.builders import create_digest

IDENTITY = "c0:0:0"


def stop_clinics(network, *names):
    for name in names:
        network.set_liveness(name, False)
    network.names = [name for name in network.names if name not in names]


def list_key_hints(network, names):
    return tuple(get_key_hint(network.state.domains.share_keys[name]) for name in names)


def list_assigned_shares(network):
    return {(item.recipient.name, item.share_index) for _, item in network.list_messages(control.SendShare)}


def list_warnings(network):
    return list_domain_warnings(network.state, network.view.list_accepting_holders(), (), True)


def request_holders(network):
    network.announce_experts(network.names)
    return network.get_latest(control.Assignment)["c0"]


def save_with_third_envelope(network):
    """c0 and c1 are in one domain. c2 has confirmed its share, and c3 has not."""
    names = ["c1", "c2", "c3"]
    declaration = network.declare_contribution("c0", names, key_hints=list_key_hints(network, names))
    network.report_shares("c0", declaration, [0, 1])
    assert network.list_records(records.ContributionSaved)
    return declaration


@pytest.mark.parametrize("domains", ["xxyzyz", ["x", "x", None, None, None, None]])
def test_save_needs_a_current_envelope_in_a_third_domain(domains):
    network = MaskedNetwork(domains=domains)
    stop_clinics(network, "c3", "c4", "c5")
    network.advance_time(60)
    outdated_hints = (*list_key_hints(network, ["c1", "c2"]), 0)
    for names, key_hints in ((["c1", "c2"], outdated_hints[:2]), (["c1", "c2", "c3"], outdated_hints)):
        declaration = network.declare_contribution("c0", names, label=len(names), key_hints=key_hints)
        network.report_shares("c0", declaration, [0, 1])
        answer = network.get_latest(control.Holders)["c0"]
        assert answer.lacks_shares and answer.declaration == declaration
        assert {"c3", "c4", "c5"}.intersection(answer.reserve_holders)
    assert not network.list_records(records.ContributionSaved)
    save_with_third_envelope(network)


def test_save_during_an_outage_is_counted_until_the_domain_has_its_share():
    network = MaskedNetwork(4, domains="xxyz")
    stop_clinics(network, "c3")
    network.advance_time(60)
    declaration = save_with_third_envelope(network)
    network.advance_time(60)
    assert network.view.list_under_replicated() == [IDENTITY]
    assert not list_assigned_shares(network)
    network.open_session("c3")
    network.advance_time(2)
    assert list_assigned_shares(network) == {("c3", 2)}
    network.report_shares("c0", declaration, [2])
    assert network.view.list_under_replicated() == []


def test_returning_domain_opens_its_envelope_after_the_loss_of_the_authors_domain():
    network = MaskedNetwork(4, domains="xxyz")
    stop_clinics(network, "c3")
    save_with_third_envelope(network)
    network.reports["c0"], network.reports["c1"] = {}, {}
    network.names.append("c3")
    network.start_coordinator(20)
    assert network.view.list_lost() == []
    assert ("c3", 2) in list_assigned_shares(network)


def test_absent_domains_key_is_known_after_a_takeover():
    network = MaskedNetwork(6, domains="xxyzyx")
    stop_clinics(network, "c3")
    network.start_coordinator()
    assignment = request_holders(network)
    assert len(assignment.holders[0]) == 2 and "c3" in assignment.reserve_holders
    assert assignment.keys["c3"] == network.state.domains.share_keys["c3"]


@pytest.mark.parametrize(("first_failed", "last_failed"), [("c3", "c5"), ("c5", "c3")])
def test_new_coordinator_chooses_the_key_of_the_node_that_failed_last(first_failed, last_failed):
    network = MaskedNetwork(6, domains="xxyzyz")
    stop_clinics(network, first_failed)
    network.advance_time(20)
    network.names.remove(last_failed)
    for _ in range(2):
        network.start_coordinator(20)
    reserve_holders = request_holders(network).reserve_holders
    assert last_failed in reserve_holders and first_failed not in reserve_holders


def test_save_after_the_authors_failure_is_counted_and_repaired():
    network = MaskedNetwork(6, domains="xxyzyz")
    declaration = network.declare_contribution("c0", ["c2", "c3", "c1"])
    stop_clinics(network, "c0", "c1")
    network.advance_time(20)
    network.report_shares("c0", declaration, [0, 1])
    assert network.list_records(records.ContributionSaved)
    assert network.view.list_under_replicated() == [IDENTITY]
    network.advance_time(20)
    assert list_assigned_shares(network) == {("c4", 0), ("c5", 1)}


def test_new_domain_gets_another_share_than_the_absent_one():
    network = MaskedNetwork(4, domains="xxyz", outbound_names=["c3"])
    network.save_contributions(["c0"], ["c1", "c2"])
    assert network.view.list_under_replicated() == [IDENTITY]
    stop_clinics(network, "c2")
    network.outbound_names = []
    network.open_session("c3")
    network.advance_time(20)
    assert list_assigned_shares(network) == {("c3", 2)}


@pytest.mark.parametrize(
    "event",
    [events.RevocationRequested("c2", discards_copies=True), events.DomainRequested(["c2"], "w")],
    ids=["revoked", "moved"],
)
def test_domain_keeps_the_share_index_of_a_holder_that_has_left_it(event):
    network = MaskedNetwork(5, domains="xxyzy")
    network.save_contributions(["c0"], ["c2", "c1", "c3"])
    network.send_event(event)
    network.send_messages(None)
    stop_clinics(network, "c0", "c1", "c2")
    network.names += ["c0"]
    network.start_coordinator(20)
    assert list_assigned_shares(network) == {("c4", 0)}


@pytest.mark.parametrize("has_restarted", [False, True])
def test_only_available_domain_never_gets_two_key_shares(has_restarted):
    network = MaskedNetwork(domains="wxxyyz", outbound_names=["c0"])
    stop_clinics(network, "c3", "c4", "c5")
    if has_restarted:
        network.start_coordinator()
    network.advance_time(600)
    assert len(request_holders(network).holders[0]) == 1
    assert list_warnings(network)[0].startswith("Saves and merges wait")


@pytest.mark.parametrize("domains", ["xxxyyy", ["y", "x", "x", "x", None, None]])
def test_no_layout_gives_a_domain_two_key_shares(domains):
    network = MaskedNetwork(domains=domains)
    names = [peer.name for peer in request_holders(network).holders[0]]
    shares = {(network.domains[name] or name, index % 3) for index, name in enumerate(names)}
    assert 2 <= len(shares) == len(dict(shares))


def test_domain_that_contains_every_member_separates_nothing():
    network = MaskedNetwork(domains="xxxxxx")
    request_holders(network)
    network.save_contributions(["c0"])
    assert network.list_records(records.ContributionSaved)
    assert network.view.list_under_replicated() == []
    network.send_event(events.DomainRequested(["c5"], "y"))
    assert IDENTITY in network.view.list_under_replicated()


@pytest.mark.parametrize(("spare_domain", "expected"), [("y", {("c6", 1)}), ("x", set())])
def test_repair_gives_the_last_domain_no_second_share_and_status_says_why(spare_domain, expected):
    network = MaskedNetwork(7, domains="yzzxyz" + spare_domain, outbound_names=["c0", "c1", "c2"])
    network.save_contributions(["c1"], ["c3", "c4", "c5"])
    stop_clinics(network, "c4", "c5")
    network.advance_time(60)
    assert {item for item in list_assigned_shares(network) if item[1]} == expected
    assert any("Saves and merges wait" in text for text in list_warnings(network)) == (not expected)


def test_inbound_author_that_cannot_save_is_named():
    network = MaskedNetwork(3, domains="xyy")
    assert list_warnings(network)[0].startswith("c0 cannot save")


def test_shared_version_needs_holders_in_two_domains():
    network, digest = MaskedNetwork(domains="xxyyzz"), create_digest("shared")
    network.send_event(events.SharedWeightsComputed(1, 0, digest))
    for name in ("c0", "c1", "c2"):
        assert not network.list_records(records.VersionCommitted)
        network.report_blob(name, control.Held(Pin(SHARED, 0, digest, lineage=SHARED)))
    assert network.list_records(records.VersionCommitted)[0].holders == ("c0", "c2")


def test_lost_shared_head_is_replaced():
    network = MaskedNetwork()
    for number, names in enumerate((["c0", "c1"], ["c2", "c3"])):
        digest = create_digest(number)
        network.send_event(events.SharedWeightsComputed(1, number, digest))
        for name in names:
            network.report_blob(name, control.Held(Pin(SHARED, number, digest, lineage=SHARED)))
    network.reports["c2"], network.reports["c3"] = {}, {}
    network.start_coordinator(40)
    head = network.state.get_head(SHARED)
    assert (head.number, head.digest) == (3, create_digest(0))


def test_pending_contribution_with_two_shares_in_one_domain_still_merges():
    """Release 0.4.0 saved such contributions, and its ledger has no share keys."""
    network, authors = MaskedNetwork(7, domains="xxxyyxy"), ["c0", "c1", "c2"]
    head, masking = network.state.get_head(0), records.Masking(("c3", "c4"), 2.0**-12, 0)
    for author in authors:
        digest = create_digest(author)
        for index, name in enumerate(masking.key_holders):
            pin = Pin(0, 0, digest, author)
            network.reports[name][pin] = control.Held(pin, size=900, known_seeds=get_share_seeds(index))
        network.machine._context.outbox.append_record(records.DomainsAvailable(domains=("y",)))
        network.machine._context.outbox.append_record(
            records.ContributionSaved(
                contribution_id=f"{author}:0:0",
                clinic=author,
                expert=0,
                lineage=0,
                base_version=0,
                base_digest=head.digest,
                digest=digest,
                holders=masking.key_holders,
                example_count=10,
                norm=1.0,
                masking=masking,
            )
        )
    network.send_messages(None)
    network.start_coordinator()
    network.announce_experts([])
    network.complete_merge()
    assert len(network.list_records(records.VersionCommitted)[0].contributions) == len(authors)


def upgrade_network(network, names):
    """The ledger has no share keys, as in release 0.4.0, and only `names` have started since."""
    network.records = [
        replace(record, share_key=None) if isinstance(record, records.ClinicJoined) else record
        for record in network.records
    ]
    network.records.append(records.EpochStarted(epoch=1, protocol_version=PROTOCOL_VERSION))
    network.names = names
    network.start_coordinator(20)


@pytest.mark.parametrize("domain", ["z", None])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_save_waits_for_the_first_share_key_of_the_third_domain(is_revoked, domain):
    network, names = MaskedNetwork(5, domains=[*"xxy", domain, domain], outbound_names=["c4"]), ["c1", "c2"]
    if not domain:
        # Only a copy shows that an undeclared member is inbound, so the absent c4 is not awaited.
        version = {"expert": 1, "lineage": 1, "version": 1, "parent_version": 0, "round": 0}
        network.records.append(
            records.VersionCommitted(**version, digest=network.state.get_head(1).digest, holders=("c2", "c3"))
        )
    upgrade_network(network, ["c4"] * bool(domain) + ["c0", "c1", "c2"])
    key_hints = list_key_hints(network, names)
    network.report_shares("c0", network.declare_contribution("c0", names, key_hints=key_hints), [0, 1])
    assert not network.list_records(records.ContributionSaved)
    assert list_warnings(network)[0].endswith("such as c3.")
    if is_revoked:
        network.send_event(events.RevocationRequested("c3", discards_copies=True))
        network.advance_time(2)
        network.declare_contribution("c0", names, key_hints=key_hints)
        assert network.list_records(records.ContributionSaved)
    else:
        network.open_session("c3")
        network.declare_contribution("c0", names, key_hints=key_hints)
        assert network.get_latest(control.Holders)["c0"].lacks_shares
        save_with_third_envelope(network)
    assert not any("announced no key" in text for text in list_warnings(network))


def test_report_of_the_only_live_holder_starts_no_further_upload():
    network = MaskedNetwork(3)
    declaration = network.declare_contribution("c0", ["c1", "c2"])
    network.report_shares("c0", declaration, [1])
    stop_clinics(network, "c2")
    network.messages.clear()
    network.report_shares("c0", declaration, [0, 0, 0])
    assert not network.list_messages(control.Holders)


@pytest.mark.parametrize("name", ["c0", "c3"], ids=["author", "envelope"])
@pytest.mark.parametrize("has_restarted", [False, True])
def test_revocation_waits_for_an_absent_clinic_that_may_have_the_last_seed(name, has_restarted):
    network = MaskedNetwork(4, domains="xxyz")
    save_with_third_envelope(network)
    network.reports["c1"] = {}
    network.open_session("c1")
    stop_clinics(network, "c0", "c3")
    if has_restarted:
        network.start_coordinator()
    network.send_event(events.RevocationRequested(name, keeps_contributions=True))
    network.advance_time(60)
    assert not network.list_records(records.NodeRevoked)


def test_merge_waits_for_the_owner_of_an_envelope():
    network, authors = MaskedNetwork(6, domains="xxyzyz"), ["c0", "c4", "c5"]
    network.announce_experts(authors)
    declaration = save_with_third_envelope(network)
    stop_clinics(network, "c0", "c1")
    for author, names in (("c4", ["c2", "c3", "c1"]), ("c5", ["c2", "c3", "c1"])):
        masked = network.declare_contribution(author, names, key_hints=list_key_hints(network, names))
        network.report_shares(author, masked, [0, 1])
    assert list_assigned_shares(network) == {("c3", 2)}
    network.report_shares("c0", declaration, [2])
    assert [sorted(batch) for batch in network.list_planned_batches()] == [
        [f"{name}:0:0" for name in authors]
    ]
