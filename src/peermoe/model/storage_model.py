"""The part of a model that a storage peer needs: version 0, to which the merges' digests refer."""

from typing import Any, cast

from peermoe.model import builtin, neural, synthetic, transformer
from peermoe.model.protocol import Model, ModelSpec, Tensors, Trainer


class _AbsentTrainer:
    """No round reaches a storage peer, so only its empty personal parts are ever read."""

    def export_personal(self) -> Tensors:
        return {}


class StorageModel:
    """It needs no extra, no encoder and no factory. An unseeded version 0 comes from a peer."""

    def __init__(self, spec: ModelSpec) -> None:
        self.spec = spec
        self._generator: Model | None = None
        if spec.name == neural.MODEL_NAME:
            self._generator = neural.NeuralModel(spec, has_encoder=False)
        elif spec.name == transformer.MODEL_NAME:
            self._generator = transformer.TransformerModel(spec, has_encoder=False)
        elif spec.name == synthetic.MODEL_NAME:
            self._generator = synthetic.SyntheticModel(spec)
        elif spec.name == "builtin":
            self._generator = builtin.create_model(spec)

    def create_initial_weights(self, expert: int) -> Tensors | None:
        return self._generator.create_initial_weights(expert) if self._generator else None

    def view_initial_weights(self, expert: int) -> Any:
        return getattr(self._generator, "view_initial_weights", self.create_initial_weights)(expert)

    def create_trainer(self, clinic: str) -> Trainer:
        return cast(Trainer, _AbsentTrainer())
