"""One end of a TCP throughput measurement: `link_probe.py send|receive RECEIVER_ADDRESS`.

The receiver prints bytes per second. Each end runs in the network namespace of a node.
"""

import socket
import sys
import time

PORT = 7499
DURATION_S = 2
TIMEOUT_S = 10
CHUNK_BYTES = 1 << 20


def send_stream(address: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            connection = socket.create_connection((address, PORT), TIMEOUT_S)
            break
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)
    with connection:
        chunk, end_time = bytes(CHUNK_BYTES), time.monotonic() + DURATION_S
        while time.monotonic() < end_time:
            connection.sendall(chunk)


def receive_stream(address: str) -> float:
    with socket.create_server((address, PORT)) as server:
        server.settimeout(TIMEOUT_S)
        with server.accept()[0] as connection:
            buffer, byte_count, start_time = bytearray(CHUNK_BYTES), 0, time.monotonic()
            while received_count := connection.recv_into(buffer):
                byte_count += received_count
            return byte_count / (time.monotonic() - start_time)


if __name__ == "__main__":
    if sys.argv[1] == "send":
        send_stream(sys.argv[2])
    else:
        print(receive_stream(sys.argv[2]))
