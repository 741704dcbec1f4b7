"""Processes as event loops on one virtual clock, and TCP connections between them."""

import asyncio
import heapq
import itertools
import math
import random
from collections import defaultdict, deque

_serial_numbers = itertools.count()
# Measured IP-level bytes: of SYN and RST; of an unanswered ClientHello with its TCP connection; of the rest
# of a handshake; and of a frame's headers and its ACK.
_REFUSAL_BYTES, _HELLO_BYTES, _HANDSHAKE_BYTES, _FRAME_BYTES = 114, 850, 2150, 126
# Of a TCP connection without any data.
_IDLE_BYTES = 328
# In one process at one instant. A busy loop would otherwise hang the simulation, whose clock it stops.
_MAX_CALLBACK_COUNT = 1_000_000


def _get_serial_hash(instance):
    """Replaces the hash by address, which would make the order of a set differ between runs."""
    if not hasattr(instance, "serial_number"):
        instance.serial_number = next(_serial_numbers)
    return instance.serial_number


class _Future(asyncio.Future):
    __hash__ = _get_serial_hash


class _Task(asyncio.Task):
    __hash__ = _get_serial_hash


class World:
    def __init__(self, seed):
        global _serial_numbers
        _serial_numbers = itertools.count()
        self.random = random.Random(seed)
        self.now = self.wall_clock_offset = 0.0
        # The share of network and disk operations that take about a hundred times as long.
        self.slow_share = 0.0
        # node -> its part of the one-way latency of its connections
        self.latencies_s = defaultdict(float)
        # (node, name of a worker) -> the time that each of its jobs takes in addition
        self.job_times_s = defaultdict(float)
        # (node, name of a worker) -> until when its jobs hang
        self.hung_until = defaultdict(float)
        # (name, key file) -> what the last key rotation has appended to that key's fingerprint
        self.key_suffixes = defaultdict(str)
        # The factor by which the personal model's trainers have diverged.
        self.update_scale = 1
        # (host, port) -> process
        self.listeners = {}
        # Raised in place of ConnectionRefusedError.
        self.connect_error = None
        # (sending node, receiving node) -> when the partition between them heals
        self.blocked_until = {}
        # Listeners that answer every connection with a reset
        self.refused_addresses = set()
        # Called with the two nodes' names and the IP-level bytes of each transmission
        self.count_bytes = lambda *_: None
        self.errors = []
        self._events = []
        self._order = itertools.count()

    def add_event(self, when, process, handle):
        heapq.heappush(self._events, (when, next(self._order), process, handle))

    def draw_delay(self, typical_s):
        is_slow = self.random.random() < self.slow_share
        return self.random.expovariate(1 / typical_s) * (100 if is_slow else 1)

    def run_until(self, deadline):
        """Raises the first error that any process has reported."""
        try:
            while self._events and self._events[0][0] <= deadline and not self.errors:
                self.now, _, process, handle = heapq.heappop(self._events)
                if process.is_alive and not handle.cancelled():
                    process.ready.append(handle)
                    if process.paused_until <= self.now:
                        process.run_ready()
        finally:
            asyncio._set_running_loop(None)
        if self.errors:
            raise self.errors[0]
        self.now = deadline


def _resume_process():
    """Its event makes the world run the callbacks that queued up during a pause."""


