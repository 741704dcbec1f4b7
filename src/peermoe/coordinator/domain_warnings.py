"""Names the failure domains whose loss the network would not survive, and those that are missing."""

from collections import Counter
from collections.abc import Collection

from peermoe.ledger.membership import count_majority, count_recovery_quorum
from peermoe.ledger.state import LedgerState


def _count_domains(holders: Counter[str | None]) -> int:
    """Each holder without a declared domain is its own."""
    return holders[None] + len(holders.keys() - {None})


def _list_stall_warnings(state: LedgerState, holders: Collection[str]) -> list[str]:
    """Two holders must be in different domains, unless one domain contains every member."""
    index = state.domains
    if not index.has_several_domains(state.joined_sequences):
        return []
    counts = Counter(map(index.by_clinic.get, holders))
    if _count_domains(counts) < 2:
        return [
            "Saves and merges wait, because fewer than two domains can hold copies; start or enrol an "
            "inbound node in another domain."
        ]
    if state.genesis.is_masked and _count_domains(counts) == 2 and (names := index.list_keyless_members()):
        return [
            "Saves can wait, because a third domain has announced no key for its key shares; start its "
            f"absent nodes on this release, or revoke them, such as {', '.join(names[:5])}."
        ]
    return [
        f"{name} cannot save, because all other nodes that can hold copies are in one domain."
        for name in (sorted(holders) if _count_domains(counts) == 2 else ())
        if name not in index.storage_peers
        and ((domain := index.by_clinic.get(name)) is None or counts[domain] == 1)
    ]


def _describe_loss(domain: str, holders: Counter[str | None], witnesses: Counter[str | None]) -> str:
    """Return an empty string if the loss is no worse than that of one node."""
    total, other_domain_count = witnesses.total(), _count_domains(holders) - bool(holders[domain])
    hosted = f"it hosts {witnesses[domain]} of {total} witnesses; add witnesses in other domains"
    if holders[domain] > 1 and not other_domain_count:
        return "destroy saved work, because no live inbound node is in another"
    if witnesses[domain] > 1 and total - witnesses[domain] < count_majority(total):
        return f"stop the ledger, because {hosted}"
    if holders[domain] and holders.total() > 2 and other_domain_count < 2:
        return "stop training, because only one other domain can hold copies"
    if witnesses[domain] > 1 and total - witnesses[domain] < count_recovery_quorum(total):
        return f"prevent a takeover, because {hosted}"
    return ""


def list_domain_warnings(
    state: LedgerState, holders: Collection[str], ready_witnesses: Collection[str], has_standby: bool
) -> list[str]:
    """`holders` can accept a copy now, and `ready_witnesses` have caught up but are not added yet."""
    index, warnings = state.domains, _list_stall_warnings(state, holders)
    holder_counts = Counter(map(index.by_clinic.get, holders))
    witness_counts = Counter(map(index.get_witness_domain, state.membership.names))
    for domain in sorted(set(index.by_clinic.values())):
        if domain in index.missing or (domain in index.available and not holder_counts[domain]):
            warnings.append(
                f"No node of the domain {domain} can hold copies, so the other domains hold them all. Its "
                "inbound nodes are down, cut off from their peers or full."
            )
        elif consequence := _describe_loss(domain, holder_counts, witness_counts):
            warnings.append(f"The loss of the domain {domain} would {consequence}.")
        elif set(map(index.get_witness_domain, state.genesis.witnesses)) == {domain}:
            warnings.append(
                f"Old disks in the domain {domain} would let a coordinator start an outdated "
                "ledger, because it hosts all the witnesses in genesis.json; move one to another domain."
            )
    if index.by_clinic and not has_standby:
        warnings.append(
            "The loss of the coordinator's domain would stop training, because it has no standby."
        )
    allowed = state.choose_witness_additions(ready_witnesses)
    if (waiting := sorted(set(ready_witnesses) - set(allowed))) and not state.joining_witnesses:
        warnings.append(
            f"The ledger has not added {', '.join(waiting)}, because the loss of a domain would then be "
            "worse; invite a witness in another domain too."
        )
    return warnings
