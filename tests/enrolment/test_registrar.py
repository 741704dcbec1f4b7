"""The registrar's rules, on the real ledger state without a network."""

import asyncio
import errno
import shutil
from unittest import mock

import msgspec
import pytest
from cryptography import x509

from peermoe.enrolment import authority, offline_store
from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.enrolment.invitation import create_invitation, encode_token
from peermoe.enrolment.messages import EnrolmentRequest, InvitationRequest
from peermoe.enrolment.offline_store import OfflineChanges, OfflineStore
from peermoe.enrolment.registrar import Registrar
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.records import (
    PLACEHOLDER_PREFIX,
    EpochStarted,
    InvitationsWithdrawn,
    NodeEnrolled,
    NodeRevoked,
)
from peermoe.ledger.state import create_state
from peermoe.transport.tls import Identity

ADDRESSES = ["127.0.0.1:1"]


class Machine:
    """A coordinator's machine, and its registrar's ledger. witness-1 has had no host; witness-2 has."""

    def __init__(self, directory, other=None):
        self.directory = directory
        if other:
            self.authority, self.state, self._key_file = other.authority, other.state, other._key_file
        else:
            self._key_file = directory / "ca.key"
            self.authority = authority.create_authority(directory / "ca.crt", self._key_file)
            witnesses = {f"witness-{number}": f"{PLACEHOLDER_PREFIX}{number}" for number in (1, 2)}
            settings = ModelSettings(model="synthetic", expert_bytes=400)
            self.state = create_state(create_genesis("test", settings, witnesses))
            self.apply_records(
                EpochStarted(epoch=1),
                NodeEnrolled(name="witness-2", role="witness", key="old", invitation="first/witness"),
            )
        self.store = OfflineStore(directory / "state", self._key_file)
        self.is_running, self.connected_keys = not other, {}
        self.restart_registrar()

    def restart_registrar(self):
        self.registrar = Registrar(self.authority, 90, self.store, self)

    def create_standby(self, *, copies_state=False):
        standby = Machine(self.directory / "standby", self)
        if copies_state:
            shutil.copytree(self.directory / "state", standby.directory / "state")
            standby.restart_registrar()
        return standby

    def get_state(self):
        return self.state if self.is_running else None

    def get_known_state(self):
        """Without the ledger, that of a machine that has never followed it."""
        return self.get_state() or create_state(self.state.genesis)

    async def check_majority_without(self, name):
        pass

    def map_connected_keys(self):
        return self.connected_keys

    def apply_records(self, *records):
        for record in records:
            self.state.apply_record(record)

    async def commit_records(self, *records):
        self.apply_records(*records)
        await asyncio.sleep(0)

    def create_token(self, clinic, witness=None, **keywords):
        """As `invite` does."""
        invitation = create_invitation(self.authority, clinic, witness, 60, ADDRESSES, **keywords)
        issued = {invitation.identifier: invitation.names}
        if self.is_running:
            self.apply_records(self.state.invitations.create_issue(issued))
        else:
            self.store.add_invitations(issued)
        return encode_token(self.authority, invitation)

    def create_released_token(self, clinic, issued_at_ms):
        invitation = create_invitation(self.authority, clinic, None, 60, ADDRESSES)
        changes = {"is_recorded": False, "issued_at_ms": issued_at_ms}
        return encode_token(self.authority, msgspec.structs.replace(invitation, **changes))

    async def enrol_key(self, token, key=None, witness_key=None, **keywords):
        keys = (key or authority.generate_key(), witness_key or authority.generate_key())
        requests = map(authority.create_signing_request, keys)
        return await self.registrar.enrol_clinic(EnrolmentRequest(token, *requests, **keywords))

    async def get_refusal(self, token, key=None, **keywords):
        with pytest.raises(RefusalError) as refusal:
            await self.enrol_key(token, key, **keywords)
        return refusal.value.code

    async def revoke_name(self, name):
        """As `revoke` does."""
        reply = await self.registrar.change_invitations(InvitationRequest(revoked_names=(name,)))
        role = "witness" if name.startswith("witness-") else "clinic"
        if keys := tuple(self.state.get_keys(role, name)):
            self.apply_records(NodeRevoked(name=name, role=role, keys=keys, reason="revoked"))
        return reply.invited_names

    async def recover_witness(self, clinic, key=None, **keywords):
        """Leave a `join` that the ledger lacks."""
        self.is_running = False
        return await self.enrol_key(self.create_token(clinic, "witness-2", is_recovery=True), key, **keywords)

    async def start_epoch(self):
        self.is_running = True
        self.registrar.start_epoch()
        sequence = self.state.sequence
        await self.registrar.flush_local_changes(None)
        assert (self.state.sequence, self.store.read_changes()) == (sequence, OfflineChanges())

    async def follow_leader(self, leader):
        await self.registrar.flush_local_changes(leader.registrar.commit_changes)
        assert self.store.read_changes() == OfflineChanges()


