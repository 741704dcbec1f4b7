"""The operator's commands over HTTP. Each checks its response against the acknowledged ledger."""

import asyncio
import contextlib
import json

from msgspec.structs import replace

from peermoe.coordinator.core.events import EnrolmentDecided
from peermoe.errors import RefusalError
from peermoe.ledger import records
from tests.deterministic import durability, failover
from tests.deterministic.oracle import get_pin

DOMAINS = ("north", "south", "west")
_RELEASE_NAMES = ("first", "second", "third")
# An author and its two holders, and one more for a repair.
_MIN_INBOUND_COUNT = 4
_ANSWER_TIMEOUT_S = 30


def _send_decision(coordinator, record):
    """A coordinator refuses it while the model is replaced, and the caller repeats it."""
    with contextlib.suppress(RefusalError):
        coordinator.process.run_function(
            coordinator.service.get_core().send_event, EnrolmentDecided((record,))
        )


class OperatorCommands:
    """The commands run concurrently with each other, and with faults."""

    def __init__(self, schedule):
        self._schedule = schedule
        self._oracle, self._random, self._world = schedule.oracle, schedule.random, schedule.world
        # clinic -> when its revocation or `leave` was first requested, until it is enrolled again
        self.departures = {}
        self._enrolling_names, self._rotating_names = set(), set()
        # Commands interact when they name the same clinic.
        self._frequent_name = self._random.choice(sorted(schedule.clinics))
        # When each rollback that may still commit was requested.
        self._rollback_times = []

    async def call_coordinators(self, method, path, body=None):
        """Try the machines in random order, so that a replaced coordinator is asked too, and retry a 503."""
        nodes = self._schedule.coordinators
        for node in self._random.sample(nodes, len(nodes)) * self._random.choice((1, 4)):
            timeout_s = self._random.choice((1.0, 90.0, 90.0))
            response = await node.send_request(method, path, body, timeout_s=timeout_s)
            self._oracle.counts[f"status_{response.status}"] += 1
            if response.status not in (0, 503):
                break
            await asyncio.sleep(self._random.expovariate(1 / 0.3))
        return response

    async def run_command(self, method, path, body, predicates):
        """`predicates` maps 200 and error codes to what the ledger must have said during the request."""
        first_index = len(self._oracle.facts) - 1
        response = await self.call_coordinators(method, path, body)
        if predicate := predicates.get(response.error or response.status):
            is_true = any(map(predicate, self._oracle.facts[first_index:]))
            assert is_true, f"{method} {path} {body} got {response}, which the ledger does not confirm"
        return response

    async def read_ledger(self):
        """A page has only acknowledged records, and a coordinator that runs always answers."""
        node, acknowledged = self._random.choice(self._schedule.coordinators), self._oracle.records
        process, count, started_at = node.process, len(acknowledged), self._world.now
        after = self._random.choice((count, self._random.randint(max(count - 300, 0), count)))
        response = await node.send_request("GET", f"/v1/ledger?after={after}", timeout_s=_ANSWER_TIMEOUT_S)
        has_run = process and process.is_alive and process.paused_until < started_at
        # A confirmation may wait for tokens, which a cut-off coordinator does not get.
        is_due = has_run and not self._schedule.settings.has_small_allowance
        assert response.status or not is_due, f"{node.name} gives no answer in {_ANSWER_TIMEOUT_S} s"
        if response.status == 200:
            page = response.content["records"]
            assert page or after == count, f"the ledger of {node.name} ends at {after}, and not at {count}"
            for sequence, item in enumerate(page, after + 1):
                assert sequence in acknowledged, f"{node.name} shows the uncommitted {item}"
                expected = json.loads(records.encode_record_json(sequence, acknowledged[sequence]))
                assert item == expected, f"{node.name} shows {item} instead of {expected}"

    async def pause_training(self):
        await self.run_command("POST", "/v1/pause", None, {200: lambda facts: facts.is_paused})
        await asyncio.sleep(self._schedule.draw_duration())
        await self.resume_training()

    async def resume_training(self):
        await self.run_command("POST", "/v1/resume", None, {200: lambda facts: not facts.is_paused})

    async def open_round(self):
        self._oracle.requested_rounds.add(number := self._oracle.facts[-1].round + 1)
        predicates = {"training_stopped": lambda facts: facts.is_paused}
        response = await self.run_command("POST", f"/v1/rounds?round={number}", None, predicates)
        if response.status == 200 and response.content["has_opened"]:
            assert self._oracle.facts[-1].round >= number, f"{response} precedes the round's record"

    async def create_release(self):
        name = self._random.choice(_RELEASE_NAMES)
        predicates = dict.fromkeys((200, "name_in_use"), lambda facts: name in facts.releases)
        await self.run_command("POST", "/v1/releases", {"name": name}, predicates)
        return name

    async def delete_release(self):
        self._oracle.requested_deletions.add(name := await self._choose_release())
        predicates = dict.fromkeys((200, "unknown_release"), lambda facts: name not in facts.releases)
        await self.run_command("DELETE", f"/v1/releases/{name}", None, predicates)

    async def promote_release(self):
        name, oracle = await self._choose_release(), self._oracle
        clinics = sorted({self._choose_clinic() for _ in range(self._random.choice((0, 1, 1, 3)))})
        body = {"release": name, "clinics": clinics or None}
        predicates = {"unknown_release": lambda facts: name not in facts.releases}
        response = await self.run_command("POST", "/v1/promotions", body, predicates)
        if response.error == "not_evaluated":
            if "changed during the comparison" not in response.content["message"]:
                promoted = {
                    item.release for key in clinics or oracle.promotions for item in oracle.promotions[key]
                }
                assert promoted, f"{response}, although a first promotion is not compared"
            response = await self.run_command("POST", "/v1/promotions", body | {"force": True}, predicates)
        assert response.error != "outside_retention", f"P1: one failure has lost a release: {response}"
        for clinic in (clinics or oracle.promotions) if response.status == 200 else ():
            promotions = [item[:2] for item in oracle.promotions[clinic]]
            assert (response.content["version"], name) in promotions, f"{response} is not in the ledger"

    async def evaluate_release(self):
        promoted = sorted({items[-1].release for items in self._oracle.promotions.values() if items})
        name = self._random.choice(promoted) if promoted else await self._choose_release()
        predicates = {"unknown_release": lambda facts: name not in facts.releases}
        response = await self.run_command(
            "POST", f"/v1/releases/{name}/evaluations", {"timeout_s": 20}, predicates
        )
        assert response.status in (0, 200, 404, 409, 503), response

    async def add_notes(self):
        node = self._schedule.clinics[self._choose_clinic()]
        self._schedule.call_between_steps(self._schedule.restart_with_notes, node)

    async def set_domain(self):
        """Only one clinic moves, so two domains keep inbound clinics for the repair of key shares."""
        name, domain = self._frequent_name, self._random.choice((*DOMAINS, *DOMAINS, None))
        response = await self.call_coordinators("POST", "/v1/domains", {"clinics": [name], "domain": domain})
        assert response.status != 200 or any(
            isinstance(record, records.DomainAssigned)
            and (record.clinics, record.domain) == ((name,), domain)
            for record in self._oracle.records.values()
        ), f"{response} is not in the ledger"

    async def configure_domain(self):
        node = self._schedule.clinics[self._frequent_name]
        node.config = replace(node.config, domain=self._random.choice(DOMAINS))
        self._schedule.call_between_steps(lambda: node.start_process(node.stop_process()))

    async def rotate_key(self):
        """The steps of `peermoe rotate-key` on the running clinic, and then on its witness."""
        node = self._schedule.clinics[self._choose_clinic()]
        if node.name in self._rotating_names:
            return
        self._rotating_names.add(node.name)
        for credentials in filter(None, (node.config.credentials, node.config.witness)):
            (role, name), key_file = credentials.certificate_file.parts, credentials.key_file.name
            prefix, suffix = f"key-{name}{key_file}", f"-{len(self._oracle.records)}-{self._world.now}"
            old_key, key = prefix + self._world.key_suffixes[name, key_file], prefix + suffix
            record = records.NodeEnrolled(name=name, role=role, key=key, invitation=f"rotation/{key}")
            if await self._commit_rotation_step(node, record, role, old_key, key, self._oracle.enrolled_keys):
                self._world.key_suffixes[name, key_file] = suffix
                node.process.call_later(0, node.service.endpoint.reload_credentials)
                record = records.NodeRevoked(name=name, role="rotation", keys=(old_key,), reason="rotated")
                await self._commit_rotation_step(
                    node, record, role, old_key, old_key, self._oracle.revoked_keys
                )
        self._rotating_names.remove(node.name)

    async def _commit_rotation_step(self, node, record, role, old_key, awaited_key, committed_keys):
        """Return False if the clinic departs first. Only a running clinic sends a request."""

        def send_record():
            if node.is_running and not node.is_departing and (active := failover.find_active(self._schedule)):
                keys = active.service.get_core().view.state.get_keys(role, record.name)
                if old_key in keys and getattr(record, "key", None) not in keys:
                    _send_decision(active, record)

        while awaited_key not in committed_keys and not node.is_departing:
            self._schedule.call_between_steps(send_record)
            await asyncio.sleep(0.2)
        return awaited_key in committed_keys

    async def roll_back_to_round(self):
        number = max(0, self._oracle.round - self._random.choice((0, 1, 2, 2, 8)))
        for item in await self._roll_back({"round": number}):
            self._oracle.check_round_restored(number, item["sequence"])

    async def roll_back_to_release(self):
        self._oracle.requested_restorations.add(name := await self._choose_release())
        await self._roll_back({"release": name})

    async def revoke_clinics(self):
        """Often both holders of a version at once. As `peermoe revoke`, it repeats a request that waits."""
        holders = self._random.choice(self._oracle.list_head_holders() or [{}])
        names = self._random.choice((sorted(holders), [self._choose_clinic()]))
        names = [name for name in names if self._start_departure(name)]
        options = {"keep_contributions": self._random.random() < 0.5, "wait_s": 0}
        while names:
            name = names.pop(0)
            predicates = dict.fromkeys((200, "unknown_node"), lambda facts, name=name: name in facts.revoked)
            body = {"name": name, "other_names": names, **options}
            if (await self.run_command("POST", "/v1/revocations", body, predicates)).status not in (200, 404):
                names.append(name)
                await asyncio.sleep(0.5)

    async def leave_network(self):
        node = self._schedule.clinics[self._choose_clinic()]
        if self._start_departure(node.name):
            while node.name not in self._oracle.revoked:
                if (await node.send_request("POST", "/v1/leave")).status == 200:
                    assert node.name in self._oracle.revoked, f"{node.name} has left without a record"
                await asyncio.sleep(1)

    async def enrol_clinic(self):
        """A clinic that has left or was revoked joins under a new key, with its disk or an empty one."""
        schedule, oracle = self._schedule, self._oracle
        if not oracle.revoked or not durability.is_fully_replicated(schedule):
            return
        node = schedule.clinics[self._random.choice(sorted(oracle.revoked))]
        await schedule.wait_for_commands("revoke_clinics", "leave_network", "rotate_key")
        if node.name in self._enrolling_names or node.name not in oracle.revoked:
            return
        self._enrolling_names.add(node.name)
        suffix = f".{node.name}.{len(oracle.records)}"
        record = records.NodeEnrolled(
            name=node.name, role="clinic", key=f"key-{node.name}{suffix}", invitation=suffix
        )
        while node.name in oracle.revoked:
            schedule.call_between_steps(self._send_enrolment, record)
            await asyncio.sleep(2)
        node.replace_key(suffix)
        schedule.call_between_steps(self._finish_enrolment, node)

    def check_record(self, record):
        """A command may rely only on holders that have run since it was requested."""
        clinics = self._schedule.clinics
        if isinstance(record, records.VersionRolledBack):
            silent = [
                name for name in record.holders if clinics[name].last_step_at < min(self._rollback_times)
            ]
            assert not silent, f"{record} relies on {silent}, which have not run since the request"
        elif isinstance(record, records.NodeRevoked) and record.role != "rotation":
            pins = {
                pin
                for name, node in clinics.items()
                if name not in {record.name, *self._oracle.revoked}
                and node.last_step_at >= self.departures[record.name]
                for pin in node.pins
            }
            digests, own_pins = {pin.digest for pin in pins}, clinics[record.name].pins
            lost = [
                identity
                for identity, (saved, _) in self._oracle.pending.items()
                if identity not in record.retired_contributions and get_pin(saved) in own_pins.keys() - pins
            ]
            lost += {pin.digest for pin in own_pins} & durability.list_required_digests(
                self._schedule
            ) - digests
            assert not lost, f"P1: {record} gives up the last running copy of {lost}"

    def _send_enrolment(self, record):
        """As the registrar does, whose certificates the simulation lacks."""
        node = failover.find_active(self._schedule)
        if node and record.name not in node.service.get_core().view.state.keys["clinic"]:
            _send_decision(node, record)

    def _finish_enrolment(self, node):
        self._schedule.restart_enrolled_clinic(node)
        self._enrolling_names.remove(node.name)
        node.is_departing = False
        del self.departures[node.name]

    def _choose_clinic(self):
        return self._random.choice((self._frequent_name, self._random.choice(sorted(self._schedule.clinics))))

    async def _choose_release(self):
        names = sorted(self._oracle.facts[-1].releases)
        return (
            self._random.choice(names)
            if names and self._random.random() < 0.8
            else await self.create_release()
        )

    async def _roll_back(self, body):
        """Return the response's records."""
        self._rollback_times.append(requested_at := self._world.now)
        response = await self.call_coordinators("POST", "/v1/rollbacks", body)
        if response.status != 200:
            return []
        self._rollback_times.remove(requested_at)
        self._rollback_times = self._rollback_times or [requested_at]
        for item in response.content["records"]:
            record = self._oracle.records.get(item["sequence"])
            assert getattr(record, "digest", None) == item["digest"], f"{item} is not in the ledger"
        return response.content["records"]

    def _start_departure(self, name):
        members = self._oracle.joined_names - self.departures.keys() - self._oracle.revoked
        inbound_count = sum(
            bool(self._schedule.clinics[other].config.listen_address) for other in members - {name}
        )
        if name not in members or inbound_count < _MIN_INBOUND_COUNT:
            return False
        self.departures[name], self._schedule.clinics[name].is_departing = self._world.now, True
        return True