class Process(asyncio.AbstractEventLoop):
    def __init__(self, world, node):
        self.world = world
        self.node = node
        self.is_alive = True
        self.paused_until = 0.0
        # The CPU time of each callback.
        self.callback_time_s = 0.0
        # The total of `block_event_loop`.
        self.cpu_s = 0.0
        self.ready = deque()
        self.streams = {}
        self.accept_stream = self.identity = None
        self._tasks = {}

    def run_ready(self):
        asyncio._set_running_loop(self)
        callback_count = 0
        while self.ready:
            callback_count += 1
            assert callback_count < _MAX_CALLBACK_COUNT, f"{self.node} loops without waiting: {self.ready[0]}"
            if not (handle := self.ready.popleft()).cancelled():
                handle._run()
                if self.callback_time_s and self.is_alive and handle._callback is not _resume_process:
                    self.pause(self.callback_time_s)
                    return

    def run_function(self, function, *arguments):
        """Call `function` inside this process now, from outside any process."""
        asyncio._set_running_loop(self)
        try:
            return function(*arguments)
        finally:
            asyncio._set_running_loop(None)
            self.call_later(0, lambda: None)

    def pause(self, duration_s):
        self.paused_until = max(self.paused_until, self.world.now + duration_s)
        self.call_at(self.paused_until, _resume_process)

    def block_event_loop(self, cpu_s):
        self.cpu_s += cpu_s
        self.pause(cpu_s)

    def kill(self, notice_s=0.0):
        """Peers see their connections close after `notice_s`, as after a power loss."""
        if self.callback_time_s:
            # A task cannot unwind if the callbacks of a finished future are dropped.
            self.callback_time_s = 0.0
            self.run_ready()
        self.is_alive = False
        for stream in list(self.streams):
            stream.reset(notice_s)
            stream.is_closed = True
        # Unwinding now keeps the garbage collector from running `finally` blocks inside another process.
        self.ready = deque(handle for handle in self.ready if hasattr(handle._callback, "__self__"))
        while self._tasks:
            for task in list(self._tasks):
                task.cancel()
            self.run_ready()
        asyncio._set_running_loop(None)

    def time(self):
        return self.world.now

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def create_future(self):
        return _Future(loop=self)

    def create_task(self, coroutine, **options):
        task = _Task(coroutine, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def call_soon(self, callback, *arguments, context=None):
        self.ready.append(handle := asyncio.Handle(callback, arguments, self, context))
        return handle

    call_soon_threadsafe = call_soon

    def call_later(self, delay_s, callback, *arguments, context=None):
        return self.call_at(self.world.now + max(delay_s, 0), callback, *arguments, context=context)

    def call_at(self, when, callback, *arguments, context=None):
        self.world.add_event(when, self, handle := asyncio.Handle(callback, arguments, self, context))
        return handle

    async def run_in_executor(self, _, function):
        await asyncio.sleep(self.world.draw_delay(0.001))
        return function()

    def call_exception_handler(self, context):
        # A message about a future comes from its finaliser, at a time that the schedule does not control.
        if "handle" in context:
            self.report_error(context["exception"])

    def report_error(self, error):
        if self.is_alive:
            self.world.errors.append(error)

    async def connect_stream(self, stream, address):
        world = self.world
        round_trip_s = 2 * (world.latencies_s[self.node] + world.latencies_s[address[0]])
        await asyncio.sleep(world.draw_delay(0.005) + round_trip_s)
        while (
            (server := world.listeners.get(address))
            and server.is_alive
            and address not in world.refused_addresses
        ):
            directions = [(self.node, server.node), (server.node, self.node)]
            if all(world.blocked_until.get(direction, 0) <= world.now for direction in directions):
                stream.peer = Stream(server, server.identity)
                stream.peer.peer, stream.peer.is_accepted = stream, True
                stream.deliver_event(server.accept_stream, stream.peer)
                return
            await asyncio.sleep(1.0)
        world.count_bytes((self.node, address[0]), _REFUSAL_BYTES)
        raise world.connect_error or ConnectionRefusedError(f"nothing listens on {address}")


class Stream:
    """Stands for a TlsStream: bytes arrive in order, and only a reset loses any."""

    unsent_bytes, poll_interval_s = 0, 0.0
    hint = ""

    def __init__(self, process, identity):
        self.process = process
        self.identity = identity
        self.peer = None
        self.is_closed = self.is_accepted = self.is_idle = False
        self._on_data = self._on_lost = None
        # What arrived before `start_reading`; None marks the peer's close.
        self._unread = deque()
        self._handshake = process.create_future()
        self._last_arrival = 0.0
        self._lost_after = math.inf

    def deliver_event(self, callback, *arguments, delay_s=0.0):
        world, receiver = self.process.world, self.peer.process
        self.process.streams[self] = receiver.streams[self.peer] = None
        sent_at = max(world.now, world.blocked_until.get((self.process.node, receiver.node), 0))
        delay_s += world.latencies_s[self.process.node] + world.latencies_s[receiver.node]
        self._last_arrival = max(self._last_arrival, sent_at + delay_s + world.draw_delay(0.003))
        receiver.call_at(self._last_arrival, callback, *arguments)

    async def wait_until_ready(self):
        """The server then answers only after the ClientHello."""
        self.is_idle = True
        await asyncio.shield(self._handshake)
        self._count_bytes(_IDLE_BYTES)

    async def peek_client_hello(self):
        if self.peer.hint:
            await asyncio.shield(self._handshake)
            if self.peer.is_closed:
                raise ConnectionResetError("the client closed the connection before the handshake")
        return self.peer.hint.encode()

    async def complete_handshake(self):
        if self.peer.is_idle:
            await asyncio.shield(self._handshake)
        if not self.is_accepted:
            self._count_bytes(_HELLO_BYTES)
        elif not self.peer.is_closed:
            self._count_bytes(_HANDSHAKE_BYTES)
        self.deliver_event(self.peer.receive_identity, self.identity)
        if (identity := await asyncio.shield(self._handshake)) is None:
            raise ConnectionResetError("the peer closed the connection during the handshake")
        names = ("commonName", "organizationalUnitName", "serialNumber")
        return {"subject": [zip(names, identity, strict=True)]}

    def receive_identity(self, identity):
        if not self._handshake.done():
            self._handshake.set_result(identity)

    def start_reading(self, on_data, on_lost):
        self._on_data, self._on_lost = on_data, on_lost
        self.process.call_soon(self._read_data)

    def limit_unsent_bytes(self, byte_count):
        pass

    def read_statistics(self):
        return None

    def write_data(self, data):
        if not self.is_closed:
            self._count_bytes(len(data) + _FRAME_BYTES)
            self.deliver_event(self.peer.receive_data, bytes(data))

    def _count_bytes(self, byte_count):
        self.process.world.count_bytes((self.process.node, self.peer.process.node), byte_count)

    def receive_data(self, data):
        if data is None:
            self.receive_identity(None)
        if data is None or self.process.world.now <= self.peer._lost_after:
            self._unread.append(data)
            self._read_data()

    def _read_data(self):
        while self._on_data and self._unread and not self.is_closed:
            if (data := self._unread.popleft()) is None:
                self._on_lost("closed by the peer")
            else:
                self._on_data(memoryview(data))

    def close(self, notice_s=0.0):
        if self.peer and not self.is_closed:
            self.deliver_event(self.peer.receive_data, None, delay_s=notice_s)
        self.is_closed = True
        self.process.streams.pop(self, None)

    def reset(self, notice_s):
        """Lose a random suffix of the bytes in flight. The peer learns of the reset after `notice_s`."""
        if not self.is_closed:
            world = self.process.world
            self._lost_after = min(
                self._lost_after, world.random.uniform(world.now, max(world.now, self._last_arrival))
            )
            self.deliver_event(self.peer.receive_data, None, delay_s=notice_s)
            self.process.call_later(0, self.receive_data, None)
