"""Clients that predict and use scoped tokens throughout a schedule, and check every response."""

import asyncio
import itertools

import numpy as np
import safetensors.numpy

from peermoe.blobs.store import compute_digest
from peermoe.errors import InputError
from peermoe.http_api.tokens import Scope, TokenStore
from peermoe.model.protocol import SHARED
from tests.deterministic.personal_model import compute_logits

_TEXTS = ["chest pain", "fever", "cough", "headache", "fall", "rash"]


class PredictionClient:
    def __init__(self, schedule):
        self._schedule, self._oracle = schedule, schedule.oracle
        # (clinic, channel, expert) -> the highest version in a response
        self._versions = {}
        # expert -> the highest version that the client which moves between clinics has seen
        self._session_versions = {}

    async def predict_repeatedly(self, node):
        generator = self._schedule.random
        while True:
            await self.predict_texts(node, generator.choice((None, None, "approved", "latest")))
            await asyncio.sleep(generator.expovariate(1 / 0.7))

    async def move_between_clinics(self):
        generator = self._schedule.random
        while True:
            await self.continue_session(generator.choice(list(self._schedule.clinics.values())))
            await asyncio.sleep(generator.expovariate(1 / 2))

    async def continue_session(self, node):
        """Predict with `min_versions`, as the Python client does. Return whether the clinic has answered."""
        required = dict(self._session_versions)
        content = await self.predict_texts(node, "latest", min_versions=required)
        for prediction in content["predictions"] if content else ():
            ((expert, version),) = (item.values() for item in prediction["experts"])
            assert version >= required.get(expert, 0), f"P2: {node.name} ignores min_versions {required}"
            self._session_versions[expert] = max(version, self._session_versions.get(expert, 0))
        return bool(content)

    async def predict_texts(self, node, channel, **fields):
        """Return the response's content, or None after a refusal."""
        min_versions, requires_approval = dict(self._versions), self._requires_approval(node)
        rollbacks = dict(self._oracle.announced_rollbacks[node.name])
        body = {"texts": _TEXTS, "channel": channel, **fields}
        response = await node.send_request("POST", "/v1/predict", body)
        if response.status != 200:
            assert response.status in (0, 503) or response.error == "not_promoted", response
            return None
        content = response.content
        expected_channel = channel or ("approved" if requires_approval else content["channel"])
        assert content["channel"] == expected_channel, f"{node.name} answers from {content['channel']}"
        self._oracle.counts[f"{expected_channel}_predictions"] += 1
        for prediction in content["predictions"]:
            ((expert, version),) = (item.values() for item in prediction["experts"])
            key = node.name, expected_channel, expert
            assert version >= min_versions.get(key, 0), (
                f"P2: {key} went from {min_versions[key]} to {version}"
            )
            self._versions[key] = max(version, self._versions.get(key, 0))
            weights = self._find_weights(node.name, content, expert, version)
            if expected_channel == "latest" and expert in rollbacks:
                min_version, head_digest = rollbacks[expert]
                assert version >= min_version or compute_digest(weights) == head_digest, (
                    f"{node.name} knows that version {version} of expert {expert} is withdrawn, but uses it"
                )
            self._check_probabilities(node, prediction, weights)
            if node.has_personal_model:
                shared = self._find_weights(node.name, content, SHARED, content["shared_version"])
                self._check_label(prediction, weights, shared)
        return content

    def _check_label(self, prediction, *weights):
        """A clinic abstains exactly if it has read only initial weights, whatever their version numbers."""
        initial_digests = self._schedule.genesis.initial_digests.values()
        is_untrained = all(compute_digest(item) in initial_digests for item in weights)
        self._oracle.counts["abstentions"] += is_untrained
        is_expected = is_untrained == (prediction["label"] is None)
        assert is_expected, f"{prediction} has the wrong label for {'un' * is_untrained}trained weights"

    def _requires_approval(self, node):
        """Only a clinic that ran before its first promotion uses `latest` until it has the release."""
        times = self._oracle.promoted_at if node.has_started_empty else self._oracle.adopted_at
        return times.get(node.name, np.inf) < node.started_at

    def _find_weights(self, clinic, content, expert, version):
        if content["channel"] == "latest":
            return self._oracle.get_weights(expert, version)
        promotions = {item[:2]: item.digests for item in self._oracle.promotions[clinic]}
        digests = promotions.get((version, content["release"]))
        assert digests, f"{content['release']} is not promoted for {clinic} as version {version}"
        return self._schedule.blobs[digests[clinic, expert]]

    def _check_probabilities(self, node, prediction, weights):
        """A clinic's notes never change, so the ledger's weights determine its personal parts."""
        actual, tensor = list(prediction["probabilities"].values()), safetensors.numpy.load(weights)["weight"]
        # A model without any merge is not fitted.
        is_initial = compute_digest(weights) in self._schedule.genesis.initial_digests.values()
        has_notes = node.config.data_directory is not None
        odds = [
            np.exp(compute_logits(tensor, is_fitted))
            for is_fitted in (has_notes, has_notes and not (is_initial or node.has_late_notes))
        ]
        is_expected = any(np.allclose(actual, item / item.sum(), 0, 1e-6) for item in odds)
        assert is_expected, f"P4: {prediction} of {node.name} has other weights or personal parts"


