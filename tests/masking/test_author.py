"""When an author masks a contribution, and for whom."""

from msgspec.structs import replace

from peermoe.blobs.messages import Priority
from peermoe.clinic.core import author
from peermoe.clinic.core.author import Fsync, Mask, Release, Upload
from peermoe.clinic.key_shares import encode_own_copy, read_key_share, read_own_copy
from peermoe.durations import POLL_S
from peermoe.ledger.records import Masking
from peermoe.protocol.control import MAX_RECEIPT_DELAY_S, Assignment, Declaration, Holders, Receipt
from peermoe.transport.endpoint import Peer

DECLARATION = Declaration(0, 0, "a" * 64, "b" * 64, 10)


class MaskingAuthor:
    def __init__(self, names):
        self.core, self.masking_count = author.AuthorCore(), 0
        self.submission = author.Submission(
            DECLARATION, DECLARATION.get_pin("north"), Priority.UPLOAD, 1, holder_keys=()
        )
        self.core.step(author.RoundStarted(1, {0: (0, Priority.UPLOAD)}), 0.0)
        assert not self.core.step(author.Submitted(self.submission), 0.0)
        self.first_effects = self.assign_holders(names)

    def assign_holders(self, names, key_suffix=""):
        keys = {name: (name + key_suffix).encode() for name in names}
        return self.core.step(Assignment(1, {0: [Peer(name, "") for name in names]}, keys=keys), 0.0)

    def send_holders(self, names, **fields):
        keys = {name: name.encode() for name in names}
        return self.core.step(
            Holders(self.submission.declaration, [Peer(name, "") for name in names], keys=keys, **fields), 0.0
        )

    def finish_masking(self, effect):
        self.masking_count += 1
        masking = Masking(tuple(effect.holder_keys), 1.0, 0)
        declaration = replace(DECLARATION, digest=f"{self.masking_count:064}", masking=masking)
        return self.core.step(author.Masked(self.submission, declaration), 0.0)

    def complete_upload(self, effect):
        assert self.finish_masking(effect) == [Upload(self.submission), Fsync(self.submission)]
        self.core.step(author.Fsynced(self.submission, None), 0.0)
        self.core.step(author.Uploaded(self.submission, 2), 0.0)


def create_uploaded_author():
    node = MaskingAuthor("abcd")
    (effect,) = node.first_effects
    assert list(effect.holder_keys) == list("abcd")
    node.complete_upload(effect)
    return node


def test_a_retry_sends_the_stored_bytes_while_its_holders_have_three_shares():
    node = create_uploaded_author()
    assert node.assign_holders("abcd") == node.assign_holders("acde") == []
    assert node.send_holders("bdce") == [Upload(node.submission)]
    assert [peer.name for peer in node.submission.candidates] == list("bdc")


def test_holders_with_one_share_or_new_keys_get_new_masks():
    for names, key_suffix in [("adef", ""), ("abcd", " restarted")]:
        (effect,) = create_uploaded_author().assign_holders(names, key_suffix)
        assert isinstance(effect, Mask) and list(effect.holder_keys) == list(names)


def test_an_earlier_masking_is_kept_until_the_coordinator_can_no_longer_save_it():
    node = create_uploaded_author()
    first_pin = node.submission.pin
    (effect,) = node.send_holders("defg")
    node.complete_upload(effect)
    assert node.submission.pin != first_pin
    assert node.send_holders("defg") == [Release(first_pin), Upload(node.submission)]


def test_a_receipt_during_new_masking_ends_the_submission_and_keeps_its_copy():
    node = create_uploaded_author()
    first_pin = node.submission.pin
    (effect,) = node.send_holders("defg")
    assert node.core.step(Receipt(first_pin, ("a", "b"), 7), 0.0) == [author.Finish(node.submission)]
    assert node.finish_masking(effect) == [] and node.submission.pin == first_pin


def test_candidates_that_change_during_masking_are_checked_afterwards():
    node = MaskingAuthor("abcd")
    assert node.assign_holders("efgh") == []
    (effect,) = node.finish_masking(node.first_effects[0])
    assert isinstance(effect, Mask) and list(effect.holder_keys) == list("efgh")


def test_an_authors_stored_copy_has_its_declaration_and_all_seeds():
    masked, seeds = replace(DECLARATION, masking=Masking(("a", "b"), 0.5, 0)), {0: b"0", 1: b"1", 2: b"2"}
    for declaration, own_seeds in [(DECLARATION, {}), (masked, seeds)]:
        metadata = encode_own_copy(declaration, own_seeds)
        assert read_own_copy(metadata).declaration == declaration
        assert read_key_share(metadata).seeds == own_seeds


def test_two_holders_with_one_share_get_different_ones_if_the_others_refuse():
    node = create_uploaded_author()
    node.core.step(author.Uploaded(node.submission, 2, ["a", "d"]), 0.0)
    (effect,) = node.send_holders("abcd")
    assert list(effect.holder_keys) == list("adbc")


def test_two_holders_with_one_share_do_not_wait_for_a_receipt():
    node = create_uploaded_author()
    node.core.step(author.Uploaded(node.submission, 2, ["a", "b"]), 0.0)
    assert node.core.due_at > MAX_RECEIPT_DELAY_S
    node.core.step(author.Uploaded(node.submission, 2, ["a", "d"]), 0.0)
    assert node.core.due_at <= POLL_S
    (effect,) = node.core.step(author.Tick(node.core.due_at), POLL_S)
    assert effect.message.needs_holders


def test_a_running_upload_is_masked_again_only_if_it_cannot_be_saved():
    node = MaskingAuthor("abcd")
    node.finish_masking(node.first_effects[0])
    assert node.send_holders("abde") == []
    (effect,) = node.send_holders("abde", lacks_shares=True)
    assert list(effect.holder_keys) == list("abde")
