"""Shows the oracle what nodes write to their disks, receive, serve and log, without changing their code."""

import asyncio
import logging
from collections.abc import Coroutine

import msgspec

from peermoe.blobs.blob_files import BlobFiles
from peermoe.clinic.node import ClinicNode
from peermoe.protocol.control import Heads, Release, SumMasks
from peermoe.transport.tls import COORDINATOR_ROLE
from tests.deterministic import durability

# A correct network never logs these codes, whatever crashes. The last means that a recovery lacks records.
_FORBIDDEN_CODES = ("step_rejected", "invalid_shared_sum", "accept-loss")


def open_blob_files(directory):
    (files := BlobFiles(directory)).packs.load_packs()
    return files


class Observer:
    def __init__(self, schedule, checks_promises):
        """Without `checks_promises`, only a traceback is a failure."""
        self.checks_promises = checks_promises
        # A message's type or "put_blobs" -> the clinic that took that step last
        self.last_steps = {}
        self._release_model = durability.ReleaseModel()
        self.releases = self._release_model.releases
        self._schedule = schedule
        self._oracle = schedule.oracle
        # round -> the ephemeral keys of the updates in its unmasked sum
        self._unmasked_sets = {}
        # (clinic, expert) -> the channel of its process, and the version that `check_versions` last saw there
        self._read_versions = {}

    def record_blob(self, directory, digest, size, content):
        """`content` is None if the blob is a file."""
        if digest not in self._schedule.blobs:
            self._schedule.blobs[digest] = (
                open_blob_files(directory).read_blob(digest, size) if content is None else content
            )

    def get_blob(self, digest):
        return self._schedule.blobs[digest]

    def check_versions(self, name, latest):
        """With `reads_every_version`, read each version as soon as the clinic offers it."""
        for expert, served in latest.versions.items() if self._schedule.variant.reads_every_version else ():
            if self._read_versions.get((name, expert)) != (current := (latest, served.version)):
                self._read_versions[name, expert] = current
                is_read = self._schedule.read_expert(name, latest, expert) is not None
                self._oracle.counts["immediate_reads"] += is_read

    def check_batch(self, batch):
        oracle, numbered_records = self._oracle, batch.decode_records()
        if not self.checks_promises:
            for sequence, record in numbered_records:
                oracle.counts[type(record).__struct_config__.tag] += sequence not in oracle.records
                oracle.records[sequence] = record
            return
        new_records = [record for sequence, record in numbered_records if sequence not in oracle.records]
        earlier_ids = set(oracle.pending)
        oracle.acknowledge_records(numbered_records)
        for record in new_records:
            self._release_model.apply_record(record)
        durability.check_rollbacks(self._schedule, new_records, earlier_ids)

    def check_unmasked_sum(self, terms):
        senders = {envelope[:32] for envelope in terms.envelopes}
        assert len(senders) >= 3, f"a sum of {len(senders)} updates was unmasked"
        self._oracle.counts["unmasked_sums"] += terms.round not in self._unmasked_sets
        assert self._unmasked_sets.setdefault(terms.round, senders) == senders, (
            f"round {terms.round} has two sums"
        )

    def check_message(self, node, message, handle_message):
        name, generator = node.context.name, self._schedule.random
        self._oracle.check_message(name, message)
        self.last_steps[type(message).__name__] = name
        handle_message(message)
        if isinstance(message, Release):
            self._oracle.check_holdings()
            durability.check_releases_held(self._schedule)
        for head in message.heads if isinstance(message, Heads) else ():
            # A read applies the pending steps, so some updates must go unread. Others are read mid-download.
            while generator.random() < 0.5:
                asyncio.get_running_loop().call_later(
                    generator.expovariate(1 / 0.05),
                    self._schedule.read_expert,
                    name,
                    node.latest,
                    head.expert,
                )


class LogChecker(logging.Handler):
    """A logged traceback is a failure, although the product carries on."""

    def __init__(self, observer):
        super().__init__(logging.WARNING)
        self._observer = observer

    def emit(self, record):
        if record.exc_info:
            asyncio.get_running_loop().report_error(record.exc_info[1])
        elif self._observer.checks_promises and any(code in record.getMessage() for code in _FORBIDDEN_CODES):
            asyncio.get_running_loop().report_error(AssertionError(record.getMessage()))


class ObservedClinicNode(ClinicNode):
    def __init__(self, observer, *arguments, **options):
        super().__init__(*arguments, **options)
        self._observer = observer
        handlers = self.endpoint.handlers
        self.endpoint.handlers = {
            **handlers,
            COORDINATOR_ROLE: _SumWatcher(handlers[COORDINATOR_ROLE], observer),
        }

    def handle_message(self, message):
        self._observer.check_message(self, message, super().handle_message)


class _SumWatcher:
    """A connection handler that reports each mask sum which the wrapped one discloses."""

    def __init__(self, handler, observer):
        self.max_frame_bytes, self.handle_notification = handler.max_frame_bytes, handler.handle_notification
        self._handler = handler
        self._observer = observer

    def handle_request(self, connection, body):
        response = self._handler.handle_request(connection, body)
        if not isinstance(response, Coroutine) or SumMasks.__name__.encode() not in body[:16]:
            return response

        async def check_response():
            result = await response
            self._observer.check_unmasked_sum(msgspec.msgpack.decode(body, type=SumMasks).terms)
            return result

        return check_response()
