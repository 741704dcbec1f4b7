"""Before a round opens, has roots add the remainders that earlier releases have left to each head.

Each addition is one version, whose record lists the remainders. So a restart repeats none and skips none, and
a rollback to an earlier version brings them back. See journal/migration.md.
"""

import msgspec

from peermoe.blobs.plan import MergePlan, ReleasedTerm, SumNode, Term
from peermoe.coordinator.core.attempts import (
    Attempt,
    AttemptRegistry,
    find_source,
    list_held_contributions,
)
from peermoe.coordinator.core.carried import find_remainders
from peermoe.coordinator.core.context import Context
from peermoe.ledger.blobs import MergeInputs
from peermoe.ledger.records import VersionCommitted
from peermoe.migrations.remainders import list_public_terms
from peermoe.protocol.control import MergeResult

# A root needs about 8 dense copies of the expert for each, and a small network has the same roots for all.
_MAX_ATTEMPT_COUNT = 2


class MigrationTracker:
    def __init__(self, context: Context, registry: AttemptRegistry) -> None:
        self._context = context
        self._state = context.state
        self._registry = registry
        # By lineage: each attempt, and the fields of its record that list the remainders.
        self._attempts: dict[int, tuple[Attempt, tuple[str, ...], bool]] = {}
        # lineage -> the round and the head for which it was last tried. A failure delays only one round.
        self._tried: dict[int, tuple[int, int]] = {}

    def start_attempts(self) -> bool:
        """Return whether any attempt is running."""
        state = self._state
        for lineage in sorted(state.lineages.keys() - self._attempts.keys()):
            if len(self._attempts) >= _MAX_ATTEMPT_COUNT:
                break
            head = state.get_head(lineage)
            if head.remainder_ids and self._tried.get(lineage) != (state.round_number, head.number):
                self._tried[lineage] = state.round_number, head.number
                self._start_attempt(lineage)
        return bool(self._attempts)

    def advance_attempts(self) -> None:
        for lineage, (attempt, added_ids, defers_parent) in list(self._attempts.items()):
            result, holders = attempt.find_agreement()
            head = self._state.get_head(lineage) if lineage in self._state.lineages else None
            is_current = head and head.number == attempt.plan.parent_version
            is_current = is_current and head and set(added_ids) <= set(head.remainder_ids)
            if is_current and len(holders) < 2:
                if (missing_count := attempt.count_missing_roots(len(holders))) > 0:
                    attempt.add_roots(missing_count)
                if attempt.list_progressing_roots():
                    continue
            del self._attempts[lineage]
            self._registry.end_attempt(attempt, is_decided=len(holders) >= 2)
            if is_current and result and len(holders) >= 2:
                self._commit_version(attempt, result, tuple(holders[:2]), added_ids, defers_parent)

    def _start_attempt(self, lineage: int) -> None:
        """A remainder with a blob that has no live holder waits for a later round."""
        context, head = self._context, self._state.get_head(lineage)
        expert = self._state.lineages[lineage].expert
        table = self._state.get_blob_table(expert)
        terms = {
            key: found
            for key in head.remainder_ids
            if (inputs := table.remainders[key].inputs) and (found := self._find_terms(expert, inputs))
        }
        computed = find_remainders(context, expert, head)
        parent = find_source(
            context, expert, head.blob_digest, head.package_size or context.codec.layout.file_size
        )
        if not (parent and (terms or any(map(table.is_released, computed.added_ids)))):
            return
        # They have most of the inputs, and the lineage's next merge prefers them too.
        holders = [peer.name for peer in parent.holders if context.fleet.can_accept(peer.name)]
        if len(roots := context.placement.complete_roots(holders)) < 2:
            return
        released = tuple(term for found in terms.values() for term in found)
        plan = MergePlan(
            expert, parent, computed.sources, SumNode(), lineage, head.number, released_terms=released
        )
        attempt = self._registry.start_attempt(plan, roots)
        self._attempts[lineage] = attempt, (*terms, *computed.added_ids), computed.defers_parent

    def _find_terms(self, expert: int, inputs: MergeInputs) -> list[ReleasedTerm] | None:
        context, terms = self._context, []
        for kind, digest, coefficient in list_public_terms(inputs):
            # Only a weights file has no recorded size.
            size = self._state.get_blob_table(expert).blobs[digest].size or context.codec.layout.file_size
            if not (source := find_source(context, expert, digest, size)):
                return None
            terms.append(ReleasedTerm(kind, Term("", digest, size, coefficient, source.holders)))
        held = list_held_contributions(context, inputs.contributions.values())
        if len(held) < len(inputs.contributions):
            return None
        pairs = zip(held, inputs.coefficients, strict=True)
        return terms + [ReleasedTerm("contribution", item.create_term(value)) for item, value in pairs]

    def _commit_version(
        self,
        attempt: Attempt,
        result: MergeResult,
        holders: tuple[str, ...],
        added_ids: tuple[str, ...],
        defers_parent: bool,
    ) -> None:
        state, plan = self._state, attempt.plan
        record = VersionCommitted(
            expert=plan.expert,
            lineage=plan.lineage,
            version=state.last_numbers[plan.expert] + 1,
            parent_version=plan.parent_version,
            # A rollback to the closed round restores the weights that it ended with.
            round=state.round_number + (not state.is_round_open),
            holders=holders,
            added_remainder_ids=added_ids,
            defers_parent_remainder=defers_parent,
            **msgspec.structs.asdict(result),
        )
        self._context.outbox.append_record(record)
        self._context.heads.publish_head(plan.lineage, working_roots=attempt.list_progressing_roots())
        self._context.holdings.changed_experts.add(plan.expert)
