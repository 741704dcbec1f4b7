"""The frozen sentence encoder: an ONNX transformer and its tokenizer, from the model hub or a directory."""

import contextlib
import functools
import importlib.util
import os
import re
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermoe.errors import InputError
from peermoe.model.neural.minilm import MiniLm

# onnxruntime and the hub client report to their vendors by default. They read these variables when they load.
os.environ.update(ORT_DISABLE_TELEMETRY="1", HF_HUB_DISABLE_TELEMETRY="1")

Embeddings = NDArray[np.float16]

DEFAULT_ENCODER: Final = "Xenova/all-MiniLM-L6-v2"
# The commit on which the defaults were tuned.
_DEFAULT_REVISION: Final = "751bff37182d3f1213fa05d7196b954e230abad9"
DEFAULT_DIGEST: Final = "39250fa46bc33621cbd48a15bd642c173f2def745ed2265285489993a828b84f"
_TOKENIZER_FILE: Final = "tokenizer.json"
# In order of preference. The quantised file is a quarter of the size and three times as fast.
_MODEL_FILES: Final = ("onnx/model_quantized.onnx", "onnx/model.onnx", "model_quantized.onnx", "model.onnx")
_HUB_NAME_PATTERN: Final = re.compile(r"\w[\w.-]*/\w[\w.-]*")
# The protobuf encoding of the entry `location` in a tensor's `external_data`, up to its value's length.
_LOCATION_PATTERN: Final = re.compile(rb"\x0a\x08location\x12([\x80-\xff]?[\x00-\x7f])")
_MAX_TOKEN_COUNT: Final = 128
# No 128 tokens of a vocabulary's words are longer, so the tokenizer need not read the rest.
_MAX_TEXT_LENGTH: Final = 4096
_CACHED_TEXT_COUNT: Final = 4096


@dataclass(frozen=True)
class EncoderFiles:
    model: Path
    tokenizer: Path
    # The hub's commit, or "" for a directory.
    revision: str = ""

    def compute_digest(self) -> str:
        external_paths = (self.model.parent / name for name in _list_external_files(self.model))
        return _hash_files(self.model, self.tokenizer, *external_paths)

    def matches_digest(self, expected_digest: str) -> bool:
        # A network from before 0.3.0 recorded nothing about external weights.
        return (
            expected_digest == _hash_files(self.model, self.tokenizer)
            or expected_digest == self.compute_digest()
        )

    def check_digest(self, expected_digest: str) -> str:
        """Return the digest of all files. Raises InputError if `expected_digest` is given and differs."""
        digest = self.compute_digest()
        if expected_digest not in ("", digest) and not self.matches_digest(expected_digest):
            raise InputError(
                f"the encoder {self.model} with {self.tokenizer.name} has the digest {digest}, "
                f"expected {expected_digest}; every clinic needs the files with which the network was created"
            )
        return digest


def _hash_files(*paths: Path) -> str:
    try:
        return blake3(b"".join(blake3().update_mmap(path).digest() for path in paths)).hexdigest()
    except OSError as error:
        raise InputError(f"cannot read the encoder's files {', '.join(map(str, paths))}: {error}") from None


def _list_external_files(model: Path) -> list[str]:
    """Return the files from which onnxruntime reads tensors, relative to the directory of `model`."""
    content, names = model.read_bytes(), set()
    for match in _LOCATION_PATTERN.finditer(content):
        length = sum((byte & 127) << 7 * index for index, byte in enumerate(match[1]))
        names.add(os.fsdecode(content[match.end() : match.end() + length]))
    return sorted(names)


def find_encoder_files(source: str, revision: str = "", digest: str = "") -> EncoderFiles:
    """`source` is a directory or a hub name. A hub `revision` that is already cached needs no network."""
    if missing := [
        m for m in ("huggingface_hub", "onnxruntime", "tokenizers") if not importlib.util.find_spec(m)
    ]:
        raise InputError(f"the neural model needs {', '.join(missing)}; run: pip install 'peermoe[neural]'")
    directory = Path(source)
    if not directory.is_dir():
        if not _HUB_NAME_PATTERN.fullmatch(source):
            raise InputError(
                f"the encoder {source!r} is neither a directory nor a hub name such as owner/model"
            )
        revision = revision or (_DEFAULT_REVISION if source == DEFAULT_ENCODER else "")
        return _find_cached_files(source, revision, digest) or _download_files(source, revision)
    model = next((directory / name for name in _MODEL_FILES if (directory / name).is_file()), None)
    if model is None or not (directory / _TOKENIZER_FILE).is_file():
        raise InputError(
            f"the encoder directory {source} must have {_TOKENIZER_FILE} and one of {', '.join(_MODEL_FILES)}"
        )
    return EncoderFiles(model, directory / _TOKENIZER_FILE)


