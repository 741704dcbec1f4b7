"""The coordinator's side of the transformer. It needs no encoder."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.aggregator import BuiltinAggregator
from peermoe.model.builtin.spec import GENERAL_EXPERT
from peermoe.model.protocol import ModelSpec, Shapes, Tensors, UpdateSummary
from peermoe.model.transformer import initial_head, share
from peermoe.model.transformer.cohort import COHORT_EXPERT
from peermoe.model.transformer.options import read_options


class TransformerAggregator(BuiltinAggregator):
    """Fits the gate, the term frequencies, the columns' quantiles, the initial head and a blend's share."""

    def __init__(self, spec: ModelSpec) -> None:
        super().__init__(spec, read_options(spec).create_input_options())

    def get_update_shapes(self, shared: Tensors) -> Shapes:
        shapes = super().get_update_shapes(shared) | initial_head.get_update_shapes(shared)
        if share.EVIDENCE in shared:
            return shapes | {share.EVIDENCE: share.SHARES.shape}
        return {name: shape for name, shape in shapes.items() if name != "linear"}

    def weigh_updates(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary]
    ) -> dict[str, NDArray[np.float64]]:
        weights = super().weigh_updates(round_number, shared, summaries)
        if share.EVIDENCE in shared:
            weights[share.EVIDENCE] = share.weigh_evidence(
                np.array([s.norms[share.EVIDENCE] for s in summaries])
            )
        return weights

    def apply_sums(
        self, round_number: int, shared: Tensors, summaries: Sequence[UpdateSummary], sums: Tensors
    ) -> Tensors:
        tensors = {**super().apply_sums(round_number, shared, summaries, sums), **initial_head.fit_head(sums)}
        if share.EVIDENCE in shared:
            note_count = float(tensors["note_counts"][GENERAL_EXPERT])
            tensors[share.EVIDENCE] = share.update_evidence(
                shared[share.EVIDENCE], sums[share.EVIDENCE], note_count
            )
        else:
            # No note is routed to a prototype of zeros, and a new topic replaces only a little used expert.
            prototypes, counts = (tensors[name].copy() for name in ("prototypes", "note_counts"))
            prototypes[COHORT_EXPERT], counts[COHORT_EXPERT] = 0, counts[GENERAL_EXPERT]
            tensors |= {"prototypes": prototypes, "note_counts": counts}
        return tensors
