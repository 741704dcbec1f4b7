"""The registrar's rules, on the real ledger state without a network."""

import asyncio
import time

import msgspec
import pytest
from cryptography import x509

from peermoe.config import EnrolmentConfig
from peermoe.enrolment import authority, registrar
from peermoe.enrolment.claims import ClaimStore
from peermoe.enrolment.cutoffs import CutoffStore
from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.enrolment.invitation import create_invitation, encode_token
from peermoe.enrolment.messages import EnrolmentRequest, OfflineChanges, WithdrawalRequest
from peermoe.errors import RefusalError
from peermoe.ledger.records import (
    PLACEHOLDER_PREFIX,
    ClinicJoined,
    InvitationsWithdrawn,
    NodeEnrolled,
    NodeRevoked,
)
from peermoe.ledger.state import create_state
from peermoe.transport.tls import Identity

ADDRESSES = ["127.0.0.1:1"]


class Network:
    """Also the registrar's ledger. witness-1 has not been handed over yet; witness-2 has."""

    def __init__(self, directory):
        self.config = EnrolmentConfig(
            listen_address=ADDRESSES[0],
            ca_key_file=directory / "ca.key",
            coordinator_addresses=ADDRESSES,
            enrolment_addresses=ADDRESSES,
        )
        self.authority = authority.create_authority(directory / "ca.crt", directory / "ca.key")
        self.founding_key_file, key = (
            ClaimStore(self.config).get_founding_key_file("witness-1"),
            authority.generate_key(),
        )
        authority.write_key(self.founding_key_file, key)
        witnesses = {"witness-1": authority.compute_fingerprint(key.public_key()), "witness-2": "old"}
        self.state = create_state(
            create_genesis("test", ModelSettings(model="synthetic", expert_bytes=400), witnesses)
        )
        self.is_running, self.has_majority, self.connected_witnesses = True, True, {}
        self.restart_registrar()

    def restart_registrar(self):
        self.registrar = registrar.Registrar(self.config, self.authority, self.state.genesis.witnesses, self)

    def get_state(self):
        return self.state if self.is_running else None

    def get_known_state(self):
        """Without the ledger, that of a standby that has never followed it."""
        return self.get_state() or create_state(self.state.genesis)

    async def check_majority_without(self, name):
        if not self.has_majority:
            raise RefusalError("majority_required", name)

    def list_connected_witnesses(self):
        return self.connected_witnesses

    def get_connected_key(self, witness):
        return self.connected_witnesses[witness]

    def apply_records(self, *records):
        for record in records:
            self.state.apply_record(record)

    async def commit_records(self, *records):
        self.apply_records(*records)
        await asyncio.sleep(0)

    def create_token(self, clinic, witness=None, **keywords):
        return encode_token(
            self.authority, create_invitation(self.authority, clinic, witness, 60, ADDRESSES, **keywords)
        )

    async def enrol_key(self, token, key=None, witness_key=None, **keywords):
        keys = (key or authority.generate_key(), witness_key or authority.generate_key())
        requests = map(authority.create_signing_request, keys)
        return await self.registrar.enrol_clinic(EnrolmentRequest(token, *requests, **keywords))

    async def get_refusal(self, token, key=None):
        with pytest.raises(RefusalError) as refusal:
            await self.enrol_key(token, key)
        return refusal.value.code

    def revoke_node(self, role, name):
        self.state.apply_record(
            NodeRevoked(name=name, role=role, keys=tuple(self.state.keys[role][name]), reason="")
        )

    async def resolve_claims(self):
        task = asyncio.create_task(self.registrar.resolve_claims())
        for _ in range(100):
            await asyncio.sleep(0)
        task.cancel()


@pytest.fixture
def network(tmp_path, monkeypatch):
    monkeypatch.setattr(registrar, "POLL_S", 0)
    return Network(tmp_path)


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
    network.revoke_node("clinic", "north")
    assert await network.get_refusal(token, key) == "used_invitation"
    assert await network.get_refusal(network.create_token("north"), key) == "revoked"
    with pytest.raises(RefusalError, match="not an enrolled clinic"):
        network.registrar.renew_certificate(identity, key.public_key())
    assert get_fingerprint((await network.enrol_key(network.create_token("north"))).clinic) != identity.key


