"""An operator's schedule that also replaces the model: its labels, its initial weights or a setting."""

import msgspec
import numpy as np
from msgspec.structs import replace

from peermoe.blobs.package import PackageCodec
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.enrolment.genesis import compute_initial_digests
from peermoe.ledger import records
from peermoe.model.layout import ModelLayout
from peermoe.model.registry import load_model
from tests.deterministic.api_clients import PredictionClient
from tests.deterministic.operator_commands import OperatorCommands
from tests.deterministic.operator_oracle import OperatorOracle
from tests.deterministic.operator_schedule import OperatorSchedule, Settings

# A sparse package stores the change of a matrix as int16.
_CONVERSION_TOLERANCE = 1e-6


class _Settings(Settings):
    def __init__(self, generator):
        super().__init__(generator)
        # The simulation injects its personal model only into a new process.
        self.has_personal_model, self.personalised_share = False, 0.0
        self.command_names = [name for name in self.command_names if name != "add_notes"]
        self.command_names += ["replace_model"] * 3 + ["promote_release", "roll_back_to_release"]


class _Oracle(OperatorOracle):
    def __init__(self, genesis, *arguments):
        super().__init__(genesis, *arguments)
        self._previous_spec = genesis.model
        # By (expert, version), and by a promotion's version.
        self.labels = dict.fromkeys(self._digests, genesis.model.labels)
        self._release_specs = {}

    def _apply_record(self, record):
        if isinstance(record, records.ModelReplaced):
            self._adopt_model(record)
        super()._apply_record(record)
        if isinstance(record, records.ReleaseCreated):
            self._release_specs[record.name] = self._genesis.model
        elif isinstance(record, records.ReleasePromoted):
            self.labels[len(self.records)] = self._release_specs[record.name].labels

    def _adopt_model(self, record):
        assert self.facts[-1].round == self.round, f"{record.changes} within a round"
        spec, digests = record.model.spec, record.model.initial_digests
        assert not record.release or spec == self._release_specs[record.release], "not the release's model"
        model, layout, self._previous_spec = load_model(spec), ModelLayout(spec), self._genesis.model
        for expert, digest in digests.items():
            self._blobs[digest] = bytes(
                layout.get_layout(expert).build_file(model.create_initial_weights(expert))
            )
        self._genesis = replace(self._genesis, model=spec, initial_digests=digests)
        self._codec = UpdateCodec(spec, self._genesis.encoding)
        self._packages = PackageCodec(self._codec, digests, model.create_initial_weights)

    def _check_version(self, record):
        self.labels[record.expert, record.version] = self._genesis.model.labels
        if not getattr(record, "replaces_model", False) or record.release:
            super()._check_version(record)
            return
        assert all(saved.lineage != record.lineage for saved, _ in self.pending.values()), "P1: stranded"
        is_kept = self._previous_spec.seed == self._genesis.model.seed
        expected = (
            self.get_head(record.lineage)[1] if is_kept else self._genesis.initial_digests[record.expert]
        )
        # To the other rules, it restores a version without a remainder.
        self._digests[record.expert, -record.version] = record.digest
        super()._check_version(replace(record, restored_version=-record.version))
        view_vector = ModelLayout(self._genesis.model).get_layout(record.expert).view_vector
        error = np.abs(view_vector(self._blobs[record.digest]) - view_vector(self._blobs[expected])).max()
        assert error < _CONVERSION_TOLERANCE, f"P4: {record} is {error} from the weights that fit"

    def _check_opening(self, record):
        """A round that only merges ignores the interval, and so does its successor."""
        if not (record.training and (self._opened is None or self._opened.training)):
            self.requested_rounds.add(record.round)
        super()._check_opening(record)


class _Commands(OperatorCommands):
    async def replace_model(self):
        if (current := await self.call_coordinators("GET", "/v1/models/current")).status != 200:
            return
        spec, number = (
            msgspec.json.decode(
                msgspec.json.encode(current.content["model"]), type=records.ModelDescription
            ).spec,
            len(self._oracle.records),
        )
        spec = self._random.choice(
            (
                replace(spec, labels=tuple(f"{index}.{number}" for index in range(len(spec.labels)))),
                replace(spec, seed=number),
                replace(spec, options=spec.options | {"shared_sample_size": 4 + number}),
            )
        )
        model = records.ModelDescription(spec, compute_initial_digests(spec, None))
        body = {"model": msgspec.to_builtins(model), "replaced_model_id": current.content["model_id"]}
        self._rollback_times.append(self._world.now)
        response = await self.call_coordinators("POST", "/v1/models", body)
        assert response.status in (0, 200, 409, 503), response
        if response.status == 200:
            models = [getattr(record, "model", None) for record in self._oracle.records.values()]
            assert model in models or spec in models, f"{response} is not in the ledger"


class _PredictionClient(PredictionClient):
    async def predict_texts(self, node, channel, **fields):
        content = await super().predict_texts(node, channel, **fields)
        for prediction in content["predictions"] if content else ():
            ((expert, version),) = (item.values() for item in prediction["experts"])
            labels = self._oracle.labels[version if content["channel"] == "approved" else (expert, version)]
            assert tuple(prediction["probabilities"]) == labels, f"{node.name} answers with other labels"
        return content


class ReplacementSchedule(OperatorSchedule):
    settings_type, oracle_type = _Settings, _Oracle
    commands_type, predictions_type = _Commands, _PredictionClient
