"""Which clinic has reported which pin, and when a pin may be released."""

from collections import defaultdict
from collections.abc import Iterable

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.fleet import Fleet
from peermoe.coordinator.core.outbox import Outbox
from peermoe.ledger.state import Version
from peermoe.protocol.control import Release


class Holdings:
    """A pin is released only on a ledger fact that no later record can undo.

    So a release is right even if it arrives late, or comes from a coordinator that has been superseded.
    """

    def __init__(self, outbox: Outbox, fleet: Fleet) -> None:
        self._outbox = outbox
        self._state = outbox.state
        self._fleet = fleet
        # expert -> pin -> clinic -> reported norm
        self._contributions: dict[int, dict[Pin, dict[str, float]]] = defaultdict(dict)
        self._versions: dict[int, dict[Pin, dict[str, float]]] = defaultdict(dict)
        # The access key and size of each reported contribution. Keys enter merge plans, never the ledger.
        self.access_keys: dict[Pin, bytes] = {}
        self.sizes: dict[Pin, int] = {}
        # plan hash -> the expert and the digests that a spare root is still reading after the commit
        self.spare_inputs: dict[bytes, tuple[int, set[str | None]]] = {}
        # Clinics that may have lost a pin since repair last checked them.
        self.unchecked_clinics: set[str] = set()
        # Experts that may have obsolete pins.
        self.changed_experts: set[int] = set()
        self.pins_by_clinic: dict[str, set[Pin]] = defaultdict(set)

    def add_report(self, clinic: str, pin: Pin, norm: float, access_key: bytes = b"", size: int = 0) -> None:
        table = self._get_table(pin)
        if (reports := table.get(pin)) is not None:
            # If the pin is obsolete, the next release covers this report with the others.
            reports[clinic] = norm
        elif self._is_obsolete(pin):
            self._outbox.send_message(clinic, Release([pin]))
            return
        else:
            table[pin] = {clinic: norm}
        if access_key:
            self.access_keys[pin] = access_key
        if size:
            self.sizes[pin] = size
        self.pins_by_clinic[clinic].add(pin)

    def remove_reports(self, clinic: str, pins: Iterable[Pin]) -> None:
        self.unchecked_clinics.add(clinic)
        for pin in self.pins_by_clinic[clinic].intersection(pins):
            self.pins_by_clinic[clinic].remove(pin)
            table = self._get_table(pin)
            del table[pin][clinic]
            if not table[pin]:
                del table[pin]
                self.access_keys.pop(pin, None)
                self.sizes.pop(pin, None)

    def forget_clinic(self, clinic: str) -> None:
        self.remove_reports(clinic, self.pins_by_clinic[clinic])

    def get_reports(self, pin: Pin) -> dict[str, float]:
        return self._get_table(pin).get(pin, {})

    def list_contribution_holders(self, pin: Pin) -> list[str]:
        """Return the live inbound peers, other than the author, that hold the contribution."""
        members = self._fleet.members
        return [
            name
            for name in self.get_reports(pin)
            if name != pin.clinic and members[name].is_live and members[name].peer
        ]

    def find_digest_holders(self, expert: int, digest: str) -> set[str]:
        """Return the clinics, live or not, that reported a version's blob with this digest."""
        return {
            name
            for pin, reports in self._versions[expert].items()
            if pin.digest == digest
            for name in reports
        }

    def find_version_holders(self, expert: int, digest: str, remainder_digest: str | None) -> set[str]:
        holders = self.find_digest_holders(expert, digest)
        return holders & self.find_digest_holders(expert, remainder_digest) if remainder_digest else holders

    def list_head_holders(self, expert: int, head: Version) -> list[str]:
        """Return the live inbound peers that could merge on `head`, its holders of record first."""
        names = self.find_version_holders(expert, head.digest, head.remainder_digest)
        members = self._fleet.members
        live = [name for name in names if members[name].is_live and members[name].peer]
        return sorted(live, key=lambda name: (name not in head.holders, name))

    def release_changed_pins(self) -> None:
        for expert in sorted(self.changed_experts):
            self.release_obsolete_pins(expert)
        self.changed_experts.clear()

    def release_obsolete_pins(self, expert: int) -> None:
        released: dict[str, list[Pin]] = defaultdict(list)
        retained = self._list_retained_digests(expert)
        in_use = set().union(*(digests for other, digests in self.spare_inputs.values() if other == expert))
        for table in (self._contributions[expert], self._versions[expert]):
            candidates = [
                pin
                for pin in table
                if pin.digest not in in_use and (pin.clinic or pin.digest not in retained)
            ]
            for pin in filter(self._is_obsolete, candidates):
                self.access_keys.pop(pin, None)
                self.sizes.pop(pin, None)
                for clinic in table.pop(pin):
                    self.pins_by_clinic[clinic].remove(pin)
                    released[clinic].append(pin)
        for clinic, pin in self._list_duplicate_pins(expert):
            self.pins_by_clinic[clinic].remove(pin)
            del self._versions[expert][pin][clinic]
            if not self._versions[expert][pin]:
                del self._versions[expert][pin]
            released[clinic].append(pin)
        for clinic, pins in released.items():
            self._outbox.send_message(clinic, Release(pins))

    def _list_duplicate_pins(self, expert: int) -> list[tuple[str, Pin]]:
        """A digest that recurs in every merge, such as an all-zero remainder, needs only its newest pin."""
        pinned: set[tuple[str, str]] = set()
        duplicates = []
        for pin in sorted(self._versions[expert], key=lambda pin: -pin.base_version):
            for clinic in self._versions[expert][pin]:
                if (clinic, pin.digest) in pinned and not self._may_commit(pin):
                    duplicates.append((clinic, pin))
                pinned.add((clinic, pin.digest))
        return duplicates

    def _may_commit(self, pin: Pin) -> bool:
        """Whether a version's pin may still become part of a head, as far as this coordinator knows."""
        state = self._state
        if pin.base_version > state.last_numbers[pin.expert] or pin.lineage >= state.next_lineage:
            return True
        return pin.lineage in state.lineages and state.get_head(pin.lineage).number <= pin.base_version

    def _get_table(self, pin: Pin) -> dict[Pin, dict[str, float]]:
        return (self._contributions if pin.clinic else self._versions)[pin.expert]

    def _is_obsolete(self, pin: Pin) -> bool:
        state = self._state
        if pin.clinic:
            if state.is_identity_used(pin.clinic, pin.expert, pin.base_version) is False:
                return False
            pending = state.find_pending(pin.clinic, pin.expert, pin.base_version)
            return pending is None or pending.record.digest != pin.digest
        return not self._may_commit(pin) and pin.digest not in self._list_retained_digests(pin.expert)

    def _list_retained_digests(self, expert: int) -> set[str | None]:
        state, digests = self._state, set[str | None](self._state.releases.versions.get(expert, ()))
        for lineage in state.list_lineages(expert):
            digests.add(state.get_head(lineage).remainder_digest)
            for version in state.list_retained_versions(lineage):
                digests |= {version.digest, version.step_digest}
        return digests
