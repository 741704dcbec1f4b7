"""Finds an encoder's files, on the model hub or in a directory, and pins them by a digest."""

import contextlib
import importlib.util
import os
import re
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from blake3 import blake3

from peermoe.errors import InputError
from peermoe.model.transformer.options import DEFAULT_ENCODER

# The commit on which the defaults were tuned.
_DEFAULT_REVISION: Final = "1110a243fdf4706b3f48f1d95db1a4f5529b4d41"
_REQUIRED_MODULES: Final = ("huggingface_hub", "torch", "transformers")
_CONFIG_FILE: Final = "config.json"
_TOKENIZER_PATTERNS: Final = (
    *("tokenizer.json", "tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"),
    *("vocab.txt", "vocab.json", "merges.txt", "*.model"),
)
# In order of preference. Each includes the shards of large weights, and their index.
_WEIGHT_PATTERNS: Final = (
    ("model.safetensors", "model-*.safetensors", "model.safetensors.index.json"),
    ("pytorch_model.bin", "pytorch_model-*.bin", "pytorch_model.bin.index.json"),
)
_HUB_NAME_PATTERN: Final = re.compile(r"(\w[\w.-]*/)?\w[\w.-]*")


@dataclass(frozen=True)
class EncoderFiles:
    directory: Path
    names: tuple[str, ...]
    digest: str
    # The hub's commit, or "" for a directory.
    revision: str

    @contextlib.contextmanager
    def link_files(self) -> Iterator[Path]:
        """Yield a directory with only the files in `digest`, so that no other one can change an answer."""
        with tempfile.TemporaryDirectory() as directory:
            for name in self.names:
                Path(directory, name).symlink_to(self.directory.absolute() / name)
            yield Path(directory)


def find_encoder_files(source: str, revision: str = "", digest: str = "") -> EncoderFiles:
    """`source` is a directory or a hub name. Raises InputError, also if `digest` is given and differs."""
    if missing := [name for name in _REQUIRED_MODULES if not importlib.util.find_spec(name)]:
        raise InputError(
            f"the transformer model needs {', '.join(missing)}; run: pip install 'peermoe[transformer]'"
        )
    if Path(source).is_dir():
        files = _read_directory(Path(source), "")
    elif _HUB_NAME_PATTERN.fullmatch(source):
        revision = revision or (_DEFAULT_REVISION if source == DEFAULT_ENCODER else "")
        files = _find_cached_files(source, revision, digest) or _download_files(source, revision)
    else:
        raise InputError(f"the encoder {source!r} is neither a directory nor a hub name such as owner/model")
    if files is None:
        raise InputError(
            f"the encoder {source!r} must have {_CONFIG_FILE}, a tokenizer's files, and "
            f"{' or '.join(patterns[0] for patterns in _WEIGHT_PATTERNS)}"
        )
    if digest not in ("", files.digest):
        raise InputError(
            f"the encoder {source!r} has the digest {files.digest} over {', '.join(files.names)}, "
            f"expected {digest}; every clinic needs the files with which the network was created"
        )
    return files


def _read_directory(directory: Path, revision: str) -> EncoderFiles | None:
    def list_names(patterns: tuple[str, ...]) -> list[str]:
        return [path.name for pattern in patterns for path in directory.glob(pattern) if path.is_file()]

    weight_names = next(filter(None, map(list_names, _WEIGHT_PATTERNS)), [])
    groups = list_names((_CONFIG_FILE,)), list_names(_TOKENIZER_PATTERNS), weight_names
    if not all(groups):
        return None
    names, hasher = tuple(sorted(name for group in groups for name in group)), blake3()
    for name in names:
        try:
            hasher.update(os.fsencode(name) + b"\0" + blake3().update_mmap(directory / name).digest())
        except OSError as error:
            raise InputError(f"cannot read the encoder's file {directory / name}: {error}") from None
    return EncoderFiles(directory, names, hasher.hexdigest(), revision)


def _find_cached_files(name: str, revision: str, digest: str) -> EncoderFiles | None:
    """A clinic that has the files starts without the hub."""
    from huggingface_hub import try_to_load_from_cache

    config = try_to_load_from_cache(name, _CONFIG_FILE, revision=revision) if revision and digest else None
    files = _read_directory(Path(config).parent, revision) if isinstance(config, str) else None
    return files if files and files.digest == digest else None


def _download_files(name: str, revision: str) -> EncoderFiles | None:
    from huggingface_hub import snapshot_download
    from huggingface_hub.utils.tqdm import disable_progress_bars

    # It would draw one even if all files are cached.
    disable_progress_bars()
    for weight_patterns in _WEIGHT_PATTERNS:
        patterns = [_CONFIG_FILE, *_TOKENIZER_PATTERNS, *weight_patterns]
        try:
            directory = Path(snapshot_download(name, revision=revision or None, allow_patterns=patterns))
        except Exception as error:
            # The HTTP client's messages quote a proxy URL that it cannot parse, with the password.
            raise InputError(
                f"cannot download the encoder {name!r} ({type(error).__name__}); check its name. Without "
                "access to the model hub, copy its files to a directory and name that as the encoder"
            ) from None
        if files := _read_directory(directory, directory.name):
            return files
    return None
