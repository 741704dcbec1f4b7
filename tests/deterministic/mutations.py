"""Deliberate bugs that the schedules must detect. Each wraps one method of the product."""

import asyncio
import contextlib
import functools
import pkgutil
from collections.abc import Callable
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from peermoe.blobs.plan import compute_plan_hash
from peermoe.errors import RefusalError
from peermoe.ledger.records import EpochStarted, VersionRolledBack
from peermoe.ledger.witness import Append, Promise
from peermoe.masking.ring import RingVector
from peermoe.masking.shares import order_key_holders
from peermoe.protocol.control import AuthoriseBatch, Merge, StartSum
from peermoe.transport.limiter import URGENT_RANK
from tests.deterministic.journalled_bugs import JOURNALLED_BUGS, LAYOUT_BUGS


class Mutation(NamedTuple):
    kind: str
    target: str
    # Called with the original method, and then the method's arguments.
    wrapper: Callable
    # The faults that expose it soonest, repeated to raise their weight; by default each seed draws its own.
    fault_names: tuple[str, ...] = ()
    variant: str = "dense"


def _start_with_full_bucket(original, dialer, endpoint):
    original(dialer, endpoint)
    dialer.limiter.charge_bytes(-11_000)


def _lower_quorum(original, witness_count):
    return original(witness_count) - 1


def _accept_lower_epoch(original, witness, request):
    if not isinstance(request, Append):
        return original(witness, request)
    epoch = max(request.epoch, original(witness, Promise(0, "")).promised_epoch)
    return replace(original(witness, replace(request, epoch=epoch)), promised_epoch=request.epoch)


def _ignore_last_epoch(original, recovery, witness, request, reply):
    original(recovery, witness, request, replace(reply, position=replace(reply.position, last_epoch=1 << 30)))


def _count_empty_witnesses(original, group, replies):
    voters = {name: replace(reply, is_voter=True, promised_epoch=1) for name, reply in replies.items()}
    return original(group, voters)


def _trust_all_answers(original, group, replies, get_domain):
    return replies.keys() >= set(group) or original(group, replies, get_domain)


def _skip_parent_check(original, tracker, clinic, message):
    """Commit a merge that a rollback has overtaken. That takes bypassing the ledger's own checks too."""
    attempt = tracker._registry.find_attempt(clinic, message.plan_hash)
    merge = attempt and tracker._find_merge(attempt)
    head = merge and tracker._state.get_head(merge.plan.lineage)
    if head and head.number != merge.plan.parent_version:
        merge.plan, attempt.terms = replace(merge.plan, parent_version=head.number), []
        head.digest = message.result.digest
        tracker._commit_merge(merge, message.result, list(attempt.roots)[:2])
    original(tracker, clinic, message)


def _add_false_holder(original, holdings, pin):
    holders = original(holdings, pin)
    if len(holders) == 1:
        other = next(name for name in holdings._fleet.members if name not in (pin.clinic, *holders))
        holdings.add_report(other, pin, 0.0)
    return original(holdings, pin)


def _keep_one_pending(original, state, record):
    chain = state.lineages[record.lineage]
    kept = dict(list(chain.pending.items())[:1])
    original(state, record)
    chain.pending |= kept


def _release_saved_pins(original, holdings, pin):
    return original(holdings, pin) or bool(
        pin.clinic and holdings._state.find_pending(pin.clinic, pin.expert, pin.base_version)
    )


def _accept_any_digest(original, state, lineage, base_version, base_digest):
    base = state.versions[state.lineages[lineage].expert].get(base_version)
    return original(state, lineage, base_version, base.digest if base else base_digest)


def _refuse_valid_base(original, tracker, pin):
    """Refuse new identities in odd rounds, so that a repeat in the next round is saved."""
    saved = original(tracker, pin)
    is_new = saved is None and not tracker._context.holdings.get_reports(pin)
    if is_new and tracker._state.round_number % 2:
        raise RefusalError("forked_base", "mutation")
    return saved


def _skip_unchanged_rollback(original, outbox, record):
    if (
        isinstance(record, VersionRolledBack)
        and record.digest == outbox.state.get_head(record.lineage).digest
    ):
        return outbox.state.sequence
    return original(outbox, record)


def _ignore_releases(original, state, expert):
    with mock.patch.object(state.releases, "versions", {}):
        return original(state, expert)


def _forget_remainder(original, outbox, record):
    is_rollback = isinstance(record, VersionRolledBack)
    return original(outbox, replace(record, remainder_digest=None) if is_rollback else record)


def _seal_two_clinics(original, tracker, *arguments):
    with contextlib.ExitStack() as patches:
        patches.enter_context(mock.patch(f"{_CORE}.batches.MIN_TERM_COUNT", 2))
        patches.enter_context(mock.patch("peermoe.masking.batches.MIN_TERM_COUNT", 2))
        original(tracker, *arguments)