async def test_a_withdrawal_holds_if_the_clock_was_set_back_or_the_file_is_damaged(network, tmp_path):
    cutoffs = CutoffStore(network.config)
    cutoffs.merge_cutoffs({"north": 1 << 42})
    old_token, new_token = (
        network.create_token("north", issued_at_ms=cutoffs.withdraw_invitations(["north"])) for _ in range(2)
    )
    assert await network.get_refusal(old_token) == "withdrawn_invitation"
    fingerprint = get_fingerprint((await network.enrol_key(new_token)).clinic)
    assert network.state.keys["clinic"] == {"north": {fingerprint}}
    (tmp_path / "invitation-cutoffs.json").write_text('{"format_version": 2, "cutoffs_ms": {}}')
    with pytest.raises(RefusalError, match=r"invitation-cutoffs\.json is damaged.*format_version"):
        await network.enrol_key(network.create_token("south"))


async def test_a_founding_witness_of_an_earlier_release_goes_to_one_clinic_without_the_ledger(network):
    network.is_running = False
    assert await network.get_refusal(network.create_token("south")) == "ledger_unavailable"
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

    network.is_running, network.connected_witnesses = True, {"witness-1": get_fingerprint(reply.witness)}
    await network.resolve_claims()
    assert network.state.keys["clinic"] == {"north": {get_fingerprint(reply.clinic)}}
    assert not network.founding_key_file.exists()
    assert network.state.revoked_keys == {network.state.genesis.witnesses["witness-1"]}


async def test_a_witness_is_replaced_only_after_its_revocation(network):
    token = network.create_token("north", "witness-2")
    assert await network.get_refusal(token) == "name_in_use"
    assert "clinic" not in network.state.keys
    network.revoke_node("witness", "witness-2")
    reply = await network.enrol_key(token)
    assert not reply.is_founding
    assert network.state.keys["witness"]["witness-2"] == {get_fingerprint(reply.witness)}
    network.is_running = False
    assert await network.get_refusal(token) == "ledger_unavailable"


async def test_a_recovery_invitation_works_once_without_the_ledger_and_revokes_the_lost_key(network):
    network.is_running = False
    token = network.create_token("north", "witness-2", is_recovery=True)
    reply = await network.enrol_key(token)
    assert await network.get_refusal(token) == "used_invitation"
    network.is_running = True
    await network.resolve_claims()
    assert network.state.keys["witness"]["witness-2"] == {get_fingerprint(reply.witness)}
    assert network.state.revoked_keys == {"old"}


@pytest.mark.parametrize(("cutoff_ms", "is_withdrawn_first"), [(2, True), (2**60, False)])
async def test_claim_on_a_standby_is_revoked_if_the_ledger_had_withdrawn_its_token(
    network, cutoff_ms, is_withdrawn_first
):
    token = network.create_token("north", "witness-2", is_recovery=True, issued_at_ms=1)
    CutoffStore(network.config).merge_cutoffs({"north": 1, "witness-2": 1})
    network.state.apply_record(InvitationsWithdrawn(cutoffs_ms={"north": cutoff_ms}))
    network.is_running = False
    reply = await network.enrol_key(token)
    network.is_running = True
    await network.resolve_claims()
    issued_keys = {get_fingerprint(reply.clinic), get_fingerprint(reply.witness)}
    assert network.state.revoked_keys == (issued_keys if is_withdrawn_first else {"old"})
    assert (network.state.keys["witness"]["witness-2"] == {"old"}) == is_withdrawn_first


def invite_host(network, clinic, witness="witness-2", **keywords):
    issued_at_ms = CutoffStore(network.config).withdraw_invitations([clinic, witness])
    return network.create_token(clinic, witness, issued_at_ms=issued_at_ms, **keywords)


