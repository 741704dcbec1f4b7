"""Assembles a model file from the bundle of the channel `latest`."""

import logging
from typing import NamedTuple

from peermoe.clinic.node import ClinicNode
from peermoe.durations import HTTP_TIMEOUT_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.model.tensor_file import FileContent
from peermoe.protocol.control import ListSharedHeads, SharedHeads
from peermoe.runtime.timeouts import limit_running_time
from peermoe.serving.bundle import stream_dense_model
from peermoe.serving.versions import ServedVersion

logger = logging.getLogger(__name__)


class Export(NamedTuple):
    content: FileContent
    # Whether the coordinator has confirmed that no newer version was committed before the request.
    is_confirmed: bool
    # False if another cohort of an expert may be larger than the exported one.
    are_sizes_known: bool = True


async def export_model(node: ClinicNode, is_personal: bool) -> Export:
    """The shared model takes each expert from its largest cohort.

    Raises RefusalError if no peer delivers a version that is known to be committed, or if its fit is late.
    """
    while True:
        rollback_count = node.model.get_rollback_count()
        export = await _assemble_export(node, is_personal)
        # Other cohorts' heads are no part of the bundle, so a concurrent rollback would mix two models.
        if rollback_count == node.model.get_rollback_count():
            return export


async def _assemble_export(node: ClinicNode, is_personal: bool) -> Export:
    model = node.model
    other_versions: dict[int, ServedVersion] = {}
    await model.wait_for_versions(dict.fromkeys(model.experts, 0), is_urgent=False)
    answer = await _fetch_heads(node)
    min_versions = answer.own_versions if answer else {e: head.version for e, head in model.heads.items()}
    await model.wait_for_versions(min_versions)
    for head in answer.heads if answer and not is_personal else ():
        if head.lineage != model.heads[head.expert].lineage:
            other_versions[head.expert] = await model.prefetch_head(head, is_urgent=True)
    bundle = await node.latest.wait_for_bundle(min_versions, HTTP_TIMEOUT_S)
    content = await node.context.worker.run_function(
        stream_dense_model,
        node.spec,
        node.context.genesis.initial_digests,
        {**bundle.versions, **other_versions},
        bundle.personal if is_personal else None,
    )
    return Export(content, answer is not None, is_personal or answer is None or answer.are_sizes_known)


async def _fetch_heads(node: ClinicNode) -> SharedHeads | None:
    try:
        async with limit_running_time(STALL_S):
            return await node.context.link.call_coordinator(ListSharedHeads(), SharedHeads)
    except (OSError, RefusalError) as error:
        logger.warning("the export has this clinic's last known versions: %s", error)
        return None
