"""FedAvg's merge for large experts, whose float32 contributions would not fit in memory together."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from peermoe.model.factors import Factors
from peermoe.model.protocol import Vector
from peermoe.simulation.network import SimulatedNetwork

# Factors are multiplied once their ranks add up to this, because each product is a pass over the sum.
_MAX_PENDING_RANK = 128


class AveragingNetwork(SimulatedNetwork):
    """Merges by the mean, weighted by example count, with momentum. It does not clip, pause or split."""

    def _train_experts(self, clinics: Sequence[str], carried: Mapping) -> dict[int, Vector]:
        """Return each expert's mean delta."""
        layout, example_counts = self._layout.expert, Counter()
        sums = defaultdict(lambda: np.zeros(layout.element_count, np.float32))
        pending: dict[tuple[int, str], list[Factors]] = defaultdict(list)

        def add_pending_factors(expert: int, name: str) -> None:
            terms = pending.pop((expert, name))
            left, right = np.hstack([term.left for term in terms]), np.vstack([term.right for term in terms])
            layout.split_vector(sums[expert])[name] += left @ right

        for clinic in clinics:
            trainer, loader = self.trainers[clinic], self._create_loader(clinic)
            experts = sorted(trainer.select_experts(self.round_number, self.shared))
            for update in trainer.train_experts(self.round_number, self.shared, experts, loader):
                expert, count = update.expert, update.example_count
                example_counts[expert] += count
                for name, delta in update.delta.items():
                    if not isinstance(delta, Factors):
                        layout.split_vector(sums[expert])[name] += count * delta
                        continue
                    pending[expert, name].append(Factors(delta.left, count * delta.right))
                    if sum(len(term.right) for term in pending[expert, name]) >= _MAX_PENDING_RANK:
                        add_pending_factors(expert, name)
        for key in list(pending):
            add_pending_factors(*key)
        for expert, total in sums.items():
            total /= example_counts[expert]
        return sums

    def _merge_contributions(self, lineage: int, mean: Vector) -> None:
        layout, parent, momentum = self._layout.expert, self._heads[lineage], self.settings.expert_momentum
        velocity = self._velocities[lineage] = momentum * self._velocities.get(lineage, 0) + mean
        file, vector = layout.allocate_file()
        vector[:] = layout.view_vector(parent.package) + mean + momentum * velocity
        self._heads[lineage] = replace(parent, package=file, tensors=layout.view_tensors(file))