@pytest.fixture
def network(tmp_path):
    return Machine(tmp_path)


def get_fingerprint(issued):
    return authority.compute_fingerprint(x509.load_pem_x509_certificate(issued.certificate).public_key())


async def test_concurrent_uses_of_one_invitation_enrol_one_key(network):
    token = network.create_token("north")
    replies = await asyncio.gather(*(network.enrol_key(token) for _ in range(5)), return_exceptions=True)
    assert [reply.code for reply in replies[1:]] == ["used_invitation"] * 4
    assert network.state.keys["clinic"] == {"north": {get_fingerprint(replies[0].clinic)}}


async def test_a_repeat_with_the_same_key_passes_until_the_key_is_revoked(network):
    token, key = network.create_token("north"), authority.generate_key()
    identity = Identity("north", "clinic", get_fingerprint((await network.enrol_key(token, key)).clinic))
    assert get_fingerprint((await network.enrol_key(token, key)).clinic) == identity.key
    assert get_fingerprint(network.registrar.renew_certificate(identity, key.public_key())) == identity.key
    assert await network.get_refusal(network.create_token("north")) == "name_in_use"
    await network.revoke_name("north")
    assert await network.get_refusal(token, key) == "withdrawn_invitation"
    assert await network.get_refusal(network.create_token("north"), key) == "revoked"
    assert await network.get_refusal(token, key) == "used_invitation"
    with pytest.raises(RefusalError, match="not an enrolled clinic"):
        network.registrar.renew_certificate(identity, key.public_key())
    assert get_fingerprint((await network.enrol_key(network.create_token("north"))).clinic) != identity.key


def get_keys(reply):
    return {get_fingerprint(reply.clinic), get_fingerprint(reply.witness)}


def get_witness_keys(network, name="witness-2"):
    return network.state.get_keys("witness", name)


@pytest.mark.parametrize("is_running", [True, False])
async def test_only_the_newest_invitation_works_although_the_clock_was_set_back(network, is_running):
    network.is_running = is_running
    with mock.patch("time.time_ns", return_value=1 << 62):
        old_token = network.create_token("north", "witness-1")
    new_token = network.create_token("north", "witness-1")
    assert await network.get_refusal(old_token) == "withdrawn_invitation"
    reply = await network.enrol_key(new_token)
    await network.start_epoch()
    assert await network.get_refusal(old_token) == "withdrawn_invitation"
    assert network.state.keys["clinic"] == {"north": {get_fingerprint(reply.clinic)}}


async def test_a_damaged_file_refuses_joins_by_name_but_does_not_stop_the_ledger(network, tmp_path):
    network.is_running = False
    token = network.create_token("north", "witness-1")
    (tmp_path / "state" / "invitations.json").write_text('{"format_version": 2}')
    network.restart_registrar()
    with pytest.raises(RefusalError, match=r"invitations\.json is damaged.*format_version"):
        await network.enrol_key(token)
    network.registrar.check_witness_key(network.state, "witness-2", "old")


async def test_a_mistyped_name_never_counts_as_invited(network):
    network.create_token("north")
    for _ in range(2):
        assert [await network.revoke_name(name) for name in ("north", "nroth")] == [["north"], []]


