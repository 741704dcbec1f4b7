"""Runs a Hugging Face encoder in two halves: the frozen lower layers, and the upper ones with other weights.

BERT's layers run in compiled kernels. For any other architecture, both halves call the whole model with the
other half's layers bypassed, so that masks, position biases and a final normalisation are the model's own.
"""

import copy
import os
import threading
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain
from typing import Any, Final

import torch
import transformers
from torch import Tensor, nn

from peermoe.errors import InputError
from peermoe.model.protocol import Shapes, Vector
from peermoe.model.transformer import bert
from peermoe.model.transformer.files import EncoderFiles
from peermoe.model.transformer.layer_weights import FactorPairs, LayerWeights, LossGradient, Windows
from peermoe.model.transformer.linear import compute_linear, pack_matrix
from peermoe.model.transformer.options import LAYER_PREFIX

# oneDNN, and PyTorch's wrapper of it, cache a kernel for each shape of a bfloat16 product. Only the layers
# of one batch repeat a shape, and the default of 1,024 entries takes 500 MB. They read these at first use.
for _name in ("ONEDNN_PRIMITIVE_CACHE_CAPACITY", "LRU_CACHE_CAPACITY"):
    os.environ.setdefault(_name, "64")
# The tokenizer would start a thread for each core, after which the clinic could not fork.
os.environ["TOKENIZERS_PARALLELISM"] = "false"

# A note is read in windows of this many tokens, and its features are the mean over all of them.
_WINDOW_LENGTH: Final = 128
_MAX_WINDOW_COUNT: Final = 8
# No windows of a vocabulary's words are longer, so the tokenizer need not read the rest.
_MAX_TEXT_LENGTH: Final = 16 * _WINDOW_LENGTH * _MAX_WINDOW_COUNT
# With padding. Larger batches are no faster, and the allocator would map each of their arrays anew.
_MAX_BATCH_TOKEN_COUNT: Final = 320
# Relative to the features of `_PROBE_TEXTS`. Rounding gives MiniLM, BERT and RoBERTa about 0.001.
_MAX_KERNEL_ERROR: Final = 0.01
_PROBE_TEXTS: Final = ("fever", "fell from a ladder, and has pain in the left wrist")


def has_bfloat16_instructions() -> bool:
    return any(torch.cpu.get_capabilities().get(name) for name in ("avx512_bf16", "amx_bf16"))


class _Runner:
    """One thread's copy of the modules, which shares their parameters."""

    def __init__(self, model: nn.Module, layers_path: str, returns_tuple: bool) -> None:
        shared_tensors = {id(tensor): tensor for tensor in chain(model.parameters(), model.buffers())}
        self._model = copy.deepcopy(model, shared_tensors)
        self._returns_tuple = returns_tuple
        self._active_layers, self._is_prediction = range(0), False
        self._states: Tensor | None = None
        self._factors: FactorPairs = {}
        layers = self._model.get_submodule(layers_path)
        self._layer_count = len(list(layers.children()))
        for index, layer in enumerate(layers.children()):
            layer.forward = partial(self._run_layer, index, layer.forward)
        self._parameter_slots = {
            f"{LAYER_PREFIX}{module_name}.{name}": (module._parameters, name, tensor)
            for module_name, module in layers.named_modules()
            for name, tensor in module.named_parameters(recurse=False)
        }
        for name, module in layers.named_modules():
            if isinstance(module, nn.Linear):
                module.forward = partial(self._run_linear, f"{LAYER_PREFIX}{name}.weight", module)  # type: ignore[method-assign]

    def _run_layer(
        self, index: int, forward: Callable[..., Any], states: Tensor, *arguments: Any, **keywords: Any
    ) -> Any:
        if index in self._active_layers:
            return forward(states, *arguments, **keywords)
        if index >= self._active_layers.stop:
            self._states = states
        return (self._states, None) if self._returns_tuple else self._states

    def _run_linear(self, name: str, module: nn.Linear, inputs: Tensor) -> Tensor:
        operands: Sequence[Any] = inputs, module.weight, module.bias, *self._factors.get(name, ())
        if torch.is_autocast_enabled("cpu"):
            operands = [None if tensor is None else tensor.bfloat16() for tensor in operands]
        return compute_linear(*operands, allows_float16=self._is_prediction)  # type: ignore[misc]

    def _set_parameters(self, parameters: Mapping[str, Any]) -> None:
        """The others become the pretrained ones. `functional_call` takes a tenth of a prediction's time."""
        for name, (slots, key, pretrained) in self._parameter_slots.items():
            slots[key] = parameters.get(name, pretrained)

    def run_layers(
        self, layers: range, token_ids: Tensor, mask: Tensor, states: Tensor | None, weights: LayerWeights
    ) -> Tensor:
        """Return the output of the last of `layers`. `states` is the input of the first, unless that is 0."""
        self._active_layers, self._states, self._factors = layers, states, weights.factors
        # Only a prediction runs both halves in one pass.
        self._is_prediction = layers == range(self._layer_count)
        self._set_parameters(weights.parameters)
        with torch.autocast("cpu", torch.bfloat16, weights.uses_bfloat16, cache_enabled=False):
            output = self._model(input_ids=token_ids, attention_mask=mask)
        self._set_parameters({})
        captured, self._states, self._factors = self._states, None, {}
        return output.last_hidden_state if captured is states else captured  # type: ignore[return-value]


