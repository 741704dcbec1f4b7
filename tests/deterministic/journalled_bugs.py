"""Fixed bugs, each put back by an edit of one function. `journal/bugs/NAME.md` describes most."""

import functools
import inspect
import pkgutil
import textwrap
from typing import NamedTuple


class SourceEdit(NamedTuple):
    target: str
    old: str
    new: str

    @functools.cache  # noqa: B019
    def compile_function(self):
        """Raises LookupError if the product's code has changed."""
        original = inspect.unwrap(pkgutil.resolve_name(self.target))
        if self.old not in (source := textwrap.dedent(inspect.getsource(original))):
            raise LookupError(f"{self.target} no longer contains {self.old!r}")
        namespace = {}
        exec(source.replace(self.old, self.new), original.__globals__, namespace)
        return namespace[original.__name__]

    def __call__(self, _, *arguments, **keywords):
        return self.compile_function()(*arguments, **keywords)


_COORDINATOR = "peermoe.coordinator"
_CORE = "peermoe.coordinator.core"
_TOKEN_STORE = f"{_COORDINATOR}.token_api.LedgerTokenStore"
JOURNALLED_BUGS = {
    "uncommitted-revocation-confirmed": SourceEdit(
        f"{_COORDINATOR}.api.CoordinatorApi._confirm_refusals", "in (404, 409)", "in ()"
    ),
    "inactive-coordinator-accepts-revoked-token": SourceEdit(
        f"{_TOKEN_STORE}.confirm_token", "if token is ADMIN_TOKEN", "if True"
    ),
    "clinic-backup-revives-token": SourceEdit(
        "peermoe.clinic.token_api.TokenRevocations._synchronise_tokens", "!= ledger_set", "is None"
    ),
    "late-clinic-serves-unapproved-model": SourceEdit(
        "peermoe.clinic.approval.ApprovedChannel.handle_approval", " or not has_served_latest", ""
    ),
    "no-failover-between-promotions": SourceEdit(
        f"{_CORE}.promotions.promote_release", "if clinics and (", "if False and ("
    ),
    "readded-clinic-loses-promotion": SourceEdit(
        f"{_CORE}.releases.delete_release", "context.state.promotions.find_named_clinic(name)", "None"
    ),
    "move-after-rollback": SourceEdit(
        "peermoe.ledger.state.LedgerState._commit_version",
        "max(version.round, parent.round)",
        "version.round",
    ),
    "rollback-to-unreachable-holders": SourceEdit(
        f"{_CORE}.rollbacks._request_confirmation", "if confirmed is None or", "if True or"
    ),
    "rollback-during-training": SourceEdit(
        f"{_CORE}.saves.SaveTracker._check_shared_version", "if version is not None", "if False"
    ),
    "clock-step-misses-daily-release": SourceEdit(
        f"{_COORDINATOR}.committer.Committer.flush_outputs", "view.wall_clock_offset)", "offset)"
    ),
    "revocation-trusts-silent-holder": SourceEdit(
        f"{_CORE}.departures.Departures._iterate_unverified", "blob.digest in verified[name]", "True"
    ),
    "disk-limit-stops-merges": SourceEdit(
        f"{_CORE}.capacity.compute_retention_limit", "if fits(max_limit,", "if True or fits(max_limit,"
    ),
    "standby-deletes-checkpoints": SourceEdit(
        f"{_CORE}.scheduler.Scheduler.close_round", "keeps_count=self._has_taken_over", "keeps_count=False"
    ),
    "move-survives-rollback": SourceEdit(
        f"{_CORE}.scheduler.Scheduler.finish_rollback", "self.moves.drop_proposals()", "pass"
    ),
}
# One failure domain got two key shares.
DOMAIN_BUGS = {
    "domain-set-keeps-assignments": SourceEdit(
        f"{_CORE}.machine.renew_advance_assignments", "if member.is_connected and", "if False and"
    ),
}
_LAYOUT = f"{_CORE}.domains.FailureDomains._update_layout"
# For the schedules of `layout_schedule.py`.
LAYOUT_BUGS = {
    "undeclared-nodes-disable-domain-rules": SourceEdit(
        _LAYOUT, "if is_divided", "if is_divided and len(set(self._index.by_clinic.values())) > 1"
    ),
    "two-domains-read-updates": SourceEdit(
        _LAYOUT, "if is_divided", "if is_divided and len(set(self._index.by_clinic.values())) != 2"
    ),
    "first-domain-gets-two-shares": SourceEdit(
        _LAYOUT,
        "if is_divided",
        "if is_divided and (len(self._index.available) != 1 or len(self._index.missing) < 2)",
    ),
    "save-during-domain-outage": SourceEdit(
        f"{_CORE}.domains.FailureDomains.list_reserve_holders",
        "if not self.declared:",
        "if not self.declared or self._index.missing:",
    ),
    "save-after-author-failure": SourceEdit(
        f"{_CORE}.saves.SaveTracker._choose_keepers", " or not member.is_live", ""
    ),
    "repair-assigns-duplicate-share": SourceEdit(
        f"{_CORE}.key_shares._list_recipients", "is_distinct = ", "is_distinct = True or "
    ),
    "shared-version-in-one-domain": SourceEdit(
        f"{_CORE}.machine.CoordinatorMachine._commit_shared_weights",
        "self._fleet.domains.choose_holders(",
        "(lambda names: tuple(self._fleet.domains.spread_names(names)[:2]))(",
    ),
}
# A sample that was fixed before any run. journal/operator-schedules.md has the rule that selected it.
SAMPLED_BUGS = {
    "leaving-clinic-approves-unfitted-model": SourceEdit(
        "peermoe.clinic.release_loader.ReleaseLoader.fit_manifest",
        "self._is_training",
        "self._training.is_enabled",
    ),
    "rollback-keeps-norm-history": SourceEdit(
        "peermoe.ledger.state.LedgerState._roll_back_version", "chain.norm_history = ", "_ = "
    ),
    "receipt-after-rollbacks": SourceEdit(
        "peermoe.ledger.delta_history._has_base",
        "_format_rollback_key(expert), max_sequence)",
        "_format_rollback_key(expert), max_sequence)[-1:]",
    ),
    "false-conflict": SourceEdit(
        "peermoe.clinic.core.author.AuthorCore._handle_recorded_refusal",
        "RecordedRefusalError(message.message, message.sequence)",
        "RefusalError(message.code, message.message)",
    ),
    "rollback-to-initial-weights-gives-labels": SourceEdit(
        "peermoe.clinic.latest.LatestChannel._build_bundle",
        "find_initial_experts(",
        "(lambda versions, _: {expert for expert, served in versions.items() if served.version == 0})(",
    ),
    "evaluation-overwrites-approved-fit": SourceEdit(
        "peermoe.serving.release_store._list_manifest_names", '"unfitted-"', '""'
    ),
    "hung-coordinator-disk": SourceEdit(
        f"{_COORDINATOR}.archive.Archive._wait_for_disk",
        "if not self._is_hung:",
        "return await operation()\n    if False:",
    ),
    "personal-parts-after-restart-or-rollback": SourceEdit(
        "peermoe.clinic.latest.LatestChannel.select_bundle",
        "if (bundle := self.bundle)",
        "self.last_bundle = self.bundle or getattr(self, 'last_bundle', None)\n"
        "    if (bundle := self.last_bundle)",
    ),
    "no-failover-across-cohorts": SourceEdit(
        f"{_CORE}.machine.renumber_heads", "head.number < context.required_numbers.get(lineage, 0)", "False"
    ),
    "stale-requests-use-tokens": SourceEdit(
        "peermoe.clinic.core.author.AuthorCore._wait_for_history",
        "queue = self._history_queue",
        "submission.stage, submission.due_at = Stage.WAITING, self._now + POLL_S\n"
        "    return self._withdraw_from_round(submission)",
    ),
}
JOURNALLED_BUGS |= DOMAIN_BUGS | SAMPLED_BUGS
