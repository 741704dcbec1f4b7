"""Initial weights and trainers of the neural model."""

from pathlib import Path

import numpy as np

from peermoe.model.builtin.randomness import create_uniform_array
from peermoe.model.builtin.spec import INITIAL_SCALE
from peermoe.model.neural.embeddings import Embedder
from peermoe.model.neural.encoder import Encoder, find_encoder_files
from peermoe.model.neural.spec import read_options
from peermoe.model.neural.trainer import NeuralTrainer
from peermoe.model.protocol import SHARED, ModelSpec, Tensors, Trainer


class NeuralModel:
    def __init__(
        self, spec: ModelSpec, encoder_directory: Path | None = None, cache_directory: Path | None = None
    ) -> None:
        """`encoder_directory` replaces the source in `spec`. Raises InputError if its digest differs."""
        self.spec = spec
        options = read_options(spec)
        source = str(encoder_directory.absolute()) if encoder_directory else options.encoder
        files = find_encoder_files(source, options.encoder_revision)
        self._digest = files.check_digest(options.encoder_digest)
        self._encoder = Encoder(files)
        self._cache_directory = cache_directory

    def create_initial_weights(self, expert: int) -> Tensors:
        if expert == SHARED:
            return {name: np.zeros(shape, np.float32) for name, shape in self.spec.shared_shapes.items()}
        shapes, seed = self.spec.expert_shapes, self.spec.seed
        return {
            "linear": create_uniform_array(shapes["linear"], seed, expert, "linear")
            * np.float32(INITIAL_SCALE),
            "hidden": create_uniform_array(shapes["hidden"], seed, expert, "hidden"),
            "output": np.zeros(shapes["output"], np.float32),
        }

    def create_trainer(self, clinic: str) -> Trainer:
        cache_file = self._cache_directory and self._cache_directory / f"{clinic}.safetensors"
        embedder = Embedder(self._encoder, self._digest, self.spec.expert_shapes["hidden"][1], cache_file)
        return NeuralTrainer(self.spec, clinic, embedder)
