"""Clients that predict and use scoped tokens throughout a schedule, and check every response."""

import asyncio
import itertools

import numpy as np
import safetensors.numpy

from peermoe.errors import InputError
from peermoe.http_api.tokens import Scope, TokenStore

_TEXTS = [f"note {index}" for index in range(6)]


class PredictionClient:
    def __init__(self, schedule):
        self._schedule, self._oracle = schedule, schedule.oracle
        # (clinic, channel, expert) -> the highest version in a response
        self._versions = {}

    async def predict_repeatedly(self, node):
        generator = self._schedule.random
        while True:
            await self.predict_texts(node, generator.choice((None, None, "approved", "latest")))
            await asyncio.sleep(generator.expovariate(1 / 0.7))

    async def predict_texts(self, node, channel):
        """Return the response's content, or None after a refusal."""
        min_versions, requires_approval = dict(self._versions), self._requires_approval(node)
        response = await node.send_request("POST", "/v1/predict", {"texts": _TEXTS, "channel": channel})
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
            self._check_probabilities(prediction, self._find_weights(node.name, content, expert, version))
        return content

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

    def _check_probabilities(self, prediction, weights):
        """The synthetic model's probabilities are the softmax of its expert's first weights."""
        actual = list(prediction["probabilities"].values())
        odds = np.exp(safetensors.numpy.load(weights)["weight"].flat[: len(actual)])
        assert np.allclose(actual, odds / odds.sum(), 0, 1e-6), f"P4: {prediction} has other weights"


class TokenClient:
    """Follows `peermoe token create` and `peermoe token revoke`."""

    def __init__(self, schedule):
        self._schedule, self._random = schedule, schedule.random
        self._numbers = itertools.count()
        # name -> the secret, and the nodes at which it is valid
        self._tokens = {}
        # The names whose revocation was requested, and confirmed.
        self._requested_names, self._revoked_names = set(), set()

    async def create_token(self):
        coordinators = self._schedule.coordinators
        nodes = self._random.choice(
            (coordinators, [self._random.choice(list(self._schedule.clinics.values()))])
        )
        name = f"token-{next(self._numbers)}"
        for node in nodes:
            if (await node.send_request("GET", "/v1/status")).status == 200:
                secret = TokenStore(node.config.api.token_file).create_token(name, [Scope.MONITOR])
                if (await node.send_request("POST", "/v1/tokens/imports")).status == 200:
                    self._tokens[name] = secret, nodes
                    node.old_images.append(node.copy_disk())
                return

    async def revoke_token(self):
        if not (names := sorted(self._tokens.keys() - self._revoked_names)):
            return await self.create_token()
        self._requested_names.add(name := self._random.choice(names))
        for node in (nodes := self._tokens[name][1]):
            if nodes is self._schedule.coordinators:
                response = await node.send_request("POST", "/v1/tokens/revocations", {"name": name})
            else:
                try:
                    TokenStore(node.config.api.token_file).revoke_token(name)
                except InputError:
                    return None
                process = node.process
                response = await node.send_request("POST", "/v1/tokens/imports")
                response = response if node.process is process else response._replace(status=0)
            if response.status in (200, 404):
                self._revoked_names.add(name)
                self._schedule.oracle.counts["revoked_tokens"] += 1
                break
        return None

    async def use_tokens_repeatedly(self):
        while True:
            await asyncio.sleep(self._random.expovariate(1 / 0.3))
            if self._tokens:
                await self.use_token(self._random.choice(sorted(self._tokens)))

    async def use_token(self, name):
        secret, nodes = self._tokens[name]
        node, is_revoked = self._random.choice(nodes), name in self._revoked_names
        response = await node.send_request("GET", "/v1/status?confirm=false", secret=secret, timeout_s=2)
        assert not (is_revoked and response.status == 200), f"{node.name} accepts the revoked {name}"
        self._schedule.oracle.counts["token_requests"] += 1