def _open_a_subset_first(original, context, lineage, terms, roots):
    """Like a plan that is remade without a contribution that a root could not read."""
    nodes = original(context, lineage, terms, roots)
    for node in (node for node in nodes if len(node.terms) > 3):
        subset = replace(node, terms=node.terms[1:])
        for name in node.batch.keys:
            context.outbox.send_message(name, AuthoriseBatch(compute_plan_hash(subset)))
        context.outbox.send_message(node.reducers[0].name, StartSum(subset))
    return nodes


def _authorise_before_commit(original, sessions, deliveries):
    with mock.patch("peermoe.coordinator.sessions._PLAN_TYPES", frozenset({Merge, StartSum, AuthoriseBatch})):
        return original(sessions, deliveries)


def _forget_seal(original, state, record):
    """Like a seal that exists only in the coordinator's memory."""
    for chain in state.lineages.values() if isinstance(record, EpochStarted) else ():
        chain.batches.clear()
        for pending in chain.pending.values():
            pending.batch = 0
    return original(state, record)


def _dial_without_tokens(original, limiter, byte_count, rank=0):
    """The dialer neither waits, nor asks the coordinator to hold its ClientHello."""
    limiter.compute_dial_wait_s = lambda: 0
    return original(limiter, byte_count, rank) if rank == URGENT_RANK else asyncio.sleep(0)


def _shift_share_indices(original, pending):
    return {name: (index + 1) % 3 for name, index in original(pending).items()}