def _find_cached_files(name: str, revision: str, digest: str) -> EncoderFiles | None:
    """`digest` identifies the model file, so the hub need not say whether it has a preferred one."""
    from huggingface_hub import try_to_load_from_cache

    if revision and digest:
        tokenizer = try_to_load_from_cache(name, _TOKENIZER_FILE, revision=revision)
        for file_name in _MODEL_FILES:
            model = try_to_load_from_cache(name, file_name, revision=revision)
            if isinstance(model, str) and isinstance(tokenizer, str):
                files = EncoderFiles(Path(model), Path(tokenizer), revision)
                if files.matches_digest(digest):
                    return files
    return None


def _download_files(name: str, revision: str) -> EncoderFiles:
    from huggingface_hub import _CACHED_NO_EXIST, errors, hf_hub_download, try_to_load_from_cache

    def fetch_file(file_name: str) -> Path:
        """Even for a cached file, `hf_hub_download` may contact the hub."""
        cached = revision and try_to_load_from_cache(name, file_name, revision=revision)
        is_cached = cached and isinstance(cached, str)
        return Path(str(cached) if is_cached else hf_hub_download(name, file_name, revision=revision or None))

    try:
        tokenizer = fetch_file(_TOKENIZER_FILE)
        revision = tokenizer.parent.name
        for file_name in _MODEL_FILES:
            if try_to_load_from_cache(name, file_name, revision=revision) is not _CACHED_NO_EXIST:
                with contextlib.suppress(errors.RemoteEntryNotFoundError):
                    model = fetch_file(file_name)
                    for external_name in _list_external_files(model):
                        fetch_file(str(Path(file_name).parent / external_name))
                    return EncoderFiles(model, tokenizer, revision)
    except Exception as error:
        # The HTTP client's messages quote a proxy URL that it cannot parse, with the password.
        cause = getattr(error, "strerror", None) or type(error).__name__
        raise InputError(
            f"cannot download the encoder {name!r} ({cause}); check its name, and that a password in "
            "HTTPS_PROXY is percent-encoded. Without access to the model hub, copy its files to a directory "
            "and name that as the encoder"
        ) from None
    raise InputError(f"the encoder {name!r} has none of {', '.join(_MODEL_FILES)}")


class Encoder:
    """Thread-safe. The network is loaded when the first text that is not cached arrives."""

    def __init__(self, files: EncoderFiles, uses_kernels: bool = False) -> None:
        """`uses_kernels` requires the default encoder's files."""
        self._files, self._uses_kernels = files, uses_kernels
        self._lock = threading.Lock()
        self._runtime: tuple[Any, Any] | None = None
        self.encode_cached_text = functools.lru_cache(_CACHED_TEXT_COUNT)(self.encode_text)

    def encode_text(self, text: str) -> Embeddings:
        """Return the mean of the token states, with unit length.

        Texts are not batched: a quantised network scales its activations per batch, so a text's embedding,
        and with it the prediction, would depend on the other texts.
        """
        tokenizer, compute_states = self._load_runtime()
        states = compute_states(tokenizer.encode(text[:_MAX_TEXT_LENGTH]).ids)
        mean = states.reshape(-1, states.shape[-1]).mean(axis=0)
        return np.asarray(mean / max(np.linalg.norm(mean), 1e-12), np.float16)

    def measure_dimension(self) -> int:
        """Raises InputError if the files are not a usable encoder."""
        try:
            return len(self.encode_text("fever"))
        except InputError:
            raise
        except Exception as error:
            raise InputError(f"cannot run the encoder {self._files.model}: {error!r}") from error

    def _load_runtime(self) -> tuple[Any, Any]:
        with self._lock:
            if self._runtime is None:
                self._runtime = _create_runtime(self._files, self._uses_kernels)
            return self._runtime


def _create_runtime(files: EncoderFiles, uses_kernels: bool) -> tuple[Any, Any]:
    """Return the tokenizer, and a function from token ids to their states."""
    import tokenizers

    tokenizer = tokenizers.Tokenizer.from_file(str(files.tokenizer))
    tokenizer.no_padding()
    tokenizer.enable_truncation(_MAX_TOKEN_COUNT)
    if uses_kernels:
        return tokenizer, MiniLm(files.model).compute_states
    return tokenizer, functools.partial(_run_session, create_session(files.model))


def _run_session(session: Any, token_ids: list[int]) -> Any:
    row = np.array([token_ids], np.int64)
    inputs = {"input_ids": row, "attention_mask": np.ones_like(row), "token_type_ids": np.zeros_like(row)}
    return session.run(None, {entry.name: inputs[entry.name] for entry in session.get_inputs()})[0]


def create_session(model: Path | bytes) -> Any:
    """It runs on its caller's thread."""
    import onnxruntime  # type: ignore[import-untyped]

    # For a program that loaded onnxruntime before this module set ORT_DISABLE_TELEMETRY.
    onnxruntime.disable_telemetry_events()
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    return onnxruntime.InferenceSession(model, options, ["CPUExecutionProvider"])
