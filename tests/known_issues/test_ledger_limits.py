"""What the ledger cannot tell apart: old disks from a restart, and a clinic's false report from a loss."""

from peermoe.ledger.batch import replay_batches
from peermoe.ledger.losses import Evidence
from peermoe.ledger.recovery import Recovery
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.ledger.test_recovery_proof import copy_witness, declare_domains
from tests.ledger.test_replication import GENESIS, NAMES, create_witness, exchange_requests
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("With witnesses in two domains, the larger one's old disks can lose records")
def test_old_domain_with_a_majority_loses_no_record_that_it_committed_alone():
    witnesses = {name: create_witness() for name in NAMES}
    writer = declare_domains(witnesses, "xxxyy")
    old_disks = {name: copy_witness(witness) for name, witness in witnesses.items()}
    assert writer.commit_join("new", "abc")
    recovery = exchange_requests(
        Recovery(replay_batches(writer.batches[:-1]), [GENESIS], "second"), old_disks, NAMES
    )
    state = replay_batches(recovery.adopted)
    with expect_known_bug():
        assert "new" in state.joined_sequences or not recovery.is_proven_for(state)


@mark_known_bug("A clinic's false report holds up a coordinator's start")
def test_false_evidence_of_one_clinic_does_not_prevent_a_takeover():
    with open_network(0, 6, 4) as network:
        clinic = next(node for node in network.clinics.values() if not node.config.witness)
        active = find_active(network)
        (standby,) = set(network.coordinators) - {active}
        (connection,) = (
            item for item in standby.service.endpoint.connections if item.identity.name == clinic.name
        )
        standby.process.run_function(
            standby.service.ledger.loss_gate.add_evidence, connection, Evidence(versions={0: 1000})
        )
        active.stop_process()
        network.advance_time(30)
        assert find_active(network) or standby.service.ledger.loss_gate.is_blocking
        with expect_known_bug():
            assert find_active(network)