async def withdraw_on_another_machine(network, name):
    """As `revoke` does, at a registrar without the claims."""
    config = msgspec.structs.replace(
        network.config, ca_key_file=network.config.ca_key_file.parent / "other/ca.key"
    )
    other = registrar.Registrar(config, network.authority, network.state.genesis.witnesses, network)
    await other.withdraw_invitations(
        WithdrawalRequest({name: CutoffStore(network.config).read_cutoffs()[name]}, True)
    )


async def recover_witness(network, clinic, key=None, **keywords):
    """Leave a claim that the ledger lacks."""
    network.is_running = False
    reply = await network.enrol_key(invite_host(network, clinic, is_recovery=True), key, **keywords)
    network.is_running = True
    return reply


@pytest.mark.parametrize("is_clinic_revoked", [True, False])
async def test_a_late_claim_does_not_displace_the_replacement_witness(network, is_clinic_revoked):
    late = await recover_witness(network, "harbour")
    if is_clinic_revoked:
        await withdraw_on_another_machine(network, "harbour")
        with pytest.raises(RefusalError, match="has not enrolled this key"):
            network.state.check_key("clinic", "harbour", get_fingerprint(late.clinic))
    network.revoke_node("witness", "witness-2")
    replacement = await network.enrol_key(invite_host(network, "cove"))
    with pytest.raises(RefusalError, match="has not enrolled this key"):
        network.state.check_key("witness", "witness-2", get_fingerprint(late.witness))
    await network.resolve_claims()
    assert network.state.keys["witness"]["witness-2"] == {get_fingerprint(replacement.witness)}
    assert get_fingerprint(late.witness) in network.state.revoked_keys
    assert (get_fingerprint(late.clinic) in network.state.revoked_keys) == is_clinic_revoked
    assert ("harbour" in network.state.keys["clinic"]) != is_clinic_revoked


@pytest.mark.parametrize("is_member", [True, False])
async def test_a_withdrawn_claim_revokes_only_the_keys_that_it_obtained(network, is_member):
    key = authority.generate_key()
    if is_member:
        await network.enrol_key(network.create_token("harbour"), key)
    reply = await recover_witness(network, "harbour", key, is_member=True)
    await withdraw_on_another_machine(network, "harbour")
    network.state.apply_record(ClinicJoined(clinic="harbour", key=get_fingerprint(reply.clinic)))
    await network.resolve_claims()
    assert get_fingerprint(reply.witness) in network.state.revoked_keys
    assert (get_fingerprint(reply.clinic) in network.state.revoked_keys) != is_member
    assert ("harbour" in network.state.joined_sequences) == is_member


async def test_a_second_use_on_a_machine_without_the_first_claim_is_revoked(network, tmp_path):
    first = await network.enrol_key(token := invite_host(network, "harbour", is_recovery=True))
    (claim_file,) = tmp_path.glob("witnesses/*.json")
    claim_file.unlink()
    network.restart_registrar()
    network.is_running = False
    second = await network.enrol_key(token)
    network.is_running = True
    await network.resolve_claims()
    assert network.state.revoked_keys == {"old", *map(get_fingerprint, (second.clinic, second.witness))}
    assert network.state.keys["witness"]["witness-2"] == {get_fingerprint(first.witness)}


async def test_the_newest_of_repeated_claims_gets_the_witness_after_a_restart(network):
    replies = [await recover_witness(network, f"host-{index}") for index in range(20)]
    network.restart_registrar()
    await network.resolve_claims()
    assert network.state.keys["witness"]["witness-2"] == {get_fingerprint(replies[-1].witness)}
    assert network.state.revoked_keys >= {get_fingerprint(reply.witness) for reply in replies[:-1]}


async def test_a_replaced_host_recovers_its_witness(network):
    await recover_witness(network, "north")
    await network.resolve_claims()
    key = authority.generate_key()
    await network.enrol_key(invite_host(network, "north", is_replacement=True), key)
    reply = await recover_witness(network, "north", key, is_member=True)
    await network.resolve_claims()
    assert network.state.keys["witness"]["witness-2"] == {get_fingerprint(reply.witness)}
    assert network.state.keys["clinic"]["north"] == {get_fingerprint(reply.clinic)}