async def test_a_founding_witness_goes_to_one_clinic_without_the_ledger(network):
    network.is_running = False
    assert await network.get_refusal(ordinary_token := network.create_token("east")) == "ledger_unavailable"
    token, key = network.create_token("north", "witness-1"), authority.generate_key()
    reply = await network.enrol_key(token, key, witness_key := authority.generate_key())
    assert reply.is_founding
    network.restart_registrar()
    repeat = await network.enrol_key(token, key, witness_key)
    assert get_fingerprint(repeat.witness) == get_fingerprint(reply.witness)
    assert await network.get_refusal(token) == "used_invitation"
    assert await network.get_refusal(network.create_token("south", "witness-1")) == "used_invitation"
    recovery_token = network.create_token("north", "witness-2", is_recovery=True)
    assert await network.get_refusal(recovery_token) == "name_in_use"

    await network.start_epoch()
    assert network.state.keys["clinic"] == {"north": {get_fingerprint(reply.clinic)}}
    assert get_witness_keys(network, "witness-1") == {get_fingerprint(reply.witness)}
    assert await network.enrol_key(ordinary_token)


async def test_a_witness_is_replaced_only_after_its_revocation(network):
    assert await network.get_refusal(network.create_token("north", "witness-2")) == "name_in_use"
    assert "clinic" not in network.state.keys
    await network.revoke_name("witness-2")
    reply = await network.enrol_key(token := network.create_token("north", "witness-2"))
    assert not reply.is_founding
    assert get_witness_keys(network) == {get_fingerprint(reply.witness)}
    network.is_running = False
    assert await network.get_refusal(token) == "ledger_unavailable"


async def test_a_replacement_refuses_the_key_that_it_replaces(network):
    await network.enrol_key(network.create_token("north"), old_key := authority.generate_key())
    token, new_key = network.create_token("north", is_replacement=True), authority.generate_key()
    assert await network.get_refusal(token, old_key) == "revoked"
    for _ in range(2):
        reply = await network.enrol_key(token, new_key)
    assert network.state.keys["clinic"] == {"north": {get_fingerprint(reply.clinic)}}


async def test_a_recovery_invitation_works_once_without_the_ledger_and_revokes_the_lost_key(network):
    network.is_running = False
    token = network.create_token("north", "witness-2", is_recovery=True)
    reply = await network.enrol_key(token)
    assert await network.get_refusal(token) == "used_invitation"
    await network.start_epoch()
    assert get_witness_keys(network) == {get_fingerprint(reply.witness)}
    assert network.state.revoked_keys == {"old"}
    assert await network.get_refusal(token) == "used_invitation"


@pytest.mark.parametrize("was_running", [True, False])
@pytest.mark.parametrize("is_recovery", [True, False])
async def test_a_standby_without_the_ledger_honours_no_invitation_of_another_machine(
    network, was_running, is_recovery
):
    network.is_running = was_running
    token = network.create_token("north", "witness-1", is_recovery=is_recovery)
    assert await network.create_standby().get_refusal(token) == "ledger_unavailable"


@pytest.mark.parametrize("outcome", ["used", "withdrawn"])
@pytest.mark.parametrize("takes_over", [True, False])
async def test_a_copied_state_directory_obtains_only_revoked_keys(network, outcome, takes_over):
    network.is_running = False
    token = network.create_token("north", "witness-2", is_recovery=True)
    standby = network.create_standby(copies_state=True)
    await network.start_epoch()
    await (network.enrol_key(token) if outcome == "used" else network.revoke_name("north"))
    expected_keys = get_witness_keys(network).copy()
    reply = await standby.enrol_key(token)
    with pytest.raises(RefusalError, match="is void"):
        standby.registrar.check_witness_key(network.state, "witness-2", get_fingerprint(reply.witness))
    await (standby.start_epoch() if takes_over else standby.follow_leader(network))
    assert network.state.revoked_keys >= get_keys(reply)
    assert get_witness_keys(network) == expected_keys


