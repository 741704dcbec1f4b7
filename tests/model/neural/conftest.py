import shutil

import pytest

from peermoe.model.neural.encoder import DEFAULT_ENCODER, find_encoder_files


@pytest.fixture
def encoder_directory(tmp_path):
    files, directory = find_encoder_files(DEFAULT_ENCODER), tmp_path / "encoder"
    directory.mkdir()
    for path in (files.model, files.tokenizer):
        shutil.copyfile(path, directory / path.name)
    return directory
