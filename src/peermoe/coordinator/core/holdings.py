"""Which clinic has reported which pin, and when a pin may be released."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from operator import attrgetter

from peermoe.blobs.store import Pin
from peermoe.coordinator.core.fleet import Fleet
from peermoe.coordinator.core.outbox import Outbox
from peermoe.ledger.pending import Pending
from peermoe.ledger.records import ContributionSaved, format_contribution_id
from peermoe.masking.shares import ALL_SEEDS, can_unmask, list_envelope_seeds
from peermoe.protocol.control import HELD_ROW, Discard, HeldGroup, Release

_get_pin = attrgetter("pin")


class Reports(dict[str, int]):
    """Maps each clinic that has reported one pin to its seeds, which count only for a masked contribution."""

    __slots__ = ("access_key", "first_round", "norm", "pin", "size", "sketches")

    def __init__(self, pin: Pin, first_round: int = 0) -> None:
        # A contribution's access key enters plans, never the ledger.
        self.pin, self.access_key, self.size, self.first_round = pin, b"", 0, first_round
        # The largest reported norm or, if the contribution is masked, the sketch of each set of seeds.
        self.norm = 0.0
        self.sketches: dict[int, bytes] = {}


class Holdings:
    """A pin is released only on a ledger fact that no later record can undo.

    So a release is right even if it arrives late, or comes from a coordinator that has been superseded.
    A surplus copy is discarded instead, and counts again only if it is reported after the clinic's answer.
    """

    def __init__(self, outbox: Outbox, fleet: Fleet) -> None:
        self._outbox = outbox
        self._state = outbox.state
        self._fleet = fleet
        # By expert.
        self._contributions: dict[int, dict[Pin, Reports]] = defaultdict(dict)
        self._versions: dict[int, dict[Pin, Reports]] = defaultdict(dict)
        # plan hash -> the expert and the digests that a third root is still reading after the commit
        self.inputs_in_use: dict[bytes, tuple[int, set[str]]] = {}
        # Clinics that may have lost a pin since repair last checked them.
        self.unchecked_clinics: set[str] = set()
        # The experts of those pins.
        self.unchecked_experts: set[int] = set()
        # Saves since then whose confirmed copies may not survive a further failure.
        self.exposed_saves: list[ContributionSaved] = []
        # Experts that may have obsolete pins.
        self.changed_experts: set[int] = set()
        # (expert, digest) -> the pins in `_versions` with that digest
        self._version_pins: dict[tuple[int, str], list[Pin]] = {}
        # Of the pins of each clinic that has declared a capacity.
        self._sizes: dict[str, dict[Pin, int]] = defaultdict(dict)
        self._discarding: dict[str, set[Pin]] = defaultdict(set)
        self.pins_by_clinic: dict[str, set[Pin]] = defaultdict(set)

    def add_report(
        self,
        clinic: str,
        pin: Pin,
        norm: float,
        access_key: bytes = b"",
        size: int = 0,
        known_seeds: int = 0,
    ) -> Reports | None:
        """Return all reports of the pin, or None if this one does not count."""
        if (reports := self._open_reports(clinic, pin)) is None:
            return None
        reports[clinic] = ALL_SEEDS if clinic == pin.clinic else known_seeds
        if norm > reports.norm:
            reports.norm = norm
        if size:
            reports.access_key, reports.size = access_key or reports.access_key, size
        # One object per pin makes the later lookups comparisons of identity.
        self.pins_by_clinic[clinic].add(reports.pin)
        if clinic in self._fleet.capacities:
            self._set_size(clinic, pin, size)
        return reports

    def add_group(self, holder: str, group: HeldGroup) -> list[Reports]:
        """Return all reports of each pin for which this one counts."""
        expert, base_version = group.expert, group.base_version
        table, is_discarding, added = self._contributions[expert], holder in self._discarding, []
        rows = HELD_ROW.iter_unpack(group.rows)
        for author, (seeds, digest, sketch, key, size) in zip(group.clinics, rows, strict=True):
            pin = Pin(expert, base_version, digest.hex(), author)
            if is_discarding or (reports := table.get(pin)) is None:
                reports = self._open_reports(holder, pin)
            if reports is not None:
                reports[holder], reports.sketches[seeds] = seeds, sketch
                reports.access_key, reports.size = key, size
                added.append(reports)
        self._index_copies(holder, added)
        return added

    def is_pin_known(self, pin: Pin) -> bool:
        """Whether a clinic has reported the contribution, or is discarding it."""
        return pin in self._contributions[pin.expert] or (
            bool(self._discarding) and any(pin in pins for pins in self._discarding.values())
        )

    def add_saved_copies(self, added: Sequence[Reports], holders: Iterable[str]) -> None:
        """`added` are of one expert's unknown pins, each with the reports of its author and of `holders`."""
        pins = list(map(_get_pin, added))
        self._contributions[pins[0].expert].update(zip(pins, added, strict=True))
        for pin in pins:
            self.pins_by_clinic[pin.clinic].add(pin)
        for holder in holders:
            self._index_copies(holder, added)

    def _index_copies(self, holder: str, added: Sequence[Reports]) -> None:
        self.pins_by_clinic[holder].update(map(_get_pin, added))
        for reports in added if holder in self._fleet.capacities else ():
            self._set_size(holder, reports.pin, reports.size)

    def _open_reports(self, clinic: str, pin: Pin) -> Reports | None:
        """Return None if a report of `clinic` does not count."""
        if clinic in self._discarding and pin in self._discarding[clinic]:
            return None
        table = (self._contributions if pin.clinic else self._versions)[pin.expert]
        # If a known pin is obsolete, the next release covers this report with the others.
        if (reports := table.get(pin)) is None:
            if self._is_obsolete(pin):
                self._outbox.send_message(clinic, Release([pin]))
                return None
            reports = table[pin] = Reports(pin, self._state.round_number)
            if not pin.clinic:
                self._version_pins.setdefault((pin.expert, pin.digest), []).append(pin)
        return reports

    def remove_reports(self, clinic: str, pins: Iterable[Pin]) -> None:
        self.unchecked_clinics.add(clinic)
        for pin in self.pins_by_clinic[clinic].intersection(pins):
            self._remove_report(clinic, pin)
            self.unchecked_experts.add(pin.expert)

    def forget_clinic(self, clinic: str) -> None:
        self.remove_reports(clinic, self.pins_by_clinic[clinic])
        self._discarding.pop(clinic, None)

    def discard_copy(self, clinic: str, expert: int, digest: str) -> None:
        """`clinic` must not be a holder of record of the blob."""
        pins = [pin for pin in self._version_pins[expert, digest] if clinic in self._versions[expert][pin]]
        self._discard_pins(clinic, pins)

    def discard_contribution_copies(self, expert: int) -> None:
        """Discard abandoned uploads and third copies. No plan of `expert` may be running."""
        surplus: dict[str, list[Pin]] = defaultdict(list)
        for pin, reports in self._contributions[expert].items():
            for clinic in sorted(self._find_surplus_holders(reports)):
                surplus[clinic].append(pin)
        for clinic, pins in surplus.items():
            self._discard_pins(clinic, pins)

    def _find_surplus_holders(self, reports: Reports) -> set[str]:
        state, pin = self._state, reports.pin
        if pending := state.find_pending(pin.clinic, pin.expert, pin.base_version):
            is_held = all(name in reports and self._fleet.is_reachable(name) for name in pending.holders)
            # A third key share may be needed to survive the loss of the author, or of its failure domain.
            if pending.record.masking:
                is_held &= self._fleet.is_live(pin.clinic) and not self._fleet.domains.declared
                is_held &= all(
                    reports.get(name, 0).bit_count() >= 2 for name in (pin.clinic, *pending.holders)
                )
            return reports.keys() - {pin.clinic, *pending.holders} if is_held else set()
        is_unsaved = state.is_identity_used(pin.clinic, pin.expert, pin.base_version) is False
        if not is_unsaved or reports.first_round == state.round_number:
            return set()
        # An author that cannot fsync its own copy never declares it. Any other author uploads it again.
        holders = reports.keys() - {pin.clinic}
        return {name for name in holders if pin.clinic not in reports or not self._fleet.has_space(name)}

    def _discard_pins(self, clinic: str, pins: list[Pin]) -> None:
        for pin in pins:
            self._remove_report(clinic, pin)
        self._discarding[clinic].update(pins)
        self._outbox.send_message(clinic, Discard(pins))

    def discard_uncommitted(self, expert: int) -> None:
        """Discard the results of failed merges. No plan of `expert` may be running."""
        digests = {pin.digest for pin in self._versions[expert]}
        for digest in sorted(digests.difference(self.list_retained_digests(expert))):
            for clinic in sorted(self.find_digest_holders(expert, digest)):
                self.discard_copy(clinic, expert, digest)

    def handle_discarded(self, clinic: str, pins: Iterable[Pin]) -> None:
        self._discarding[clinic].difference_update(pins)
        if not self._discarding[clinic]:
            del self._discarding[clinic]

    def get_reports(self, pin: Pin) -> Reports:
        return self._get_table(pin).get(pin) or Reports(pin)

    def is_contribution_lost(self, pending: Pending) -> bool:
        """Whether its author and holders have connected in this epoch or are revoked, and none has a copy."""
        record, joined = pending.record, self._state.joined_sequences
        reports = self.get_reports(Pin(record.expert, record.base_version, record.digest, record.clinic))
        seed_sets: dict[str, int] = reports
        if record.masking and any(seeds.bit_count() >= 2 for seeds in reports.values()):
            # A key holder without the blob can decrypt its share once repair has sent it a copy.
            envelopes = list_envelope_seeds(record.masking.key_holders).items()
            share_keys = self._state.domains.share_keys
            seed_sets = {name: seeds for name, seeds in envelopes if name in share_keys} | reports
        if can_unmask(seed_sets.values()) if record.masking else reports:
            return False
        return all(
            name in self._fleet.members or name not in joined for name in (record.clinic, *pending.holders)
        )

    def list_contribution_holders(self, pin: Pin) -> list[str]:
        """Return the live inbound peers, other than the author, that hold the contribution."""
        members, holders = self._fleet.members, []
        for name in self._contributions[pin.expert].get(pin, ()):
            if (member := members[name]).peer and member.is_live and name != pin.clinic:
                holders.append(name)
        return holders

    def find_digest_holders(self, expert: int, digest: str) -> set[str]:
        """Return the clinics, live or not, that reported a version's blob with this digest."""
        reports = map(self._versions[expert].__getitem__, self._version_pins.get((expert, digest), ()))
        return set[str]().union(*reports)

    def free_space(self, busy_experts: Collection[int]) -> bool:
        """Release what is otherwise released only between merges. Return whether there was any."""
        byte_count = self._fleet.held_bytes.total()
        self.release_changed_pins()
        # The shared weights are stored before their commit, outside any plan.
        for expert in self._state.versions:
            if expert >= 0 and expert not in busy_experts:
                self.discard_uncommitted(expert)
                self.discard_contribution_copies(expert)
        return self._fleet.held_bytes.total() < byte_count

    def release_changed_pins(self) -> None:
        self.release_obsolete_pins(*sorted(self.changed_experts))
        self.changed_experts.clear()

    def release_obsolete_pins(self, *experts: int) -> None:
        released: dict[str, list[Pin]] = defaultdict(list)
        for expert in experts:
            self._remove_obsolete_pins(expert, released)
        for clinic, pins in released.items():
            self.pins_by_clinic[clinic].difference_update(pins)
            for pin in pins if clinic in self._sizes else ():
                self._set_size(clinic, pin, 0)
            self._outbox.send_message(clinic, Release(pins))

    def _remove_obsolete_pins(self, expert: int, released: dict[str, list[Pin]]) -> None:
        retained = self.list_retained_digests(expert)
        in_use = set().union(*(digests for other, digests in self.inputs_in_use.values() if other == expert))
        contributions = [pin for pin in self._contributions[expert] if pin.digest not in in_use]
        versions = [
            pin for pin in self._versions[expert] if pin.digest not in retained and pin.digest not in in_use
        ]
        obsolete = self._filter_obsolete_contributions(expert, contributions)
        for pin in obsolete + list(filter(self._is_obsolete, versions)):
            for clinic in self._remove_pin(pin):
                released[clinic].append(pin)
        for clinic, pin in self._list_duplicate_pins(expert):
            self._remove_report(clinic, pin)
            released[clinic].append(pin)

    def _filter_obsolete_contributions(self, expert: int, pins: list[Pin]) -> list[Pin]:
        state = self._state
        needed = [
            item for key in state.list_lineages(expert) for item in state.lineages[key].pending.values()
        ]
        digests = {item.record.digest for item in needed + state.get_blob_table(expert).list_contributions()}
        # A merged contribution has no pending digest, which spares the search for its identity.
        return [
            pin
            for pin in pins
            if (
                self._is_obsolete(pin)
                if pin.digest in digests
                else state.is_identity_used(pin.clinic, expert, pin.base_version) is not False
            )
        ]

    def _set_size(self, clinic: str, pin: Pin, size: int) -> None:
        self._fleet.held_bytes[clinic] += size - self._sizes[clinic].pop(pin, 0)
        if size:
            self._sizes[clinic][pin] = size

    def _remove_report(self, clinic: str, pin: Pin) -> None:
        self.pins_by_clinic[clinic].remove(pin)
        if clinic in self._sizes:
            self._set_size(clinic, pin, 0)
        reports = self._get_table(pin)[pin]
        del reports[clinic]
        if not reports:
            self._remove_pin(pin)

    def _remove_pin(self, pin: Pin) -> Reports:
        """Return its reports."""
        if not pin.clinic:
            pins = self._version_pins[pin.expert, pin.digest]
            pins.remove(pin)
            if not pins:
                del self._version_pins[pin.expert, pin.digest]
        return self._get_table(pin).pop(pin)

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
        """Whether a version's pin may still become part of a record, as far as this coordinator knows."""
        state = self._state
        if pin.base_version > state.last_numbers[pin.expert] or pin.lineage >= state.next_lineage:
            return True
        return pin.lineage in state.lineages and state.get_head(pin.lineage).number <= pin.base_version

    def _get_table(self, pin: Pin) -> dict[Pin, Reports]:
        return (self._contributions if pin.clinic else self._versions)[pin.expert]

    def _is_obsolete(self, pin: Pin) -> bool:
        state = self._state
        if pin.clinic:
            if state.is_identity_used(pin.clinic, pin.expert, pin.base_version) is False:
                return False
            pending = state.find_pending(pin.clinic, pin.expert, pin.base_version)
            if pending is None and (table := state.get_blob_table(pin.expert)).remainders:
                pending = table.find_contribution(
                    format_contribution_id(pin.clinic, pin.expert, pin.base_version)
                )
            return pending is None or pending.record.digest != pin.digest
        return not self._may_commit(pin) and pin.digest not in self.list_retained_digests(pin.expert)

    def list_retained_digests(self, expert: int) -> set[str | None]:
        """Steps have no holders of record, because a clinic without one downloads the version."""
        state = self._state
        retained = [item for key in state.list_lineages(expert) for item in state.list_retained_versions(key)]
        steps = (version.step_digest for version in retained)
        blobs = (digest for version in state.list_held_versions(expert) for digest in version.list_blobs())
        return {*state.get_blob_table(expert).blobs, *blobs, *steps}