@pytest.mark.parametrize("is_clinic_revoked", [True, False])
@pytest.mark.parametrize("takes_over", [True, False])
async def test_a_late_join_does_not_displace_the_replacement_witness(network, is_clinic_revoked, takes_over):
    standby = network.create_standby()
    late = await standby.recover_witness("harbour")
    if is_clinic_revoked:
        await network.revoke_name("harbour")
    await network.revoke_name("witness-2")
    key = get_fingerprint((await network.enrol_key(network.create_token("cove", "witness-2"))).witness)
    for role, name, issued in (("clinic", "harbour", late.clinic), ("witness", "witness-2", late.witness)):
        with pytest.raises(RefusalError, match="has not enrolled this key"):
            network.state.check_key(role, name, get_fingerprint(issued))
    standby.connected_keys = {"witness-2": key}
    await (standby.start_epoch() if takes_over else standby.follow_leader(network))
    assert get_witness_keys(network) == {key}
    assert get_fingerprint(late.witness) in network.state.revoked_keys
    assert (get_fingerprint(late.clinic) in network.state.revoked_keys) == is_clinic_revoked
    assert ("harbour" in network.state.keys["clinic"]) != is_clinic_revoked


@pytest.mark.parametrize("is_member", [True, False])
async def test_a_withdrawn_join_revokes_only_the_keys_that_it_obtained(network, is_member):
    key = authority.generate_key()
    if is_member:
        await network.enrol_key(network.create_token("harbour"), key)
    standby = network.create_standby()
    reply = await standby.recover_witness("harbour", key, is_member=True)
    await network.registrar.change_invitations(InvitationRequest(revoked_names=("harbour",)))
    await standby.start_epoch()
    assert get_fingerprint(reply.witness) in network.state.revoked_keys
    assert (get_fingerprint(reply.clinic) in network.state.revoked_keys) != is_member


async def test_the_newest_of_repeated_joins_gets_the_witness_after_a_restart(network):
    replies = [await network.recover_witness(f"host-{index}") for index in range(20)]
    network.restart_registrar()
    with pytest.raises(RefusalError, match="is void"):
        network.registrar.check_witness_key(network.state, "witness-2", get_fingerprint(replies[0].witness))
    await network.start_epoch()
    assert get_witness_keys(network) == {get_fingerprint(replies[-1].witness)}
    assert network.state.revoked_keys >= {get_fingerprint(reply.witness) for reply in replies[:-1]}


@pytest.mark.parametrize("timing", ["joins before", "joins after", "invites after"])
async def test_a_machine_that_was_off_gives_no_moved_witness_to_its_old_invitation(
    network, monkeypatch, timing
):
    stored_copy = mock.Mock(sequence=network.state.sequence, **{"invitations.unused": {}})
    monkeypatch.setattr(offline_store, "read_stored_state", lambda _: stored_copy)
    standby = network.create_standby()
    token = standby.create_token("north", "witness-2", is_recovery=True)
    reply = await standby.enrol_key(token) if timing == "joins before" else None
    present = await network.enrol_key(network.create_token("south", "witness-2", is_replacement=True))
    standby.restart_registrar()
    if timing == "invites after":
        token = standby.create_token("north", "witness-2", is_recovery=True)
    reply = reply or await standby.enrol_key(token)
    await standby.start_epoch()
    expected = reply if timing == "invites after" else present
    assert get_witness_keys(network) == {get_fingerprint(expected.witness)}


async def test_a_replaced_host_recovers_its_witness(network):
    await network.recover_witness("north")
    await network.start_epoch()
    key = authority.generate_key()
    await network.enrol_key(network.create_token("north", "witness-2", is_replacement=True), key)
    reply = await network.recover_witness("north", key, is_member=True)
    await network.start_epoch()
    assert get_witness_keys(network) == {get_fingerprint(reply.witness)}
    assert network.state.keys["clinic"]["north"] == {get_fingerprint(reply.clinic)}


async def test_withdrawing_the_invitations_of_a_witness_revokes_no_key(network):
    """Only a revocation checks the majority."""
    reply = await network.recover_witness("harbour")
    network.store.add_revocation(["witness-2"])
    await network.start_epoch()
    assert get_witness_keys(network) == {get_fingerprint(reply.witness)}


