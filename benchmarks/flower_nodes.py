"""Runs Flower's FedAvg with one process per client, and prints each round's seconds as a JSON list.

`benchmarks.flower` starts this file in the server's network namespace, with an interpreter that has flwr,
so it imports nothing from peermoe.
It uses `start_server` and `start_client`, Flower's faster API, without TLS.
"""

import argparse
import ctypes
import json
import logging
import multiprocessing
import os
import socket
import time
from multiprocessing.connection import Connection, wait

# Flower reads these when it is imported.
os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1", OPENBLAS_NUM_THREADS="1")

import grpc
import numpy as np
from flwr.client import NumPyClient, start_client
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays
from flwr.server import Server, ServerConfig, SimpleClientManager, start_server
from flwr.server.strategy import FedAvg

ARRAY_COUNT = 64
PORT = 7400
CONNECT_TIMEOUT_S = 600
PING_OPTIONS = [("grpc.http2.ping_timeout_ms", 3_600_000), ("grpc.keepalive_timeout_ms", 3_600_000)]


def extend_ping_timeouts() -> None:
    """gRPC closes a connection whose ping waits 60 s behind a model, and Flower has no option for that."""
    for name in ("insecure_channel", "server"):

        def create_with_options(*arguments, options, create=getattr(grpc, name), **keywords):  # noqa: B008
            return create(*arguments, options=[*options, *PING_OPTIONS], **keywords)

        setattr(grpc, name, create_with_options)


class OffsetClient(NumPyClient):
    """Adds its index instead of training, so that the mean shows whether every client took part."""

    def __init__(self, index: int) -> None:
        self._index = index

    def fit(self, parameters, config):
        return [array + np.float32(self._index) for array in parameters], 1, {}


class TimedFedAvg(FedAvg):
    def __init__(self, options: argparse.Namespace, results: Connection) -> None:
        self._client_count, self._results = len(options.client_namespaces), results
        self._expected = np.random.default_rng(0).random((ARRAY_COUNT, options.array_bytes // 4), np.float32)
        self._started_at = 0.0
        super().__init__(
            initial_parameters=ndarrays_to_parameters(list(self._expected)), fraction_evaluate=0.0
        )

    def configure_fit(self, server_round, parameters, client_manager):
        client_manager.wait_for(self._client_count, CONNECT_TIMEOUT_S)
        self._started_at = time.monotonic()
        return super().configure_fit(server_round, parameters, client_manager)

    def aggregate_fit(self, server_round, results, failures):
        parameters, metrics = super().aggregate_fit(server_round, results, failures)
        duration_s = time.monotonic() - self._started_at
        if len(results) != self._client_count:
            raise RuntimeError(f"{len(results)} of {self._client_count} clients answered: {failures[:1]}")
        self._expected += (self._client_count - 1) / 2
        np.testing.assert_allclose(parameters_to_ndarrays(parameters), self._expected, rtol=1e-4)
        self._results.send(duration_s)
        return parameters, metrics


def run_server(options: argparse.Namespace, results: Connection) -> None:
    server = Server(client_manager=SimpleClientManager(), strategy=TimedFedAvg(options, results))
    # By default at most 32 clients transfer at a time, and slow ones would delay the others.
    server.set_max_workers(options.max_workers or len(options.client_namespaces))
    config = ServerConfig(num_rounds=options.rounds)
    start_server(server_address=f"{options.server_address}:{PORT}", server=server, config=config)


def run_client(index: int, namespace_path: str, server_address: str) -> None:
    if ctypes.CDLL(None).setns(os.open(namespace_path, os.O_RDONLY), 0):
        raise SystemExit(f"cannot enter the network namespace {namespace_path}")
    client = OffsetClient(index).to_client()
    start_client(server_address=f"{server_address}:{PORT}", client=client, insecure=True)


def wait_for_listener(address: str) -> None:
    """A Flower client exits if its first connection fails."""
    for _ in range(10 * CONNECT_TIMEOUT_S):
        with socket.socket() as probe:
            if probe.connect_ex((address, PORT)) == 0:
                return
        time.sleep(0.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--array-bytes", "--rounds", "--max-workers"):
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--server-address", required=True)
    parser.add_argument("--client-namespaces", nargs="+", required=True)
    options = parser.parse_args()
    logging.getLogger("flwr").setLevel(logging.ERROR)
    extend_ping_timeouts()
    # No gRPC channel exists yet, so forking is safe, and it spares each client its imports.
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    processes = [context.Process(target=run_server, args=(options, sender))]
    processes += [
        context.Process(target=run_client, args=(*pair, options.server_address))
        for pair in enumerate(options.client_namespaces)
    ]
    durations = []
    try:
        for process in processes:
            process.start()
            if process is processes[0]:
                wait_for_listener(options.server_address)
        while len(durations) < options.rounds:
            if receiver not in wait([receiver, *(process.sentinel for process in processes)]):
                raise SystemExit(f"a Flower process exited in round {len(durations) + 1}")
            durations.append(receiver.recv())
    finally:
        for process in multiprocessing.active_children():
            process.kill()
            process.join()
    print(json.dumps(durations))


if __name__ == "__main__":
    main()
