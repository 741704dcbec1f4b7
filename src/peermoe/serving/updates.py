"""The cheapest way from an expert's local packages to a head, and the peers to ask. No I/O."""

import itertools
import zlib
from collections.abc import Sequence
from typing import NamedTuple

from peermoe.blobs.messages import Priority, Sources
from peermoe.protocol.control import Head, Step
from peermoe.serving.versions import PackageId
from peermoe.transport.endpoint import Peer


class Update(NamedTuple):
    head: Head
    # The local package to which `steps` are appended, or None to download the head's package.
    base: PackageId | None
    steps: tuple[Step, ...]
    # Of all its downloads.
    size: int
    priority: int = Priority.REFRESH
    # Whether the head is only kept, because the clinic is not in its lineage.
    is_prefetch: bool = False
    # Whether it works only if no step since `base` has changed the snapshot.
    may_skip_steps: bool = False

    @property
    def is_urgent(self) -> bool:
        return self.priority == Priority.FOREGROUND

    def list_blobs(self) -> list[tuple[str, int]]:
        """Return the digest and size of each download."""
        if self.base is None:
            return [(self.head.blob_digest, self.size)]
        return [(step.step_digest, step.size) for step in self.steps]


def get_package_id(version: Head | Step) -> PackageId:
    return PackageId(version.digest, version.blob_digest)


def plan_update(
    head: Head, known_steps: Sequence[Step], local: Sequence[PackageId], file_size: int, may_skip: bool = True
) -> Update:
    """`known_steps` may belong to any lineage. `file_size` is that of the expert's weights file."""
    if (package := get_package_id(head)) in local:
        return Update(head, package, (), 0)
    whole = Update(head, None, (), head.package_size or file_size)
    for step in known_steps if may_skip and local and head.package_digest else ():
        # A step has all coordinates since its snapshot, which the local package probably has too.
        if get_package_id(step) == package and step.size < whole.size:
            base = next((other for other in local if other.digest == step.parent_digest), local[0])
            return Update(head, base, (step,), step.size, may_skip_steps=True)
    steps, size, digest, version = list[Step](), 0, head.digest, head.version + 1
    for step in sorted(known_steps, key=lambda step: -step.version):
        if step.digest == digest and step.version < version:
            if steps and (package := get_package_id(step)) in local:
                return Update(head, package, tuple(steps), size)
            steps.insert(0, step)
            size, digest, version = size + step.size, step.parent_digest, step.version
            if size >= whole.size:
                return whole
    # A step names only its parent's weights.
    parent = next((package for package in local if package.digest == digest), None)
    return Update(head, parent, tuple(steps), size) if parent and steps else whole


def choose_sources(head: Head, path: tuple[Peer, ...], own_name: str) -> Sources:
    """`path` lists the clinic's relays. Every route to a gateway ends there, so that none forms a cycle."""
    if any(gateway.name == own_name for gateway in head.gateways):
        path = ()
    elif head.gateways:
        # A relay and its clinics choose the same one.
        index = zlib.crc32((path[-1].name if path else own_name).encode()) % len(head.gateways)
        gateway = next(filter(head.gateways.__contains__, path), head.gateways[index])
        path = (*itertools.takewhile(lambda relay: relay != gateway, path), gateway)
    count = head.fast_holder_count
    first = zlib.crc32(own_name.encode()) % max(count, 1)
    return Sources(path, head.holders[first:count] + head.holders[:first] + head.holders[count:])
