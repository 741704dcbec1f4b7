"""Tells an outage that needs an operator from an ordinary wait."""

from collections.abc import Collection, Mapping

from peermoe.protocol.reports import Status

_HOLDER_COUNT = 2


def describe_witnesses(witnesses: Collection[str], hosts: Mapping[str, str]) -> str:
    return ", ".join(f"{hosts[name]} ({name})" if name in hosts else name for name in sorted(witnesses))


def describe_alarm(
    status: Status, absent_witnesses: Collection[str], hosts: Mapping[str, str], is_committing: bool
) -> str:
    """Return an empty string while training can proceed. `hosts` maps a witness to its clinic."""
    if 2 * len(absent_witnesses) >= status.witness_count:
        return (
            f"Training has stopped: the ledger has lost {len(absent_witnesses)} of {status.witness_count} "
            f"witnesses. Start or reconnect {describe_witnesses(absent_witnesses, hosts)}."
        )
    if not is_committing:
        return f"Training has stopped: the ledger cannot commit ({status.detail})."
    if status.round and status.live_inbound_count < _HOLDER_COUNT:
        return (
            f"Training has stopped: saving needs {_HOLDER_COUNT} live clinics that accept connections, "
            f"and there are {status.live_inbound_count}."
        )
    return ""
