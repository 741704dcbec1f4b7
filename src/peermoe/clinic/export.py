"""Assembles a model file from the clinic's local experts."""

import logging
from typing import NamedTuple

from peermoe.blobs.codec import Buffer
from peermoe.clinic.node import ClinicNode
from peermoe.clinic.request_limit import HEAD_BYTES, MESSAGE_BYTES
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError
from peermoe.model.export import list_model_file_parts
from peermoe.model.protocol import SHARED, Tensors
from peermoe.protocol.control import Head, ListSharedHeads, SharedHeads
from peermoe.runtime.timeouts import limit_running_time

logger = logging.getLogger(__name__)


class Export(NamedTuple):
    parts: list[Buffer]
    # Why a shared model has experts of this clinic's cohorts in place of the largest ones; or empty.
    own_cohorts: str


async def export_model(node: ClinicNode, is_personal: bool) -> Export:
    """The shared model takes each expert from its largest cohort, as far as the network answers."""
    await node.model.wait_for_versions(dict.fromkeys(node.model.experts, 0), is_urgent=False)
    tensors: dict[int, Tensors] = {}
    versions: dict[int, int] = {}
    own_cohorts = ""
    try:
        for head in () if is_personal else await _list_largest_heads(node):
            if head.lineage != node.model.heads[head.expert].lineage:
                tensors[head.expert], versions[head.expert] = (
                    await node.model.fetch_tensors(head),
                    head.version,
                )
    except (OSError, RefusalError) as error:
        logger.warning("the export uses this clinic's cohorts: %s", error)
        own_cohorts = error.code if isinstance(error, RefusalError) else "coordinator_unreachable"
    for expert in sorted(set(node.model.experts) - tensors.keys()):
        served = await node.model.read_version(expert)
        tensors[expert], versions[expert] = served.tensors, served.version
    personal = await node.training.export_personal() if is_personal else None
    shared = tensors.pop(SHARED)
    return Export(list_model_file_parts(node.spec, shared, tensors, personal, versions), own_cohorts)


async def _list_largest_heads(node: ClinicNode) -> list[Head]:
    byte_count = MESSAGE_BYTES + HEAD_BYTES * len(node.model.experts)
    async with limit_running_time(STALL_S):
        return (await node.context.link.call_coordinator(ListSharedHeads(), SharedHeads, byte_count)).heads
