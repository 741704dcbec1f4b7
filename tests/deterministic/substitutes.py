"""The threads, sockets, certificates and disks that simulated nodes are given."""

import asyncio
import sqlite3
from functools import partial

from peermoe.config import split_address
from peermoe.environment import Environment
from peermoe.matching.protocol import Move, Split
from peermoe.runtime.tasks import Worker
from peermoe.storage.database import prepare_database
from peermoe.transport.tls import Identity
from tests.deterministic.runtime import Stream


class _Cache:
    def __init__(self, files):
        self.files = dict(files)

    def list_names(self):
        return list(self.files)

    def read_file(self, name):
        if name not in self.files:
            raise FileNotFoundError(name)
        return self.files[name]

    def write_file(self, name, content):
        self.files[name] = bytes(content)

    overwrite_file = write_file

    def delete_file(self, name):
        self.files.pop(name, None)


class Disk:
    """A node's SQLite databases. A transaction is on the disk exactly when it has been committed."""

    def __init__(self, images=None):
        self._images = images or {}
        self._databases = {}
        self.cache = _Cache(self._images.get("cache", {}))

    def open_database(self, name):
        if name not in self._databases:
            self._databases[name] = sqlite3.connect(":memory:")
            if name in self._images:
                self._databases[name].deserialize(self._images[name])
        return self._databases[name]

    def copy_images(self):
        databases = {name: database.serialize() for name, database in self._databases.items()}
        return self._images | databases | {"cache": dict(self.cache.files)}

    def close(self):
        for database in self._databases.values():
            database.close()


class RandomMatcher:
    def __init__(self, generator, clinics, change_share):
        self._random, self._clinics, self._change_share = generator, clinics, change_share

    def create_requests(self, round_number, cohorts, usage):
        return {}

    def decide_changes(self, round_number, cohorts, reports):
        changes = []
        while self._random.random() < self._change_share:
            expert = self._random.choice(sorted(cohorts.lineages))
            lineage = self._random.choice(sorted(cohorts.lineages[expert]))
            change_type = self._random.choice((Split, Move, Move))
            clinics = self._random.sample(self._clinics, self._random.randint(1, len(self._clinics)))
            changes.append(change_type(expert, lineage, clinics))
        return changes


class _Worker(Worker):
    def __init__(self, name, on_start):
        self._name = name
        self._on_start = on_start

    async def run_function(self, function, *arguments, **keywords):
        """A crash during the first delay loses the write; during the second, only its acknowledgement."""
        world = (process := asyncio.get_running_loop()).world
        self._on_start(function)
        hang_s = max(world.hung_until[key := (process.node, self._name)] - world.now, 0)
        await asyncio.sleep(world.draw_delay(0.002) + world.job_times_s[key] + hang_s)
        result = function(*arguments, **keywords)
        await asyncio.sleep(world.draw_delay(0.001))
        return result


class _Network:
    def __init__(self, process):
        self._process = process
        self._listener_credentials = None

    def load_identity(self, credentials):
        role, name = credentials.certificate_file.parts
        suffix = self._process.world.key_suffixes[name, credentials.key_file.name]
        return Identity(name, role, f"key-{name}{credentials.key_file.name}{suffix}")

    def read_private_key(self, credentials):
        return self.load_identity(credentials).key.encode()

    def reload_credentials(self):
        if self._listener_credentials:
            self._process.identity = self.load_identity(self._listener_credentials)

    async def connect_stream(self, address, credentials, source_host, hint=""):
        stream = Stream(self._process, self.load_identity(credentials))
        stream.hint = hint
        await self._process.connect_stream(stream, split_address(address))
        return stream

    async def accept_streams(self, address, credentials, meter):
        """A restarted process exists at once, so that its disk can be read, but listens only once it runs."""
        process, accepted = self._process, asyncio.Queue()
        process.accept_stream, self._listener_credentials = accepted.put_nowait, credentials
        self.reload_credentials()
        process.world.listeners[split_address(address)] = process
        while True:
            yield (stream := await accepted.get()), stream.peer.process.node


class SimulatedEnvironment(Environment):
    file_check_period_s = None

    def __init__(self, process, observer):
        self.network = _Network(process)
        self.wall_clock_offset = 0.0
        self._observer = observer
        self._process = process

    def create_worker(self, name, thread_count=1, niceness=0):
        def record_step(function):
            if name == "blob-writer" and "write" in function.__name__:
                self._observer.last_steps["put_blobs"] = self._process.node

        return _Worker(name, record_step)

    def open_database(self, path, schema, *, is_durable, check=None):
        database = self._process.disk.open_database(path.name)
        prepare_database(database, path, schema, is_durable, check)
        if path.name == "blobs.sqlite":
            # The oracle needs a blob's content after every holder has released it.
            database.create_function(
                "record_blob", 3, partial(self._observer.record_blob, path.with_name("blobs"))
            )
            database.execute(
                "CREATE TEMP TRIGGER record AFTER INSERT ON blobs "
                "BEGIN SELECT record_blob(new.digest, new.size, new.content); END"
            )
        return database

    def open_cache(self, path):
        # The store of releases writes its manifests as real files, and reads them through this object.
        return super().open_cache(path) if path.name == "releases" else self._process.disk.cache

    def get_cpu_time(self):
        return self._process.cpu_s

    def get_precise_time(self):
        return self._process.time()

    def get_random_bytes(self, count):
        return self._process.world.random.randbytes(count)

    def get_wall_time(self):
        return self._process.time() + self._process.world.wall_clock_offset + self.wall_clock_offset