class TokenClient:
    """Follows `peermoe token create` and `peermoe token revoke`."""

    def __init__(self, schedule):
        self._schedule, self._random = schedule, schedule.random
        self._numbers = itertools.count()
        # name -> the secret, and the nodes at which it is valid
        self._tokens = {}
        self._revoked_names = set()
        # (node, the content of its token file)
        self._backups = []

    async def create_token(self):
        coordinators = self._schedule.coordinators
        nodes = self._random.choice(
            (coordinators, [self._random.choice(list(self._schedule.clinics.values()))])
        )
        name = f"token-{next(self._numbers)}"
        for node in nodes:
            if (await node.send_request("GET", "/v1/status")).status == 200:
                secret = TokenStore(node.config.api.token_file).create_token(name, [Scope.MONITOR])
                self._backups.append((node, node.copy_disk()["tokens"]))
                if (await node.send_request("POST", "/v1/tokens/imports")).status == 200:
                    self._tokens[name] = secret, nodes
                return

    async def revoke_token(self):
        if not self._tokens.keys() - self._revoked_names:
            await self.create_token()
        if not (names := sorted(self._tokens.keys() - self._revoked_names)):
            return
        nodes = self._tokens[name := self._random.choice(names)][1]
        for node in self._random.sample(nodes, len(nodes)):
            if await self._request_revocation(node, name):
                self._revoked_names.add(name)
                self._schedule.oracle.counts["revoked_tokens"] += 1
                await asyncio.gather(*(self._use_token(other, name) for other in nodes))
                return

    async def restore_token_file(self):
        """A node restarts with the token file of a backup."""
        if self._backups:
            node, content = self._random.choice(self._backups)
            self._schedule.call_between_steps(
                lambda: node.start_process(node.stop_process() | {"tokens": content})
            )

    async def use_tokens_repeatedly(self):
        while True:
            await asyncio.sleep(self._random.expovariate(1 / 0.3))
            if self._tokens:
                name = self._random.choice(sorted(self._tokens))
                await self._use_token(self._random.choice(self._tokens[name][1]), name)

    async def _request_revocation(self, node, name):
        """Return whether `node` has confirmed it."""
        if node in self._schedule.coordinators:
            return (await node.send_request("POST", "/v1/tokens/revocations", {"name": name})).status in (
                200,
                404,
            )
        try:
            TokenStore(node.config.api.token_file).revoke_token(name)
        except InputError:
            return False
        return (await node.send_request("POST", "/v1/tokens/imports")).status == 200

    async def _use_token(self, node, name):
        secret, is_revoked = self._tokens[name][0], name in self._revoked_names
        response = await node.send_request("GET", "/v1/status?confirm=false", secret=secret, timeout_s=2)
        assert not (is_revoked and response.status == 200), f"{node.name} accepts the revoked {name}"
        self._schedule.oracle.counts["token_requests"] += 1
