"""Flower's FedAvg of the transformer's upper layers and head, with one process for each clinic.

`benchmarks.flower` starts this module in the server's network namespace. It uses `start_server` and
`start_client`, Flower's faster API, without TLS. The encoder, the initial head and the personal parts are
peermoe's. The lower layers' activations, the initial head, the personal fit and scoring are not timed.
"""

import ctypes
import json
import logging
import multiprocessing
import os
import signal
import socket
import tempfile
import time
from multiprocessing.connection import wait
from pathlib import Path

# Flower and the tokenizer read these when they are imported.
os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1", OPENBLAS_NUM_THREADS="1")
os.environ.update(TOKENIZERS_PARALLELISM="false")

import grpc
import numpy as np
import torch
from flwr.client import NumPyClient, start_client
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays
from flwr.server import Server, ServerConfig, SimpleClientManager, start_server
from flwr.server.strategy import FedAvg

from benchmarks.flower import create_parser, print_round
from benchmarks.real_notes import read_dataset
from peermoe.model.transformer import initial_head
from peermoe.model.transformer.encoder import Encoder, LayerWeights, has_bfloat16_instructions
from peermoe.model.transformer.files import find_encoder_files
from peermoe.model.transformer.options import DEFAULT_ENCODER
from peermoe.model.transformer.personal import fit_parts

PORT = 7400
CONNECT_TIMEOUT_S = 600
PING_OPTIONS = [("grpc.http2.ping_timeout_ms", 3_600_000), ("grpc.keepalive_timeout_ms", 3_600_000)]
LAYER_COUNT, BATCH_LENGTH, PERSONAL_NOTE_COUNT, HEAD_RATE = 3, 16, 512, 3.5


def extend_ping_timeouts() -> None:
    """gRPC closes a connection whose ping waits 60 s behind a model, and Flower has no option for that."""
    for name in ("insecure_channel", "server"):

        def create_with_options(*arguments, options, create=getattr(grpc, name), **keywords):  # noqa: B008
            return create(*arguments, options=[*options, *PING_OPTIONS], **keywords)

        setattr(grpc, name, create_with_options)


class ClinicClient(NumPyClient):
    """The parameters are the upper layers, and then the head's weight, its bias and the features' mean."""

    def __init__(self, encoder, clinic, label_count, options) -> None:
        self._encoder, self._clinic, self._options = encoder, clinic, options
        self._uses_bfloat16, self._generator = has_bfloat16_instructions(), np.random.default_rng(0)
        self._train_states, self._test_states = (
            encoder.compute_states(encoder.tokenize_texts(texts), self._uses_bfloat16)
            for texts in (clinic.train_texts, clinic.test_texts)
        )
        features = self._compute_features(self._train_states, encoder.parameters.values()).numpy()
        self.feature_sums = initial_head.sum_features(features, clinic.train_labels, label_count)

    def _compute_features(self, states, tensors):
        layers = dict(zip(self._encoder.parameters, tensors, strict=False))
        return self._encoder.compute_features(states, LayerWeights(layers, {}, self._uses_bfloat16))

    def _compute_logits(self, states, tensors):
        *_, weight, bias, mean = tensors
        features = self._compute_features(states, tensors)
        return (features - mean.detach()) @ weight.T + bias, features

    def fit(self, parameters, config):
        tensors, rate = [torch.tensor(array, requires_grad=True) for array in parameters], self._options.rate
        groups = [{"params": tensors[:-3]}, {"params": tensors[-3:-1], "lr": HEAD_RATE * rate}]
        optimiser = torch.optim.Adam(groups, rate, fused=True)
        sample = self._generator.permutation(len(self._train_states))[: self._options.local_notes]
        # Notes of similar length share a batch, as in peermoe.
        order = sorted(sample, key=lambda row: sum(map(len, self._train_states[row])))
        batches = np.array_split(order, max(1, round(len(order) / BATCH_LENGTH)))
        for rows in (batches[index] for index in self._generator.permutation(len(batches))):
            optimiser.zero_grad()
            logits, _ = self._compute_logits([self._train_states[row] for row in rows], tensors)
            torch.nn.functional.cross_entropy(
                logits, torch.tensor(self._clinic.train_labels[rows])
            ).backward()
            optimiser.step()
        return [tensor.detach().numpy() for tensor in tensors], len(sample), {}

    def evaluate(self, parameters, config):
        if not self._test_states:
            return 0.0, 0, {"correct_count": 0}
        tensors = [torch.from_numpy(array) for array in np.load(config["path"]).values()]
        (logits, features), (test_logits, test_features) = (
            [tensor.numpy() for tensor in self._compute_logits(states, tensors)]
            for states in (self._train_states[-PERSONAL_NOTE_COUNT:], self._test_states)
        )
        labels = self._clinic.train_labels[-PERSONAL_NOTE_COUNT:]
        parts = fit_parts(logits.T.copy(), features, np.zeros_like(labels), labels, False)
        predicted = (test_logits + test_features @ parts.head.T + parts.offsets[0]).argmax(axis=1)
        return 0.0, len(predicted), {"correct_count": int(np.sum(predicted == self._clinic.test_labels))}


