"""One end of a TCP throughput measurement: `link_probe.py send|receive RECEIVER_ADDRESS`.

The sender prints the bytes per second that arrived.
"""

import socket
import sys
import time

PORT = 7499
DURATION_S = 2
TIMEOUT_S = 10
CHUNK_BYTES = 1 << 20


def send_stream(address: str) -> float:
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            connection = socket.create_connection((address, PORT), TIMEOUT_S)
            break
        except OSError as error:
            if time.monotonic() > deadline:
                raise OSError(f"nothing listens on {address}:{PORT}: {error}") from error
            time.sleep(0.05)
    with connection:
        chunk, end_time = bytes(CHUNK_BYTES), time.monotonic() + DURATION_S
        while time.monotonic() < end_time:
            connection.sendall(chunk)
        connection.shutdown(socket.SHUT_WR)
        with connection.makefile() as reply:
            return float(reply.read())


def receive_stream(address: str, accept_timeout_s: float | None = TIMEOUT_S) -> None:
    with socket.create_server((address, PORT)) as server:
        server.settimeout(accept_timeout_s)
        with server.accept()[0] as connection:
            buffer, byte_count, start_time = bytearray(CHUNK_BYTES), 0, time.monotonic()
            while received_count := connection.recv_into(buffer):
                byte_count += received_count
            connection.sendall(str(byte_count / (time.monotonic() - start_time)).encode())


if __name__ == "__main__":
    if sys.argv[1] == "send":
        print(send_stream(sys.argv[2]))
    else:
        receive_stream(sys.argv[2])
