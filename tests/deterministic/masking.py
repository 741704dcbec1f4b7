"""The rules of secure aggregation, over every coordinator and every process of a schedule."""

import contextlib
from unittest import mock

from peermoe.errors import RefusalError
from peermoe.model import aggregation
from peermoe.model.masking import Unmasker


@contextlib.contextmanager
def observe_unmasking(oracle):
    sum_masks, decode_sums = Unmasker.sum_masks, aggregation.decode_sums
    # round -> the ephemeral keys of the updates in its sum
    disclosed_sets = {}

    def check_terms(unmasker, terms, seed_indices):
        total = sum_masks(unmasker, terms, seed_indices)
        senders = {envelope[:32] for envelope in terms.envelopes}
        assert len(senders) >= 3, f"a sum of {len(senders)} updates was unmasked"
        assert disclosed_sets.setdefault(terms.round, senders) == senders, f"round {terms.round} has two sums"
        return total

    def check_sums(*arguments):
        oracle.counts["unmasked_sums"] += 1
        try:
            return decode_sums(*arguments)
        except RefusalError as error:
            raise AssertionError("the masks do not cancel") from error

    with (
        mock.patch.object(Unmasker, "sum_masks", check_terms),
        mock.patch.object(aggregation, "decode_sums", check_sums),
    ):
        yield
