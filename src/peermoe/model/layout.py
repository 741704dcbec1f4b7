"""Maps named tensors to one flat vector, and to the safetensors file whose digest names a version."""

import json
import math
import struct

import numpy as np

from peermoe.model.protocol import FROZEN, SHARED, ModelSpec, Shapes, Tensors, Vector


class Layout:
    """The header is written here, not by the safetensors library, so that no upgrade changes a digest."""

    def __init__(self, shapes: Shapes, metadata: dict[str, str] | None = None) -> None:
        self.shapes = {name: tuple(shapes[name]) for name in sorted(shapes)}
        self.slices: dict[str, slice] = {}
        self.element_count = 0
        entries: dict[str, object] = {"__metadata__": metadata} if metadata else {}
        for name, shape in self.shapes.items():
            start = self.element_count
            self.element_count += math.prod(shape)
            self.slices[name] = slice(start, self.element_count)
            offsets = [4 * start, 4 * self.element_count]
            entries[name] = {"dtype": "F32", "shape": shape, "data_offsets": offsets}
        header = json.dumps(entries, separators=(",", ":")).encode()
        header += b" " * (-(len(header) + 8) % 64)
        self.header = struct.pack("<Q", len(header)) + header
        self.file_size = len(self.header) + 4 * self.element_count

    def split_vector(self, vector: Vector) -> dict[str, Vector]:
        """Return named views of `vector`."""
        return {name: vector[self.slices[name]].reshape(shape) for name, shape in self.shapes.items()}

    def flatten_tensors(self, tensors: Tensors, out: Vector | None = None) -> Vector:
        """Concatenate `tensors`. Raises ValueError if a name or shape differs from the layout."""
        if tensors.keys() != self.shapes.keys():
            raise ValueError(f"tensor names are {sorted(tensors)[:20]}, expected {list(self.shapes)[:20]}")
        vector = np.empty(self.element_count, np.float32) if out is None else out
        for name, view in self.split_vector(vector).items():
            if tensors[name].shape != view.shape:
                raise ValueError(f"tensor {name!r} has shape {tensors[name].shape}, expected {view.shape}")
            view[...] = tensors[name]
        return vector

    def allocate_file(self) -> tuple[memoryview, Vector]:
        """Return an uninitialised weights file and the writable vector inside it."""
        file = np.empty(self.file_size, np.uint8).data
        file[: len(self.header)] = self.header
        return file, self.view_vector(file)

    def build_file(self, tensors: Tensors) -> memoryview:
        file, vector = self.allocate_file()
        self.flatten_tensors(tensors, out=vector)
        return file.toreadonly()

    def view_vector(self, file: bytes | memoryview) -> Vector:
        return np.frombuffer(file, np.float32, self.element_count, len(self.header))

    def view_checked_vector(self, file: bytes | memoryview) -> Vector:
        """Raises ValueError unless `file` is a weights file of this layout."""
        if len(file) != self.file_size or file[: len(self.header)] != self.header:
            raise ValueError(f"the blob of {len(file)} bytes is not a weights file of {self.file_size} bytes")
        return self.view_vector(file)

    def view_tensors(self, file: bytes | memoryview) -> dict[str, Vector]:
        return self.split_vector(self.view_vector(memoryview(file).toreadonly()))


class ModelLayout:
    def __init__(self, spec: ModelSpec) -> None:
        self.expert = Layout(spec.expert_shapes)
        self.shared = Layout(spec.shared_shapes)
        self.frozen = Layout(spec.frozen_shapes or {})
        common_count = self.shared.element_count + self.frozen.element_count
        self.model_bytes = 4 * (spec.expert_count * self.expert.element_count + common_count)
        self.max_file_size = max(layout.file_size for layout in (self.expert, self.shared, self.frozen))

    def get_layout(self, expert: int) -> Layout:
        return self.shared if expert == SHARED else self.frozen if expert == FROZEN else self.expert
