"""Compresses a list of MessagePack values by column, whatever their fields. No I/O.

Values of one shape form a table with a column for each scalar. A column with repeats is dictionary-coded, and
its codes are sorted by the earlier column that predicts them best, which turns a dependent field into runs.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain, islice
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

_COMPRESSION_LEVEL = 12
_MAX_TUPLE_LENGTH = 4
# Identifiers are joined from other fields with this.
_SEPARATOR = ":"
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_UNION, _MAP, _TUPLE, _LIST, _JOINED, _SCALAR = range(6)

Codes = NDArray[np.int64]


def encode_columns(values: list[Any]) -> bytes:
    strings: dict[str, int] = {}
    table = _encode_table(values, strings)
    is_digest = [bool(_DIGEST_PATTERN.fullmatch(text)) for text in strings]
    digests = bytes.fromhex("".join(text for text, flag in zip(strings, is_digest, strict=True) if flag))
    others = [None if flag else text for text, flag in zip(strings, is_digest, strict=True)]
    return msgspec.msgpack.encode((_compress_bytes(msgspec.msgpack.encode(others)), digests, table))


def decode_columns(content: bytes) -> list[Any]:
    others, digests, table = msgspec.msgpack.decode(content)
    texts = iter(digests.hex(" ", 32).split())
    strings = [
        next(texts) if text is None else text for text in msgspec.msgpack.decode(_decompress_bytes(others))
    ]
    return _decode_table(table, strings)


def _compress_bytes(content: bytes) -> bytes:
    return zstandard.compress(content, _COMPRESSION_LEVEL)


def _decompress_bytes(content: bytes) -> bytes:
    return zstandard.decompress(content)


def _encode_numbers(numbers: NDArray[Any]) -> list[bytes]:
    """Each byte of the numbers has its own distribution, and so its own stream. Zero streams are empty."""
    planes = numbers.view(np.uint8).reshape(-1, 8).T
    return [_compress_bytes(plane.tobytes()) if plane.any() else b"" for plane in planes]


def _decode_numbers(planes: list[bytes], count: int, dtype: str) -> NDArray[Any]:
    rows = np.zeros((count, 8), np.uint8)
    for index, plane in enumerate(planes):
        if plane:
            rows[:, index] = np.frombuffer(_decompress_bytes(plane), np.uint8)
    return rows.view(dtype).ravel()


def _encode_scalars(values: Sequence[Any], strings: dict[str, int]) -> list[Any]:
    kind = type(values[0])
    if kind is float:
        return ["float", len(values), _encode_numbers(np.array(values, "<f8"))]
    if kind is str:
        values = [strings.setdefault(text, len(strings)) for text in values]
    elif kind is not int or max(values) >> 63 > 0:
        return ["other", len(values), _compress_bytes(msgspec.msgpack.encode(values))]
    differences = np.diff(np.array(values, "<i8"), prepend=0)
    return [kind.__name__, len(values), _encode_numbers((differences << 1) ^ (differences >> 63))]


def _decode_scalars(encoded: list[Any], strings: list[str]) -> list[Any]:
    kind, count, content = encoded
    values: list[Any]
    if kind == "other":
        values = msgspec.msgpack.decode(_decompress_bytes(content))
    elif kind == "float":
        values = _decode_numbers(content, count, "<f8").tolist()
    else:
        zigzag = _decode_numbers(content, count, "<u8")
        values = np.cumsum((zigzag >> 1).astype(np.int64) ^ -(zigzag & 1).astype(np.int64)).tolist()
    return list(map(strings.__getitem__, values)) if kind == "str" else values


def _encode_scalar_columns(columns: list[Sequence[Any]], strings: dict[str, int]) -> list[Any]:
    encoded: list[Any] = []
    # column index -> the order that sorts its codes; the first entry is the order of the rows
    orders: dict[int, Codes] = {-1: np.arange(len(columns[0]))} if columns else {}
    for index, values in enumerate(columns):
        distinct = dict.fromkeys(values)
        if len(distinct) == 1 or 4 * len(distinct) > len(values):
            encoded.append([_encode_scalars(values[:1] if len(distinct) == 1 else values, strings)])
            continue
        numbering = {value: code for code, value in enumerate(distinct)}
        codes = np.fromiter(map(numbering.__getitem__, values), "<i8", len(values))
        context = min(orders, key=lambda other: np.count_nonzero(np.diff(codes[orders[other]])))
        encoded.append(
            [_encode_scalars(list(distinct), strings), context, _encode_numbers(codes[orders[context]])]
        )
        orders[index] = np.argsort(codes, kind="stable")
    return encoded


def _decode_scalar_columns(encoded: list[Any], row_count: int, strings: list[str]) -> Iterator[list[Any]]:
    orders: dict[int, Codes] = {-1: np.arange(row_count)}
    for index, (scalars, *coding) in enumerate(encoded):
        values = _decode_scalars(scalars, strings)
        if not coding:
            yield values * (row_count // len(values))
            continue
        codes = np.empty(row_count, np.int64)
        codes[orders[coding[0]]] = _decode_numbers(coding[1], row_count, "<i8")
        orders[index] = np.argsort(codes, kind="stable")
        yield list(map(values.__getitem__, codes.tolist()))


def _encode_table(values: Sequence[Any], strings: dict[str, int]) -> list[Any]:
    if not values:
        return []
    columns: list[Sequence[Any]] = []
    shape = _split_values(values, columns, strings)
    return [len(values), shape, _encode_scalar_columns(columns, strings)]


def _decode_table(table: list[Any], strings: list[str]) -> list[Any]:
    if not table:
        return []
    row_count, shape, columns = table
    return _join_values(shape, _decode_scalar_columns(columns, row_count, strings), strings)


def _get_variant(value: Any) -> object:
    if type(value) is dict:
        return str(value.get("type")), *value
    return type(value)


def _split_values(values: Sequence[Any], columns: list[Sequence[Any]], strings: dict[str, int]) -> list[Any]:
    """Append the scalar columns of `values` to `columns`, and return how to join them again."""
    first = values[0]
    variants = list(map(_get_variant if dict in set(map(type, values)) else type, values))
    if len(numbering := {variant: code for code, variant in enumerate(dict.fromkeys(variants))}) > 1:
        columns.append(codes := list(map(numbering.__getitem__, variants)))
        groups = defaultdict(list)
        for code, value in zip(codes, values, strict=True):
            groups[code].append(value)
        return [_UNION, [_encode_table(group, strings) for group in groups.values()]]
    if type(first) is dict and first:
        fields = zip(*map(dict.values, values), strict=True)
        return [_MAP, [_split_values(field, columns, strings) for field in fields], list(first)]
    if type(first) is list:
        lengths = list(map(len, values))
        if 0 < min(lengths) == max(lengths) <= _MAX_TUPLE_LENGTH:
            return [_TUPLE, [_split_values(item, columns, strings) for item in zip(*values, strict=True)]]
        columns.append(lengths)
        return [_LIST, _encode_table(list(chain.from_iterable(values)), strings)]
    if type(first) is dict:
        columns.append([None] * len(values))
        return [_MAP, [[_SCALAR]], []]
    if type(first) is str and _SEPARATOR in first:
        parts = [text.split(_SEPARATOR) for text in values]
        if len(set(map(len, parts))) == 1:
            columns.extend(zip(*parts, strict=True))
            return [_JOINED, [[_SCALAR]] * len(parts[0])]
    columns.append(values)
    return [_SCALAR]


def _join_values(shape: list[Any], columns: Iterator[list[Any]], strings: list[str]) -> list[Any]:
    kind = shape[0]
    if kind == _SCALAR:
        return next(columns)
    if kind == _UNION:
        groups = [iter(_decode_table(table, strings)) for table in shape[1]]
        return [next(groups[code]) for code in next(columns)]
    if kind == _LIST:
        items = iter(_decode_table(shape[1], strings))
        return [list(islice(items, length)) for length in next(columns)]
    rows = zip(*[_join_values(part, columns, strings) for part in shape[1]], strict=True)
    if kind == _MAP:
        return [dict(zip(shape[2], row, strict=False)) for row in rows]
    return list(map(list, rows)) if kind == _TUPLE else list(map(_SEPARATOR.join, rows))
