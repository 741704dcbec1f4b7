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
        f"{_COORDINATOR}.service.CoordinatorService._flush_outputs", "view.wall_clock_offset)", "offset)"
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
