"""The part of HTTP/2 that is needed to start many requests on one connection. It reads and discards all responses."""
import struct
import threading
from contextlib import suppress

from case_library import Cluster

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
INITIAL_WINDOW_SIZE, CANCEL, MAX_WINDOW_SIZE = 4, 8, 2**31 - 1


def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3) + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def encode_field(name: str, value: str) -> bytes:
    """Returns an HPACK literal. Both strings must be shorter than 127 bytes."""
    return bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode()


class Http2Connection:
    def __init__(self, cluster: Cluster, node: str) -> None:
        self.socket, self.lock = cluster.exit_stack.enter_context(cluster.open_socket(node)), threading.Lock()
        self.socket.settimeout(None)
        self.common_fields = encode_field(":scheme", "http") + encode_field(":authority", "localhost") + encode_field("authorization", f"Bearer {cluster.token}")
        self.next_stream_id, self.response_count, self.received_size, self.is_closed = 1, 0, 0, False
        self.send_bytes(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, MAX_WINDOW_SIZE))
                        + encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", MAX_WINDOW_SIZE - 65_535)))
        threading.Thread(target=self.read_frames, daemon=True).start()

    def send_bytes(self, data: bytes) -> None:
        with self.lock, suppress(OSError):
            self.socket.sendall(data)

    def start_requests(self, method: str, paths: list[str]) -> range:
        """Sends requests without a body, and returns their stream IDs."""
        stream_ids = range(self.next_stream_id, self.next_stream_id + 2 * len(paths), 2)
        self.next_stream_id = stream_ids.stop
        self.send_bytes(b"".join(encode_frame(HEADERS, END_STREAM | END_HEADERS, stream_id, encode_field(":method", method) + encode_field(":path", path) + self.common_fields)
                                 for stream_id, path in zip(stream_ids, paths)))
        return stream_ids

    def reset_streams(self, stream_ids: range) -> None:
        self.send_bytes(b"".join(encode_frame(RST_STREAM, 0, stream_id, struct.pack(">I", CANCEL)) for stream_id in stream_ids))

    def read_frames(self) -> None:
        with suppress(OSError, ValueError), self.socket.makefile("rb", 1 << 20) as reader:
            while len(header := reader.read(9)) == 9:
                payload, frame_type, flags = reader.read(int.from_bytes(header[:3])), header[3], header[4]
                self.received_size += len(payload)
                if frame_type in (SETTINGS, PING) and not flags & ACK:
                    self.send_bytes(encode_frame(frame_type, ACK, 0, payload if frame_type == PING else b""))
                elif frame_type == RST_STREAM or frame_type in (DATA, HEADERS) and flags & END_STREAM:
                    self.response_count += 1
        self.is_closed = True
