"""What a node uses of its machine. The deterministic simulation injects its own."""

import os
import sqlite3
import time
from pathlib import Path

from peermoe.runtime.tasks import Worker
from peermoe.storage.cache import CacheDirectory
from peermoe.storage.database import ContentCheck, Schema, open_database
from peermoe.transport.network import TLS_NETWORK, Network


class Environment:
    network: Network = TLS_NETWORK
    # How often an idle node checks that its files are in place. None if no other program can change them.
    file_check_period_s: float | None = 2.0

    def create_worker(self, name: str, thread_count: int = 1, niceness: int = 0) -> Worker:
        return Worker(name, thread_count, niceness)

    def open_database(
        self, path: Path, schema: Schema, *, is_durable: bool, check: ContentCheck | None = None
    ) -> sqlite3.Connection:
        return open_database(path, schema, is_durable=is_durable, check=check)

    def open_cache(self, path: Path) -> CacheDirectory:
        return CacheDirectory(path)

    def get_precise_time(self) -> float:
        """The loop's time is cached for one iteration, and excludes a suspend of the machine."""
        return time.clock_gettime(time.CLOCK_BOOTTIME)

    def get_cpu_time(self) -> float:
        return time.process_time()

    def get_random_bytes(self, count: int) -> bytes:
        """For keys and seeds."""
        return os.urandom(count)

    def get_wall_time(self) -> float:
        return time.time()


HOST_ENVIRONMENT = Environment()
