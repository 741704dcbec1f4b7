"""A randomly initialised encoder that is small enough for unit tests."""

import string

import pytest


def write_tiny_encoder(directory, words=(), model_type="bert", seed=0):
    transformers, torch = pytest.importorskip("transformers"), pytest.importorskip("torch")
    characters = string.ascii_lowercase + string.digits + ".,"
    tokens = ["[PAD]", "[UNK]", "[CLS]", "[SEP]", "[MASK]", *characters, *(f"##{c}" for c in characters)]
    vocabulary = {token: index for index, token in enumerate(dict.fromkeys([*tokens, *words]))}
    transformers.BertTokenizer(vocab=vocabulary).save_pretrained(directory)
    sizes = {"hidden_size": 32, "num_hidden_layers": 3, "num_attention_heads": 2, "intermediate_size": 64}
    config = transformers.AutoConfig.for_model(model_type, vocab_size=len(vocabulary), **sizes)
    torch.manual_seed(seed)
    transformers.AutoModel.from_config(config).save_pretrained(directory)
    return directory