class Encoder:
    """Thread-safe."""

    def __init__(self, files: EncoderFiles, select_layer_count: Callable[[int], int]) -> None:
        """`select_layer_count` gets a layer's size in bytes, and returns how many layers an expert has.

        Raises InputError unless the files are a bidirectional encoder with a list of equal layers.
        """
        # A round has one core, and a clinic's other threads need the rest.
        torch.set_num_threads(1)
        self._runners = threading.local()
        self._tokenizer_lock = threading.Lock()
        try:
            self._load_model(files)
            layers = list(self._model.get_submodule(self._layers_path).children())
            count = select_layer_count(4 * sum(tensor.numel() for tensor in layers[-1].parameters()))
            # The cached states enter through a bypassed layer, so the first one is always frozen.
            self._upper_layers = range(1, len(layers))[-count:]
            self.parameters: dict[str, Any] = {
                f"{LAYER_PREFIX}{index}.{name}": tensor.data
                for index in self._upper_layers
                for name, tensor in layers[index].named_parameters()
            }
            self.matrix_names = [
                f"{LAYER_PREFIX}{index}.{name}.weight"
                for index in self._upper_layers
                for name, module in layers[index].named_modules()
                if isinstance(module, nn.Linear)
            ]
            self._bert = None
            if bert.has_kernels(self._model.config):
                self._bert = bert.BertLayers(self._model, self._upper_layers.start)
                self.parameters = {name: self._bert.parameters[name] for name in self.parameters}
            else:
                for module in nn.ModuleList(layers[: self._upper_layers.start]).modules():
                    if isinstance(module, nn.Linear):
                        pack_matrix(module.weight)
            self.width = self._check_halves(layers[-1])
        except InputError:
            raise
        except Exception as error:
            cause = str(error).strip().partition("\n")[0]
            raise InputError(
                f"cannot use {files.directory} as a BERT-like encoder: {type(error).__name__}: {cause}"
            ) from error

    @property
    def has_kernels(self) -> bool:
        """The kernels use no bfloat16, and no factors that differ between notes."""
        return self._bert is not None

    @property
    def shapes(self) -> Shapes:
        return {name: tuple(tensor.shape) for name, tensor in self.parameters.items()}

    def _load_model(self, files: EncoderFiles) -> None:
        transformers.logging.set_verbosity_error()  # type: ignore[no-untyped-call]
        transformers.logging.disable_progress_bar()  # type: ignore[no-untyped-call]
        settings: dict[str, Any] = {"local_files_only": True, "trust_remote_code": False}
        with files.link_files() as directory:
            self._tokenizer = transformers.AutoTokenizer.from_pretrained(directory, **settings)
            model, report = transformers.AutoModel.from_pretrained(
                directory,
                dtype=torch.float32,
                attn_implementation="eager",
                output_loading_info=True,
                **settings,
            )
        # Each clinic would initialise these at random.
        if missing := sorted(name for name in report["missing_keys"] if not name.startswith("pooler.")):
            raise ValueError(f"its weights lack {len(missing)} tensors, such as {missing[0]}")
        if len(self._tokenizer) > model.config.vocab_size:
            raise ValueError(
                f"its tokenizer has {len(self._tokenizer)} tokens, and its model {model.config.vocab_size}"
            )
        paths = [
            name
            for name, module in model.named_modules()
            if isinstance(module, nn.ModuleList) and len(module) == model.config.num_hidden_layers
        ]
        if not paths or model.config.is_encoder_decoder or self._tokenizer.pad_token_id is None:
            raise ValueError(
                f"{type(model).__name__} is not an encoder with a list of layers and a pad token"
            )
        self._model: nn.Module = model.eval().requires_grad_(False)
        self._layers_path, self._pad_token_id = paths[0], self._tokenizer.pad_token_id

    def _check_halves(self, layer: nn.Module) -> int:
        """Return the width of the features. Raises ValueError unless the halves compute the whole model."""
        notes, outputs = self.tokenize_texts(_PROBE_TEXTS), []
        with layer.register_forward_hook(lambda _module, _inputs, output: outputs.append(output)):
            expected = [self._model(note[0][None]).last_hidden_state[0].mean(0) for note in notes]
        self._returns_tuple = isinstance(outputs[0], tuple)
        weights = LayerWeights(self.parameters, {}, False)
        features = self.compute_features(self.compute_states(notes, False), weights)
        if self._bert:
            is_close = bool((features - torch.stack(expected)).norm() <= _MAX_KERNEL_ERROR * features.norm())
        else:
            is_close = torch.allclose(features, torch.stack(expected), 1e-3, 1e-3)
        if not (self.matrix_names and is_close):
            raise ValueError("its upper layers cannot be run apart from the lower ones")
        return features.shape[1]

    def tokenize_texts(self, texts: Sequence[str]) -> list[Windows]:
        if not texts:
            return []
        with self._tokenizer_lock:
            encoded = self._tokenizer(
                [text[:_MAX_TEXT_LENGTH].encode(errors="replace").decode() for text in texts],
                max_length=min(_WINDOW_LENGTH, self._tokenizer.model_max_length),
                truncation=True,
                return_overflowing_tokens=True,
            )
        notes: list[Windows] = [[] for _ in texts]
        for row, token_ids in zip(encoded["overflow_to_sample_mapping"], encoded["input_ids"], strict=True):
            notes[row].append(torch.tensor(token_ids))
        return [windows[:_MAX_WINDOW_COUNT] for windows in notes]

    @torch.no_grad()
    def compute_states(self, notes: Sequence[Windows], uses_bfloat16: bool) -> list[Windows]:
        if self._bert:
            return self._bert.compute_states(notes)
        windows = list(chain.from_iterable(notes))
        layers, weights = range(self._upper_layers.start), LayerWeights({}, {}, uses_bfloat16)
        states: dict[int, Tensor] = {}
        for indices, token_ids, mask in _iterate_batches(windows, self._pad_token_id):
            output = self._get_runner().run_layers(layers, token_ids, mask, None, weights)
            states |= {index: row[: len(windows[index])] for index, row in zip(indices, output, strict=True)}
        ordered = (states[index] for index in range(len(windows)))
        return [[next(ordered) for _ in note] for note in notes]

    def compute_features(
        self, notes: Sequence[Windows], weights: LayerWeights, factor_indices: Tensor | None = None
    ) -> Tensor:
        """Return each note's mean output, of shape (notes, width). `notes` must not be empty.

        With `factor_indices`, each note selects its own entry along the factors' first axis.
        """
        has_states = notes[0][0].is_floating_point()
        layers = self._upper_layers if has_states else range(self._upper_layers.stop)
        if self._bert:
            return torch.from_numpy(self._bert.compute_features(notes, layers, weights))
        windows = list(chain.from_iterable(notes))
        rows = torch.tensor([row for row, note in enumerate(notes) for _ in note])
        sums = torch.zeros(len(notes), 1)
        for indices, inputs, mask in _iterate_batches(windows, 0 if has_states else self._pad_token_id):
            token_ids, states, batch_weights = inputs, None, weights
            if has_states:
                token_ids = torch.zeros_like(mask)
                states = inputs.to(torch.bfloat16 if weights.uses_bfloat16 else torch.float32)
            if factor_indices is not None:
                batch_weights = weights.select_factors(factor_indices[rows[indices]])
            output = self._get_runner().run_layers(layers, token_ids, mask, states, batch_weights)
            window_sums = (output.float() * mask[:, :, None]).sum(1)
            sums = sums.expand(-1, output.shape[2]).index_add(0, rows[indices], window_sums)
        return sums / torch.tensor([[sum(map(len, note))] for note in notes])

    def compute_gradients(
        self,
        notes: Sequence[Windows],
        weights: LayerWeights,
        names: Collection[str],
        differentiate_loss: LossGradient,
    ) -> dict[str, Vector]:
        """Return the gradients of at least `names`. A matrix's is that of its left factor.

        `notes` are the lower layers' output.
        """
        if self._bert:
            return self._bert.compute_gradients(notes, self._upper_layers, weights, differentiate_loss)
        parameters, factors, leaves = dict(weights.parameters), dict(weights.factors), {}
        for name in names:
            if name in factors:
                leaves[name] = factors[name][0][0].detach().requires_grad_()
                factors[name] = leaves[name][None], factors[name][1]
            else:
                leaves[name] = parameters[name] = parameters[name].detach().requires_grad_()
        features = self.compute_features(notes, LayerWeights(parameters, factors, weights.uses_bfloat16))
        gradients = differentiate_loss(slice(None), features.detach().numpy())
        values = torch.autograd.grad(
            features, list(leaves.values()), torch.from_numpy(gradients), materialize_grads=True
        )
        return {name: tensor.numpy() for name, tensor in zip(leaves, values, strict=True)}

    def _get_runner(self) -> _Runner:
        if not hasattr(self._runners, "runner"):
            self._runners.runner = _Runner(self._model, self._layers_path, self._returns_tuple)
        runner: _Runner = self._runners.runner
        return runner


def _iterate_batches(windows: Sequence[Tensor], padding: int) -> Iterator[tuple[list[int], Tensor, Tensor]]:
    """Yield the indices of windows of similar length, their padded values and their attention mask."""
    order = sorted(range(len(windows)), key=lambda index: -len(windows[index]))
    while order:
        length = len(windows[order[0]])
        count = _MAX_BATCH_TOKEN_COUNT * (2 if torch.is_grad_enabled() else 1) // length
        indices, order = order[:count], order[count:]
        batch = [windows[index] for index in indices]
        mask = torch.arange(length) < torch.tensor(list(map(len, batch)))[:, None]
        yield indices, nn.utils.rnn.pad_sequence(batch, batch_first=True, padding_value=padding), mask.long()