async def test_a_copy_with_founding_key_files_does_not_give_away_an_enrolled_witness(network):
    """Release 0.1.0 left the files on a standby that was copied as the witnesses connected."""
    for name, key in network.state.genesis.witnesses.items():
        record = NodeEnrolled(name=name, role="witness", key=key, invitation=f"{name}/witness")
        network.state.apply_record(record)
    assert await network.get_refusal(invite_host(network, "harbour", "witness-1")) == "name_in_use"
    await network.resolve_claims()
    assert not network.founding_key_file.exists()


async def test_withdrawing_the_invitations_of_a_witness_revokes_no_key(network):
    """Only a revocation checks the majority."""
    reply = await recover_witness(network, "harbour")
    await withdraw_on_another_machine(network, "witness-2")
    await network.resolve_claims()
    assert network.state.keys["witness"]["witness-2"] == {get_fingerprint(reply.witness)}


async def test_an_invited_name_is_refused_while_its_claim_is_only_on_another_machine(network):
    """The ledger cannot tell whether that claim's invitation was withdrawn."""
    key = get_fingerprint((await recover_witness(network, "harbour")).clinic)
    network.state.apply_record(InvitationsWithdrawn(cutoffs_ms=CutoffStore(network.config).read_cutoffs()))
    with pytest.raises(RefusalError, match="has not enrolled this key"):
        network.state.check_key("clinic", "harbour", key)
    await network.resolve_claims()
    network.state.check_key("clinic", "harbour", key)


@pytest.mark.parametrize("late_claim", ["valid", "withdrawn", "other key"])
async def test_a_connected_founding_witness_is_enrolled_until_its_claim_arrives(
    network, tmp_path, late_claim
):
    witnesses = {"witness-2": f"{PLACEHOLDER_PREFIX}2", "witness-3": "third", "witness-4": "fourth"}
    network.state = create_state(msgspec.structs.replace(network.state.genesis, witnesses=witnesses))
    network.restart_registrar()
    network.is_running, private_key = False, authority.generate_key()
    await network.enrol_key(invite_host(network, "north"), None, private_key)
    claimed_key = authority.compute_fingerprint(private_key.public_key())
    key = "another key" if late_claim == "other key" else claimed_key
    (claim_file,) = tmp_path.glob("witnesses/*.json")
    moved_file = claim_file.rename(tmp_path / "claim")
    network.restart_registrar()
    network.is_running, network.connected_witnesses = True, witnesses | {"witness-2": key}
    await network.resolve_claims()
    assert network.registrar.renew_certificate(
        Identity("witness-2", "witness", key), private_key.public_key()
    )
    assert await network.get_refusal(invite_host(network, "south")) == "name_in_use"

    if late_claim == "withdrawn":
        await withdraw_on_another_machine(network, "north")
    moved_file.rename(claim_file)
    network.restart_registrar()
    network.has_majority = False
    await network.resolve_claims()
    assert network.state.get_enrolled_keys("witness", "witness-2") == {key}
    assert key not in network.state.revoked_keys
    network.has_majority = True
    await network.resolve_claims()
    expected_keys = set() if late_claim == "withdrawn" else {claimed_key}
    assert network.state.get_enrolled_keys("witness", "witness-2") == expected_keys
    assert (key in network.state.revoked_keys) == (late_claim != "valid")


async def test_a_withdrawal_that_is_read_from_another_machine_invalidates_a_local_claim(network):
    # The ledger knows of the first host's invitation.
    network.state.invitation_cutoffs_ms["witness-2"] = 1
    token = invite_host(network, "harbour", is_recovery=True)
    cutoff_ms = CutoffStore(network.config).read_cutoffs()["witness-2"] + 1
    while time.time_ns() // 10**6 < cutoff_ms:
        await asyncio.sleep(0.001)
    network.is_running = False
    key = get_fingerprint((await network.enrol_key(token)).witness)
    network.registrar.check_claimed_key(network.state, "witness-2", key)
    await network.registrar.add_remote_changes(OfflineChanges({"witness-2": cutoff_ms}, []))
    with pytest.raises(RefusalError, match="has not enrolled this key"):
        network.registrar.check_claimed_key(network.state, "witness-2", key)