class TimedFedAvg(FedAvg):
    """The server adds Nesterov momentum."""

    def __init__(self, options, arrays, directory: Path) -> None:
        self._options, self._arrays, self._path = options, arrays, str(directory / "model.npz")
        self._velocity, self._durations = [0.0] * len(arrays), []
        self._started_at, count = 0.0, len(options.client_namespaces)
        super().__init__(
            initial_parameters=ndarrays_to_parameters(arrays),
            min_available_clients=count,
            min_fit_clients=count,
            on_evaluate_config_fn=lambda _: {"path": self._path},
        )

    def configure_fit(self, server_round, parameters, client_manager):
        client_manager.wait_for(self.min_fit_clients, CONNECT_TIMEOUT_S)
        self._started_at = time.monotonic()
        return super().configure_fit(server_round, parameters, client_manager)

    def aggregate_fit(self, server_round, results, failures):
        if failures:
            raise RuntimeError(f"{len(failures)} clients failed: {failures[0]}")
        means, momentum = (
            parameters_to_ndarrays(super().aggregate_fit(1, results, [])[0]),
            self._options.momentum,
        )
        for index, (array, mean) in enumerate(zip(self._arrays, means, strict=True)):
            self._velocity[index] = momentum * self._velocity[index] + mean - array
            self._arrays[index] = (mean + momentum * self._velocity[index]).astype(np.float32)
        self._durations.append(time.monotonic() - self._started_at)
        return ndarrays_to_parameters(self._arrays), {}

    def configure_evaluate(self, server_round, parameters, client_manager):
        """Clients read the model from a file, which spares the run a second download."""
        np.savez(self._path, *self._arrays)
        return super().configure_evaluate(server_round, ndarrays_to_parameters([]), client_manager)

    def aggregate_evaluate(self, server_round, results, failures):
        if failures:
            raise RuntimeError(f"{len(failures)} clients failed: {failures[0]}")
        correct_count = sum(result.metrics["correct_count"] for _, result in results)
        accuracy = 100 * correct_count / sum(result.num_examples for _, result in results)
        if print_round(self._options, self._durations, accuracy):
            self._options.end_sender.send(None)
            signal.pause()
        return None, {}


def run_server(options, encoder, sums_queue) -> None:
    sums = [sums_queue.get() for _ in options.client_namespaces]
    head = initial_head.fit_head({name: sum(item[name] for item in sums) for name in sums[0]})
    arrays = [*(tensor.numpy() for tensor in encoder.parameters.values()), *head.values()]
    print(json.dumps({"model_mb": round(sum(array.nbytes for array in arrays) / 1e6, 1)}), flush=True)
    strategy = TimedFedAvg(options, arrays, options.directory)
    server = Server(client_manager=SimpleClientManager(), strategy=strategy)
    # By default at most 32 clients transfer at a time, and slow ones would delay the others.
    server.set_max_workers(len(options.client_namespaces))
    config = ServerConfig(num_rounds=options.rounds)
    start_server(server_address=f"{options.server_address}:{PORT}", server=server, config=config)


def run_client(options, encoder, sums_queue, dataset, index: int) -> None:
    if ctypes.CDLL(None).setns(os.open(options.client_namespaces[index], os.O_RDONLY), 0):
        raise SystemExit(f"cannot enter the network namespace {options.client_namespaces[index]}")
    client = ClinicClient(encoder, dataset.clinics[index], len(dataset.labels), options)
    sums_queue.put(client.feature_sums)
    wait_for_listener(options.server_address)
    start_client(server_address=f"{options.server_address}:{PORT}", client=client.to_client(), insecure=True)


def wait_for_listener(address: str) -> None:
    """A Flower client exits if its first connection fails."""
    for _ in range(CONNECT_TIMEOUT_S):
        with socket.socket() as probe:
            if probe.connect_ex((address, PORT)) == 0:
                return
        time.sleep(1)


def main() -> None:
    parser = create_parser()
    parser.add_argument("--server-address", required=True)
    parser.add_argument("--client-namespaces", nargs="+", required=True)
    options = parser.parse_args()
    logging.getLogger("flwr").setLevel(logging.ERROR)
    extend_ping_timeouts()
    # No gRPC channel exists yet, so forking is safe, and it spares each client its imports.
    context, dataset = multiprocessing.get_context("fork"), read_dataset(options.data)
    common = options, Encoder(find_encoder_files(DEFAULT_ENCODER), lambda _: LAYER_COUNT), context.Queue()
    end_receiver, options.end_sender = context.Pipe(duplex=False)
    processes = [context.Process(target=run_server, args=common)]
    processes += [
        context.Process(target=run_client, args=(*common, dataset, index))
        for index in range(len(options.client_namespaces))
    ]
    with tempfile.TemporaryDirectory() as directory:
        options.directory = Path(directory)
        try:
            for process in processes:
                process.start()
            if end_receiver not in wait([end_receiver, *(process.sentinel for process in processes)]):
                raise SystemExit("a Flower process failed")
        finally:
            for process in reversed(processes):
                if process.is_alive():
                    process.kill()
                    process.join()


if __name__ == "__main__":
    main()