async def test_a_connected_founder_is_enrolled_although_its_join_was_lost(network, tmp_path):
    network.is_running, private_key = False, authority.generate_key()
    reply = await network.enrol_key(network.create_token("north", "witness-1"), None, private_key)
    shutil.rmtree(tmp_path / "state")
    network.connected_keys = {"witness-1": (key := get_fingerprint(reply.witness))}
    await network.start_epoch()
    identity = Identity("witness-1", "witness", key)
    assert network.registrar.renew_certificate(identity, private_key.public_key())
    network.state.check_key("clinic", "north", get_fingerprint(reply.clinic))
    assert await network.get_refusal(network.create_token("south", "witness-1")) == "name_in_use"


async def test_a_revocation_that_is_read_from_another_machine_invalidates_a_local_join(network):
    key = get_fingerprint((await network.recover_witness("harbour")).witness)
    network.registrar.check_witness_key(network.state, "witness-2", key)
    (standby := network.create_standby()).store.add_revocation(["harbour"])
    network.registrar.add_remote_changes(standby.store.read_changes())
    with pytest.raises(RefusalError, match="is void"):
        network.registrar.check_witness_key(network.state, "witness-2", key)


@pytest.mark.parametrize("takes_over", [True, False])
async def test_an_invitation_of_a_stopped_machine_does_not_outlive_a_later_one(network, takes_over):
    standby = network.create_standby()
    leaked_token, other_token = (standby.create_token(name) for name in ("north", "south"))
    assert await network.get_refusal(other_token) == "unknown_invitation"
    network.create_token("north")
    standby.restart_registrar()
    await (standby.start_epoch() if takes_over else standby.follow_leader(network))
    assert await network.get_refusal(leaked_token) == "withdrawn_invitation"
    assert await network.enrol_key(other_token)


@pytest.mark.parametrize("has_copy", [True, False])
async def test_an_offline_invitation_replaces_the_ledgers(network, monkeypatch, has_copy):
    """Without a copy of the ledger, only the waiting process proves that it is the later one."""
    old_token, network.is_running = network.create_token("north"), False
    if has_copy:
        monkeypatch.setattr(offline_store, "read_stored_state", lambda _: network.state)
    new_token = network.create_token("north")
    if has_copy:
        network.restart_registrar()
    await network.start_epoch()
    assert await network.get_refusal(old_token) == "withdrawn_invitation"
    assert await network.enrol_key(new_token)


async def test_a_released_token_works_until_its_cutoff_or_any_later_change_of_its_name(network):
    network.apply_records(InvitationsWithdrawn(cutoffs_ms={"north": 5}))
    assert await network.get_refusal(network.create_released_token("north", 4)) == "withdrawn_invitation"
    assert await network.enrol_key(network.create_released_token("north", 5))
    network.create_token("east")
    await network.revoke_name("west")
    for name in ("east", "west"):
        assert (
            await network.get_refusal(network.create_released_token(name, 1 << 60)) == "withdrawn_invitation"
        )


async def test_a_former_host_is_accepted_without_the_ledger_once_its_witness_runs_elsewhere(network):
    network.is_running, former_witness = False, ("witness-1", "former")
    token = network.create_token("north", "witness-2", is_recovery=True)
    for network.connected_keys in ({}, {"witness-1": "former"}):
        assert await network.get_refusal(token, former_witness=former_witness) == "name_in_use"
    network.connected_keys = {"witness-1": "present"}
    assert await network.enrol_key(token, former_witness=former_witness)


async def test_a_file_that_cannot_be_written_is_committed_once(network, monkeypatch):
    await network.recover_witness("north")
    network.is_running, network.commit_records = True, mock.AsyncMock()
    monkeypatch.setattr("os.replace", mock.Mock(side_effect=OSError(errno.EROFS, "read-only")))
    with pytest.raises(InputError, match="read-only"):
        await network.registrar.flush_local_changes(None)
    await network.registrar.flush_local_changes(None)
    network.commit_records.assert_awaited_once()


async def test_a_decided_join_that_is_still_in_the_file_does_not_block_a_recovery(network):
    await network.recover_witness("north")
    network.is_running = True
    network.registrar.start_epoch()
    reply = await (standby := network.create_standby()).recover_witness("south")
    network.registrar.add_remote_changes(standby.store.read_changes())
    await network.start_epoch()
    assert get_witness_keys(network) == {get_fingerprint(reply.witness)}
