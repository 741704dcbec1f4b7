import asyncio
import ctypes
import platform

import psutil
import pytest

from peermoe.runtime import process


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has malloc_trim")
async def test_freed_blocks_below_the_top_of_the_heap_are_returned(monkeypatch):
    monkeypatch.setattr(process, "_HEAP_TRIM_PERIOD_S", 0)
    blocks = [bytes([index % 256]) * 100_000 for index in range(1000)]
    blocks = blocks[::-20]
    peak_bytes = psutil.Process().memory_info().rss
    task = asyncio.create_task(process._trim_heap_periodically())
    for _ in range(3):
        await asyncio.sleep(0)
    task.cancel()
    assert psutil.Process().memory_info().rss < peak_bytes - 50e6


@pytest.mark.skipif(not hasattr(ctypes.CDLL(None), "mallinfo2"), reason="only glibc 2.33 has mallinfo2")
async def test_only_freed_blocks_beyond_the_spare_bytes_are_returned(monkeypatch):
    monkeypatch.setattr(process, "_HEAP_TRIM_PERIOD_S", 0)
    task, returned_bytes = asyncio.create_task(process._trim_heap_periodically()), []
    for block_count in (0, 100, 1000):
        blocks = [bytes([index % 256]) * 100_000 for index in range(block_count)][::-20]
        peak_bytes = psutil.Process().memory_info().rss
        for _ in range(3):
            await asyncio.sleep(0)
        returned_bytes.append(peak_bytes - psutil.Process().memory_info().rss)
    task.cancel()
    assert blocks and returned_bytes[1] < 5e6 and returned_bytes[2] > 50e6