_WITNESS_LINK = "peermoe.clinic.witness_link.WitnessLink"
_CORE = "peermoe.coordinator.core"
MUTATIONS = {
    "majority-promise": Mutation(
        "system", "peermoe.ledger.recovery.count_recovery_quorum", _lower_quorum, ("wipe_witnesses",)
    ),
    "minority-commit": Mutation("ledger", "peermoe.ledger.replication.count_majority", _lower_quorum),
    "no-fencing": Mutation("ledger", "peermoe.ledger.witness.Witness.handle_request", _accept_lower_epoch),
    "empty-witness-votes": Mutation(
        "system", "peermoe.ledger.recovery._has_quorum", _count_empty_witnesses, ("wipe_witnesses",)
    ),
    "no-request-limit": Mutation(
        "system",
        "peermoe.transport.limiter.Account.admit_frame",
        lambda *_: True,
        ("reset_peers_and_retry",),
    ),
    "no-redial-limit": Mutation(
        "system",
        "peermoe.transport.limiter.ByteLimiter.wait_for_tokens",
        _dial_without_tokens,
        ("loop_clinic_crashes",),
    ),
    "restart-renews-allowance": Mutation(
        "system",
        "peermoe.clinic.coordinator_dialer.CoordinatorDialer.__init__",
        _start_with_full_bucket,
        ("loop_clinic_crashes",),
    ),
    "lease-never-lapses": Mutation(
        "system", f"{_WITNESS_LINK}._expire_lease", lambda _, link: None, ("fail_active_coordinator",)
    ),
    "no-lease": Mutation(
        "system",
        f"{_WITNESS_LINK}._set_holder",
        lambda original, link, _: original(link, None),
        ("fail_active_coordinator",),
    ),
    "longest-log-wins": Mutation(
        "ledger", "peermoe.ledger.recovery.Recovery.handle_reply", _ignore_last_epoch
    ),
    "no-parent-check": Mutation(
        "system", f"{_CORE}.merges.MergeTracker.handle_merged", _skip_parent_check, ("roll_back_model",)
    ),
    "one-holder": Mutation(
        "system", f"{_CORE}.holdings.Holdings.list_contribution_holders", _add_false_holder
    ),
    "double-merge": Mutation("system", "peermoe.ledger.state.LedgerState._commit_version", _keep_one_pending),
    "early-release": Mutation("system", f"{_CORE}.holdings.Holdings._is_obsolete", _release_saved_pins),
    "accepted-fork": Mutation(
        "system", "peermoe.ledger.state.LedgerState.check_base", _accept_any_digest, ("submit_contribution",)
    ),
    "false-refusal": Mutation(
        "system",
        f"{_CORE}.saves.SaveTracker._find_saved",
        _refuse_valid_base,
        ("submit_contribution",) * 3 + ("crash_clinic",),
    ),
    "delta-per-clinic": Mutation(
        "system",
        f"{_CORE}.saves.SaveTracker._find_same_delta",
        lambda *_: None,
        ("submit_contribution",) * 3 + ("partition_nodes",),
    ),
    "reports-survive-restart": Mutation(
        "system",
        f"{_CORE}.holdings.Holdings.forget_clinic",
        lambda *_: None,
        ("lose_disk", "read_replica_count"),
    ),
    "lease-is-confirmation": Mutation(
        "system",
        "peermoe.coordinator.holder_confirmation.HolderConfirmation.list_under_replicated",
        lambda _, confirmation, **options: asyncio.sleep(0, confirmation._view.list_under_replicated()),
        ("read_replica_count",),
    ),
    "only-heads-repaired": Mutation(
        "system",
        f"{_CORE}.replicas.list_live_blobs",
        lambda original, *arguments: [b for b in original(*arguments) if b.is_merge_input or b.is_released],
        ("wipe_clinics_in_turn",),
    ),
    "release-not-pinned": Mutation(
        "system",
        "peermoe.ledger.state.LedgerState.list_held_versions",
        _ignore_releases,
        ("control_releases", "read_replica_count"),
    ),
    "rollback-skips-unchanged": Mutation(
        "system", f"{_CORE}.outbox.Outbox.append_record", _skip_unchanged_rollback, ("roll_back_model",)
    ),
    "momentum-survives-rollback": Mutation(
        "system",
        "peermoe.coordinator.shared_reducer.SharedReducer._copy_aggregator",
        lambda original, reducer, _: original(reducer, reducer._aggregator_version),
        ("roll_back_model",),
    ),
    "no-step-remainder": Mutation(
        "system",
        "peermoe.blobs.package.PackageCodec.advance_version",
        lambda original, *arguments, **options: original(*arguments[:4], [], *arguments[5:], **options),
        # Under `lowrank`, only an API delta leaves a remainder above float32's rounding.
        ("submit_contribution",),
    ),
    "remainder-added-twice": Mutation(
        "system",
        "peermoe.blobs.package.PackageCodec.advance_version",
        lambda original, *arguments, **options: original(
            *arguments[:4], 2 * arguments[4], *arguments[5:], **options
        ),
        ("submit_contribution",),
        variant="lowrank",
    ),
    "rollback-forgets-remainders": Mutation(
        "system",
        f"{_CORE}.outbox.Outbox.append_record",
        _forget_remainder,
        ("roll_back_model",),
        "lowrank",
    ),
}
MASKING_MUTATIONS = {
    "batch-of-two": (f"{_CORE}.merges.MergeTracker._send_plan", _seal_two_clinics, ("partition_nodes",)),
    "subset-opened": (f"{_CORE}.merges.plan_batches", _open_a_subset_first, ()),
    "authorised-before-commit": (
        "peermoe.coordinator.sessions.Sessions.deliver_plans",
        _authorise_before_commit,
        ("pause_node", "partition_nodes"),
    ),
    "unblinded-answers": (
        "peermoe.blobs.mask_sums.create_pad",
        lambda _, *arguments: RingVector.create_zeros(arguments[-1]),
        (),
    ),
    "second-key-share": (
        "peermoe.ledger.pending.Pending.list_share_indices",
        _shift_share_indices,
        ("lose_disk", "pause_node"),
    ),
    "seal-forgotten": (
        "peermoe.ledger.state.LedgerState.apply_record",
        _forget_seal,
        ("crash_coordinator",),
    ),
}
MUTATIONS |= {name: Mutation("system", *fields, "masked") for name, fields in MASKING_MUTATIONS.items()}
MUTATIONS |= {name: Mutation("operator", edit.target, edit) for name, edit in JOURNALLED_BUGS.items()}
MUTATIONS |= {name: Mutation("layouts", edit.target, edit) for name, edit in LAYOUT_BUGS.items()}
# Only the schedules of `test_witness_addition.py` add witnesses.
ADDITION_MUTATIONS = {
    "stale-membership": Mutation("ledger", "peermoe.ledger.recovery.Recovery.is_valid_for", lambda *_: True),
    "old-domain-recovers": Mutation("ledger", "peermoe.ledger.recovery._has_current_voters", lambda *_: True),
    "old-domain-commits": Mutation(
        "ledger", "peermoe.ledger.replication.Replication.list_unconfirmed", lambda *_: set()
    ),
    "empty-founders-recover": Mutation("ledger", "peermoe.ledger.recovery._is_proven", _trust_all_answers),
    "one-domain-commits": Mutation(
        "ledger", "peermoe.ledger.membership.Membership.is_spread", lambda *_: True
    ),
    "no-joint-quorums": Mutation(
        "ledger", "peermoe.ledger.state.Membership", lambda original, names, _: original(names)
    ),
}


@contextlib.contextmanager
def allow_two_shares_in_one_domain():
    """The coordinator and the author each prevent it, so this takes two changes."""

    def order_with_fallback(names, domains):
        return ordered if len(ordered := order_key_holders(names, domains)) >= 2 else list(names)

    with (
        mock.patch(f"{_CORE}.placement.order_key_holders", order_with_fallback),
        mock.patch("peermoe.clinic.core.author.order_key_holders", order_with_fallback),
    ):
        yield


def apply_mutation(name: str | None) -> contextlib.AbstractContextManager:
    if name is None:
        return contextlib.nullcontext()
    mutation = (MUTATIONS | ADDITION_MUTATIONS)[name]
    original = pkgutil.resolve_name(mutation.target)

    @functools.wraps(original)
    def call_wrapper(*arguments, **keywords):
        return mutation.wrapper(original, *arguments, **keywords)

    return mock.patch(mutation.target, call_wrapper)
