"""Initial weights and trainers of the neural model."""

import math
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from peermoe.model.builtin.randomness import CODE_SCALE, create_uniform_array, create_uniform_codes
from peermoe.model.builtin.spec import GENERAL_EXPERT, INITIAL_SCALE
from peermoe.model.factors import FactoredMatrix
from peermoe.model.lazy import LockedProperty
from peermoe.model.neural.embedding_cache import EmbeddingCache, open_embedding_cache
from peermoe.model.neural.embeddings import Embedder
from peermoe.model.neural.encoder import Encoder, find_encoder_files
from peermoe.model.neural.products import ShiftedCodes
from peermoe.model.neural.spec import read_options
from peermoe.model.neural.trainer import NeuralTrainer
from peermoe.model.protocol import SHARED, ModelSpec, Tensors, Trainer, Vector


class NeuralModel:
    reads_records = True
    reads_implicit_cells = True

    def __init__(
        self,
        spec: ModelSpec,
        encoder_directory: Path | None = None,
        cache_directory: Path | None = None,
        has_encoder: bool = True,
    ) -> None:
        """`encoder_directory` replaces the source in `spec`. Raises InputError if its digest differs."""
        self.spec = spec
        options = read_options(spec)
        source = str(encoder_directory.absolute()) if encoder_directory else options.encoder
        if has_encoder:
            files = find_encoder_files(source, options.encoder_revision, options.encoder_digest)
            self._digest = files.check_digest(options.encoder_digest)
            self._encoder = Encoder(files, options.uses_kernels())
            # It is part of the keys of stored embeddings.
            self._digest += " kernels" * options.uses_kernels()
        self._cache_directory = cache_directory
        self._multipliers = [partial(self._multiply_initial, expert) for expert in range(spec.expert_count)]
        self._has_shared_codes = options.shared_initial_codes
        self._dimension = spec.expert_shapes["hidden"][1]

    @LockedProperty
    def _cache(self) -> EmbeddingCache | None:
        value_bytes = np.dtype(np.float16).itemsize * self._dimension
        return open_embedding_cache(self._cache_directory, value_bytes) if self._cache_directory else None

    @LockedProperty
    def _general_codes(self) -> NDArray[np.int8]:
        """The general expert's flat initial codes, and one more for each expert."""
        length = math.prod(self.spec.expert_shapes["hidden"]) + self.spec.expert_count
        return create_uniform_codes((length,), self.spec.seed, GENERAL_EXPERT, "hidden")

    @LockedProperty
    def _shifted_codes(self) -> ShiftedCodes:
        shape, uses_kernels = self.spec.expert_shapes["hidden"], read_options(self.spec).uses_kernels()
        return ShiftedCodes(self._general_codes, shape, self.spec.expert_count, uses_kernels)

    def _multiply_initial(self, expert: int, inputs: Vector) -> Vector:
        return self._shifted_codes.multiply_inputs(expert, inputs)

    def create_initial_weights(self, expert: int) -> Tensors:
        if expert == SHARED:
            return {name: np.zeros(shape, np.float32) for name, shape in self.spec.shared_shapes.items()}
        tensors = self.view_initial_weights(expert)
        tensors["hidden"].write_initial_rows(hidden := np.empty(tensors["hidden"].shape, np.float32))
        return tensors | {"hidden": hidden}

    def view_initial_weights(self, expert: int) -> dict[str, Any]:
        """Return version 0 with `hidden` as a FactoredMatrix, which every method of the trainer accepts."""
        shapes, seed, dimension = self.spec.expert_shapes, self.spec.seed, self._dimension
        is_shifted = expert == GENERAL_EXPERT or self._has_shared_codes
        multiply_initial = self._multipliers[expert] if is_shifted else None

        def create_codes(start: int, stop: int) -> NDArray[np.int8]:
            shape = stop - start, dimension
            if is_shifted:
                # The shift pairs each code with another input, so the experts' units are uncorrelated.
                return self._general_codes[expert:][start * dimension : stop * dimension].reshape(shape)
            return create_uniform_codes(shape, seed, expert, "hidden", offset=start * dimension)

        return {
            "linear": create_uniform_array(shapes["linear"], seed, expert, "linear")
            * np.float32(INITIAL_SCALE),
            "hidden": FactoredMatrix(shapes["hidden"], create_codes, CODE_SCALE, None, multiply_initial),
            "output": np.zeros(shapes["output"], np.float32),
        }

    def create_trainer(self, clinic: str) -> Trainer:
        # Loads the encoder now, so that a node that reports readiness no longer depends on its files.
        self._encoder.measure_dimension()
        # Neither the first prediction nor the first round then waits for the codes.
        self._multiply_initial(GENERAL_EXPERT, np.zeros((1, self._dimension), np.float32))
        embedder = Embedder(self._encoder, self._digest, self._dimension, lambda: self._cache)
        return NeuralTrainer(self.spec, clinic, embedder)
