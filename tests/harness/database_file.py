"""Locates the entries of a stopped etcd's database, which is a bbolt file."""

import struct
from collections.abc import Iterator

PAGE_SIZE = 4096
HEADER_SIZE = ELEMENT_SIZE = 16
BRANCH_PAGE_FLAG = 1
ROOT_OFFSET, TRANSACTION_ID_OFFSET = 32, 64  # In a meta page.


def _read_integer(content: bytes, offset: int) -> int:
    return int.from_bytes(content[offset:offset + 8], "little")


def _list_page_entries(content: bytes, offset: int) -> Iterator[tuple[bytes, bytes, int]]:
    flags, element_count = struct.unpack_from("<HH", content, offset + 8)
    for index in range(element_count):
        element = offset + HEADER_SIZE + ELEMENT_SIZE * index
        if flags == BRANCH_PAGE_FLAG:
            key_offset, key_size = struct.unpack_from("<II", content, element)
            start = element + key_offset + key_size
            yield content[start - key_size:start], b"", start
            yield from _list_page_entries(content, PAGE_SIZE * _read_integer(content, element + 8))
            continue
        is_bucket, key_offset, key_size, value_size = struct.unpack_from("<4I", content, element)
        start = element + key_offset + key_size
        if is_bucket:  # A small one follows its header.
            yield from _list_page_entries(
                content, PAGE_SIZE * _read_integer(content, start) or start + HEADER_SIZE)
        else:
            yield content[start - key_size:start], content[start:start + value_size], start


def list_entries(content: bytes) -> Iterator[tuple[bytes, bytes, int]]:
    """Yield each entry's key, value and the value's offset. That of a branch has no value."""
    meta_offset = max((0, PAGE_SIZE),
                      key=lambda offset: _read_integer(content, offset + TRANSACTION_ID_OFFSET))
    root_page_id = _read_integer(content, meta_offset + ROOT_OFFSET)
    return _list_page_entries(content, PAGE_SIZE * root_page_id)
