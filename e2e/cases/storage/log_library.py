"""Reads and damages the log and the sstables of a node; see docs/reference/file-formats.md."""
import collections
import glob
import os
import struct

PREAMBLE_SIZE, FRAME_HEADER_SIZE, TAG_SIZE = 16, 20, 8
FLAG_RESET, FLAG_SUPERSEDED_EPOCHS = 1 << 1, 1 << 9
STATE_FIELD_COUNT, REPLICA_COUNT = 17, 5
ROWS, CUSTOMER_HOLDS = 7, 11

Rewrite = collections.namedtuple("Rewrite", "path offset frame_size sequence group entry_count")


class Reader:
    def __init__(self, data):
        self.data, self.offset = data, 0

    def read_uint(self):
        value = shift = 0
        while True:
            byte, self.offset = self.data[self.offset], self.offset + 1
            value, shift = value | (byte & 0x7F) << shift, shift + 7
            if byte < 0x80:
                return value

    def skip_bytes(self):
        size = self.read_uint()
        self.offset += size


def list_sstables(store_directory, table):
    """Returns the paths of the files of table in the store's last checkpoint."""
    try:
        with open(os.path.join(store_directory, "MANIFEST-A"), "rb") as file:
            reader = Reader(file.read()[8:])
    except FileNotFoundError:
        return []
    paths = []
    for _ in range([reader.read_uint() for _ in range(5)][-1]):
        number, file_table, *_, range_count = (reader.read_uint() for _ in range(10))
        for _ in range(2 * range_count):
            reader.skip_bytes()
        reader.read_uint()
        if file_table == table:
            paths.append(os.path.join(store_directory, f"{number:06}.sst"))
    return paths


def invert_byte(path, offset):
    with open(path, "r+b") as file:
        content = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([content[0] ^ 0xFF]), offset)
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def list_segments(data_directory):
    return glob.glob(os.path.join(data_directory, "wal", "*.wal"))


def list_frames(path):
    """Yields the offset, size, sequence and payload of each record frame. It checks no checksum."""
    with open(path, "rb") as file:
        offset, previous_sequence = PREAMBLE_SIZE, None
        while len(start := os.pread(file.fileno(), FRAME_HEADER_SIZE, offset)) == FRAME_HEADER_SIZE:
            _, payload_size, padding_size, sequence = struct.unpack_from("<IIIQ", start)
            if previous_sequence is not None and sequence != previous_sequence + 1:
                return
            size = FRAME_HEADER_SIZE + payload_size + padding_size
            if previous_sequence is not None:
                yield offset, size, sequence, os.pread(file.fileno(), payload_size - TAG_SIZE, offset + FRAME_HEADER_SIZE + TAG_SIZE)
            offset, previous_sequence = offset + size, sequence


def list_rewrites(data_directory):
    """Returns the records that reset a group's log and have entries, oldest first. It includes those of released segments."""
    rewrites = []
    for path in list_segments(data_directory):
        try:
            for offset, size, sequence, payload in list_frames(path):
                reader = Reader(payload)
                while reader.offset < len(payload):
                    group, flags = reader.read_uint(), reader.read_uint()
                    for _ in range(STATE_FIELD_COUNT + (REPLICA_COUNT if flags & FLAG_SUPERSEDED_EPOCHS else 0) + 1):
                        reader.read_uint()
                    for _ in range(entry_count := reader.read_uint()):
                        reader.read_uint()
                        reader.skip_bytes()
                    if flags & FLAG_RESET and entry_count:
                        rewrites.append(Rewrite(path, offset, size, sequence, group, entry_count))
        except (IndexError, OSError):  # The frame is torn, or a running node has reused or removed the file.
            pass
    return sorted(rewrites, key=lambda rewrite: rewrite.sequence)
