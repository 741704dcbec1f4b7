"""LoRA on a pretrained Hugging Face encoder, which trains as one expert. See docs/pytorch.md.

pip install '.[examples]'
peermoe cluster up --model examples/hugging_face_lora.py:create_model --data data --state state --rounds 20
"""

from collections.abc import Mapping, Sequence

import peft
import torch
import transformers
from torch import Tensor, nn

from peermoe.model.pytorch import Declaration, TorchModel, TrainedTensors

ENCODER = "sentence-transformers/all-MiniLM-L6-v2"
transformers.logging.disable_progress_bar()


class Classifier(nn.Module):
    def __init__(self, label_count: int) -> None:
        super().__init__()
        encoder = transformers.AutoModel.from_pretrained(ENCODER)
        # Adapting only the upper layers spares the lower ones their backward pass.
        config = peft.LoraConfig(
            r=16, lora_alpha=32, target_modules=r"encoder\.layer\.[345]\..*(query|value|dense)"
        )
        self.encoder = peft.get_peft_model(encoder, config)
        self.head = nn.Linear(encoder.config.hidden_size, label_count)
        nn.init.zeros_(self.head.weight)

    def forward(self, tokens: Mapping[str, Tensor]) -> Tensor:
        mask = tokens["attention_mask"].unsqueeze(-1)
        mean = (self.encoder(**tokens).last_hidden_state * mask).sum(dim=1) / mask.sum(dim=1)
        return self.head(mean)


def create_optimizer(tensors: TrainedTensors) -> torch.optim.Optimizer:
    """The new head learns faster than the adapters, and both slow down over the rounds."""
    decay = max(0.97**tensors.round_number, 0.1)
    groups = [
        {"params": [tensor], "lr": decay * (1e-3 if "lora_" in name else 1e-2)}
        for name, tensor in zip(tensors.names, tensors, strict=True)
    ]
    return torch.optim.Adam(groups)


def create_model(labels: Sequence[str]) -> TorchModel:
    tokenizer = transformers.AutoTokenizer.from_pretrained(ENCODER)
    return TorchModel(
        Declaration(
            name="minilm-lora",
            labels=labels,
            create_module=lambda: Classifier(len(labels)),
            encode_texts=lambda texts: tokenizer(
                list(texts), padding=True, truncation=True, max_length=128, return_tensors="pt"
            ),
            shared=["*"],
            create_optimizer=create_optimizer,
            batch_size=16,
            max_note_count=128,
        )
    )
