"""Finds each resource's current version and follows its references, whatever the order of the lines."""

import re
from collections.abc import Callable, Iterable, Sequence
from typing import Final

from msgspec.structs import replace

from peermoe.data.fhir.resources import RELATED_SOURCE, Resource
from peermoe.data.fhir.times import Interval
from peermoe.data.fhir.values import UNREADABLE_ATTACHMENT, Value

# An addendum cannot be understood without the document to which it appends.
MISSING_DOCUMENT: Final = "missing_document"
_KEY_PATTERN: Final = re.compile(r"[A-Z]\w+/")
# Of a chain of documents that refer to each other.
_MAX_RELATION_DEPTH: Final = 16

# The rank of a resource's file, and the resource. Files of unknown order have one rank.
_Version = tuple[int, Resource]


def _remove_older(versions: list[_Version], get_time: Callable[[_Version], float | None]) -> list[_Version]:
    newest = max((time for time in map(get_time, versions) if time is not None), default=None)
    return [item for item in versions if get_time(item) in (None, newest)]


def _select_version(versions: list[_Version]) -> Resource:
    """A deletion stands unless both state that it was undone later. Unordered versions are combined."""
    versions = _remove_older(versions, lambda item: item[1].updated_at)
    versions = _remove_older(versions, lambda item: item[1].version)
    if removed := [resource for _, resource in versions if resource.is_removed]:
        return removed[0]
    resources = [resource for _, resource in _remove_older(versions, lambda item: item[0])]
    if withdrawn := [resource for resource in resources if resource.is_withdrawn]:
        return withdrawn[0]
    times = {item.time for item in resources}
    return replace(
        resources[0],
        time=times.pop() if len(times) == 1 else Interval(),
        issued_at=resources[0].issued_at if len({item.issued_at for item in resources}) == 1 else None,
        start=min(filter(None, (item.start for item in resources)), default=""),
        **{
            name: tuple(sorted({entry for item in resources for entry in getattr(item, name)}))
            for name in ("aliases", "subjects", "encounters", "relations", "values")
        },
    )


def has_known_order(first: Resource, second: Resource) -> bool:
    """Whether one of two versions applies, whichever file is newer."""
    pairs = (first.updated_at, second.updated_at), (first.version, second.version)
    return first.is_removed or second.is_removed or any(None not in p and p[0] != p[1] for p in pairs)


def _get_namespace(reference: str) -> str:
    return "" if _KEY_PATTERN.match(reference) else reference.rstrip("|").rpartition("|")[0] or reference[:4]


class ResourceIndex:
    def __init__(self, versions: Iterable[_Version]) -> None:
        by_key: dict[str, list[_Version]] = {}
        for version in versions:
            by_key.setdefault(version[1].key, []).append(version)
        self.resources = {
            key: items[0][1] if len(items) == 1 else _select_version(items) for key, items in by_key.items()
        }
        # The key is empty for an alias of several resources.
        self._keys: dict[str, str] = {}
        for key, items in by_key.items():
            for _, resource in items:
                for alias in resource.aliases:
                    self._keys[alias] = key if self._keys.get(alias, key) == key else ""
        self._apply_relations()

    def resolve_reference(self, reference: str, resource_type: str) -> str:
        """Return the resource's key if it is known, and otherwise `reference`."""
        key = f"{resource_type}/{reference.removeprefix('urn:uuid:')}"
        return self._keys.get(reference) or (key if key in self.resources else reference)

    def list_encounters(self, resource: Resource) -> set[str]:
        """Return the keys of its encounters, also of those that are not in the index."""
        return {
            key
            for item in resource.encounters
            if (key := self.resolve_reference(item, "Encounter")).startswith("Encounter/")
        }

    def list_subjects(self, resource: Resource) -> list[str]:
        return [self.resolve_reference(item, "Patient") for item in resource.subjects]

    def has_other_subject(self, resource: Resource, subjects: Sequence[str]) -> bool:
        """References of different forms, such as a key and an unknown identifier, prove nothing."""
        others = list(subjects)
        for key in filter(self.resources.__contains__, subjects):
            others += self.resources[key].aliases
        for own in self.list_subjects(resource):
            for other in others:
                if own != other and _get_namespace(own) == _get_namespace(other):
                    return True
        return False

    def _list_targets(self, document: Resource, *codes: str) -> list[str]:
        targets = (
            self.resolve_reference(target, "DocumentReference")
            for code, target in document.relations
            if code in codes
        )
        # A document may refer to an earlier version of itself.
        return [key for key in targets if key != document.key]

    def _inherit_context(self, document: Resource) -> Resource:
        """A document without a source or an encounter of its own has those of its targets."""
        keys = self._list_targets(document, "appends", "replaces", "transforms")
        targets = [self.resources[key] for key in keys if key in self.resources]
        sources = sorted({source for target in targets for source, _ in target.values} - {RELATED_SOURCE})
        values = (
            (name, value)
            for source, value in document.values
            for name in (sources if source == RELATED_SOURCE and sources else [source])
        )
        encounters = document.encounters or tuple(key for target in targets for key in target.encounters)
        return replace(document, values=tuple(values), encounters=tuple(dict.fromkeys(encounters)))

    def _apply_relations(self) -> None:
        resources = self.resources
        keys = [key for key, resource in resources.items() if resource.relations]
        for _ in range(_MAX_RELATION_DEPTH):
            documents = {key: self._inherit_context(resources[key]) for key in keys}
            if all(document == resources[key] for key, document in documents.items()):
                break
            resources |= documents
        unused = {key for document in keys for key in self._find_unused_documents(resources[document])}
        for key in keys:
            document = resources[key]
            values = [item for item in document.values if item[0] != RELATED_SOURCE]
            if not all(target in resources for target in self._list_targets(document, "appends")):
                values += [(source, Value("", problem=MISSING_DOCUMENT)) for source, _ in values]
            resources[key] = replace(document, values=tuple(values))
        for key in unused:
            resources[key] = replace(resources[key], values=())

    def _find_unused_documents(self, document: Resource) -> Iterable[str]:
        """Yield the documents that `document` replaces, and the unreadable one of two formats of a text."""
        resources, subjects = self.resources, self.list_subjects(document)
        for key in filter(resources.__contains__, self._list_targets(document, "replaces")):
            is_mutual = document.key in self._list_targets(resources[key], "replaces")
            if not (is_mutual or self.has_other_subject(resources[key], subjects)):
                yield key
        for key in filter(resources.__contains__, self._list_targets(document, "transforms", "signs")):
            for first, second in ((document, resources[key]), (resources[key], document)):
                is_unreadable = any(value.problem == UNREADABLE_ATTACHMENT for _, value in first.values)
                if is_unreadable and any(value.text for _, value in second.values):
                    yield first.key
