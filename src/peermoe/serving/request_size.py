"""Counts the elements of a JSON body without decoding it. msgspec checks a list's length only at its end."""

import numpy as np

_CHUNK_BYTES = 256 << 10
_UNSTRUCTURED_BYTES = bytes(set(range(256)) - set(b'"[]{},'))
_DEPTH_STEPS = np.array([(byte in b"[{") - (byte in b"]}") for byte in range(256)], np.int8)


def exceeds_element_count(content: bytes | bytearray, max_count: int) -> bool:
    """Whether the fields of the JSON object `content` together have over `max_count` elements."""
    if content.count(b",") < max_count:
        return False
    symbols = content.replace(b"\\\\", b"").replace(b'\\"', b"").translate(None, _UNSTRUCTURED_BYTES)
    count, depth, starts_in_string = 1, 0, False
    for start in range(0, len(symbols), _CHUNK_BYTES):
        chunk = np.frombuffer(symbols[start : start + _CHUNK_BYTES], np.uint8)
        is_in_string = np.logical_xor.accumulate(chunk == ord('"')) ^ starts_in_string
        chunk, starts_in_string = chunk * ~is_in_string, bool(is_in_string[-1])
        depths = depth + _DEPTH_STEPS[chunk].cumsum()
        count, depth = count + int(np.count_nonzero((chunk == ord(",")) & (depths <= 2))), int(depths[-1])
        if count > max_count:
            return True
    return False
