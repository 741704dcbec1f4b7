"""Assembles a model file from the clinic's local experts."""

import logging
from typing import NamedTuple

from peermoe.clinic.node import ClinicNode
from peermoe.clinic.request_limit import HEAD_BYTES, MESSAGE_BYTES
from peermoe.durations import STALL_S
from peermoe.errors import RefusalError
from peermoe.model.tensor_file import FileContent
from peermoe.protocol.control import ListSharedHeads, SharedHeads
from peermoe.runtime.timeouts import limit_running_time
from peermoe.serving.versions import ServedVersion, find_initial_experts, stream_dense_model

logger = logging.getLogger(__name__)


class Export(NamedTuple):
    content: FileContent
    # Whether the coordinator has confirmed that no newer version was committed before the request.
    is_confirmed: bool
    # False if another cohort of an expert may be larger than the exported one.
    are_sizes_known: bool = True


async def export_model(node: ClinicNode, is_personal: bool) -> Export:
    """The shared model takes each expert from its largest cohort.

    Raises RefusalError if no peer delivers a version that is known to be committed.
    """
    while True:
        rollback_count = node.model.get_rollback_count()
        export = await _assemble_export(node, is_personal)
        # Experts are read one at a time, so a concurrent rollback would mix two models.
        if rollback_count == node.model.get_rollback_count():
            return export


async def _assemble_export(node: ClinicNode, is_personal: bool) -> Export:
    model = node.model
    served: dict[int, ServedVersion] = {}
    await model.wait_for_versions(dict.fromkeys(model.experts, 0), is_urgent=False)
    if answer := await _fetch_heads(node):
        await model.wait_for_versions(answer.own_versions)
        for head in () if is_personal else answer.heads:
            if head.lineage != model.heads[head.expert].lineage:
                served[head.expert] = await model.prefetch_head(head, is_urgent=True)
    else:
        await model.wait_until_current(model.experts)
    for expert in sorted(set(model.experts) - served.keys()):
        served[expert] = await model.read_version(expert)
    personal = await node.training.export_personal() if is_personal else None
    if is_personal and (fitted := await node.training.serving_fit.select_model()):
        served, personal = served | fitted.snapshot, fitted.trainer.export_personal()
    weights = {expert: (item.version, item.load_weights) for expert, item in served.items()}
    digests = {expert: item.digest for expert, item in served.items()}
    initial_experts = find_initial_experts(digests, node.context.genesis.initial_digests)
    content = await node.context.worker.run_function(
        stream_dense_model, node.spec, node.context.layout, weights, personal, initial_experts
    )
    return Export(content, answer is not None, is_personal or answer is None or answer.are_sizes_known)


async def _fetch_heads(node: ClinicNode) -> SharedHeads | None:
    byte_count = MESSAGE_BYTES + HEAD_BYTES * len(node.model.experts)
    try:
        async with limit_running_time(STALL_S):
            return await node.context.link.call_coordinator(ListSharedHeads(), SharedHeads, byte_count)
    except (OSError, RefusalError) as error:
        logger.warning("the export has this clinic's last known versions: %s", error)
        return None
