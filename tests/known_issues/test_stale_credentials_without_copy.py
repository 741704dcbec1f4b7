"""Without a copy of the ledger, an old `join` has the history of a new recovery."""

from tests.enrolment.test_registrar import Machine, get_fingerprint, get_witness_keys
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A machine without a copy of the ledger honours an old recovery")
async def test_old_join_takes_no_witness_that_has_moved(tmp_path):
    standby = (network := Machine(tmp_path)).create_standby()
    await standby.recover_witness("north")
    present = await network.enrol_key(network.create_token("south", "witness-2", is_replacement=True))
    standby.restart_registrar()
    await standby.start_epoch()
    with expect_known_bug():
        assert get_witness_keys(network) == {get_fingerprint(present.witness)}
