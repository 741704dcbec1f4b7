"""A model factory whose trainers follow `script.json`, so that a test decides when a round may proceed.

`TracerCluster` copies this file into a directory of its own, which then holds the script and the markers.
"""

import json
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

from peermoe.model import synthetic
from peermoe.model.protocol import ExpertUpdate

TENSOR_NAME = synthetic.TENSOR_NAME
EXPERT_COUNT = 64
# Every clinic declares this expert and withdraws it, because rounds without any are spaced a second apart.
_IDLE_EXPERT = EXPERT_COUNT - 1
_TRACER_SCALE = 2.0**-6
_POLL_INTERVAL_S = 0.02


def create_tracer(element_count, *key):
    """Return a dense delta that is nearly orthogonal to that of any other `key`."""
    return synthetic.create_noise(element_count, _TRACER_SCALE, "tracer", *key)


def _read_script():
    return json.loads(Path(__file__).with_name("script.json").read_text())


class ScriptedTrainer(synthetic.SyntheticTrainer):
    _is_round_starting = False

    def count_usage(self, shared):
        """A clinic calls this first, then selects for the round, and then for the next one to prefetch."""
        self._is_round_starting = True
        return {}

    def select_experts(self, round_number, shared):
        """A round seals no lineage until every live clinic has returned from here."""
        while self._is_round_starting and round_number > _read_script()["last_allowed_round"]:
            time.sleep(_POLL_INTERVAL_S)
        self._is_round_starting = False
        example_counts = _read_script()["example_counts"].get(self._clinic, {})
        return {_IDLE_EXPERT: 1} | {int(expert): count for expert, count in example_counts.items()}

    def train_experts(self, round_number, shared, experts, load_expert):
        example_counts = _read_script()["example_counts"].get(self._clinic, {})
        for expert in experts:
            if str(expert) in example_counts:
                element_count = load_expert(expert)[TENSOR_NAME].size
                Path(__file__).with_name(f"training-{self._clinic}").touch()
                while self._clinic in _read_script()["blocked_trainers"]:
                    time.sleep(_POLL_INTERVAL_S)
                tracer = create_tracer(element_count, self._clinic, expert)
                yield ExpertUpdate(expert, {TENSOR_NAME: tracer}, example_counts[str(expert)])

    def train_shared(self, round_number, shared, load_expert):
        is_enabled = _read_script()["trains_shared"]
        return super().train_shared(round_number, shared, load_expert) if is_enabled else None


@dataclass(frozen=True)
class ScriptedModel(synthetic.SyntheticModel):
    def create_trainer(self, clinic):
        return ScriptedTrainer(self.spec, clinic)


def create_scripted_model(labels, expert_bytes):
    spec = synthetic.create_spec(labels, expert_bytes, options={"expert_count": EXPERT_COUNT})
    return ScriptedModel(msgspec.structs.replace(spec, name="scripted"))


def create_model(labels):
    return create_scripted_model(labels, _read_script()["expert_bytes"])
