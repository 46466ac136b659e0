"""A board or a station that is too old gets an error that names it and the step."""

import os
import re
import shutil
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from board_network import APPROVAL, COORDINATOR_HOSTS, ONE_DEVICE, STATION, requires_root

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import run_command

pytestmark = requires_root

ETCD_PROGRAM = shutil.which("etcd")


def test_board_with_an_older_etcd_becomes_no_coordinator(network, monkeypatch):
    def set_etcd_version(version):
        """Boards that start from now on run the installed etcd, which reports `version`."""
        program = network.directory / f"etcd-{version}/etcd"
        program.parent.mkdir()
        program.write_text(
            f'#!/bin/sh\n[ "$1" = --version ] && exec echo etcd Version: {version}\n'
            f'exec {ETCD_PROGRAM} "$@"\n'
        )
        program.chmod(0o755)
        monkeypatch.setenv("PATH", str(program.parent), prepend=os.pathsep)

    def check_refusal(*arguments):
        with pytest.raises(LoadToolError, match=r"board spare cannot become.*install etcd 3\.5"):
            network.run_on_station(*arguments)

    set_etcd_version("3.5.16")
    coordinators = network.set_up_minimal_station(3)
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.run_on_station("board", "spare", "spare", "--secured", "--yes")
    assert network.fetch_boards()["spares"][0]["coordinators"] == [0, 1, 2]

    set_etcd_version("3.4.23")
    spare.switch_on()
    wait_until(
        lambda: network.fetch_boards()["spares"][0]["coordinators"] == [],
        "the spare may take over no coordinator",
    )
    check_refusal("board", "spare", "spare", "--secured", "--yes")
    coordinators[2].break_down()
    network.wait_for_states({"coordinator-2": "unavailable"})
    check_refusal(*APPROVAL, 2)
    coordinators[1].break_down()
    wait_until(
        lambda: network.connect_client().fetch_json("/v1/status")["margin"]["coordinators"] == -1,
        "the store has no majority",
    )
    check_refusal(*APPROVAL, 2)
    assert not (spare.directory / "coordinator").exists()


def encode_field(number, content):
    """Returns a length-delimited protobuf field of less than 16 KiB."""
    return bytes([number << 3 | 2, len(content) & 0x7F | 0x80, len(content) >> 7]) + content


def report_without_config_digest(board, stop_event):
    """Acts as the agent of release 0.4.0 on `board`. Returns its installation count."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(board.directory / "certificate.pem", board.directory / "key.pem")
    node_field, installation_count = b"", 0
    while not stop_event.wait(0.2):
        connection = HTTPSConnection("127.0.0.1", 7400, context=context, timeout=5)
        with suppress(OSError):
            body = encode_field(1, board.serial.encode()) + node_field
            connection.request("POST", "/v1/enrollment", body)
            pattern = rb"(?s)certificate\.pem\x12..(-----BEGIN.*?END CERTIFICATE-----\n)"
            if match := re.search(pattern, connection.getresponse().read()):
                node_field = encode_field(2, encode_field(1, match[1]))
                installation_count += 1
        connection.close()
    return installation_count


def test_coordinator_of_an_unsupported_release_is_installed_once_and_named(network):
    network.create_station(*ONE_DEVICE, coordinator_count=1)
    network.add_board("device").switch_on()
    board = network.add_board("old").switch_on()
    board.wait_for_log("is blank")
    board.switch_off()
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        installation_count = executor.submit(report_without_config_digest, board, stop_event)
        try:
            with pytest.raises(LoadToolError, match=r"board old at .* before 0\.5\.0; install"):
                network.run_on_station(
                    *("station", "setup", "--yes", "--coordinator-boards", "old"),
                    *("--timeout-seconds", 30),
                )
        finally:
            stop_event.set()
    assert installation_count.result() == 1


class MissingRouteHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_error(404)


def test_station_of_an_unsupported_release_gets_the_steps_of_its_upgrade(network):
    network.create_station(*ONE_DEVICE)
    network.run_on_station("enroll")
    run_command("ip", "address", "add", f"{COORDINATOR_HOSTS[0]}/24", "dev", "switch")
    directory = network.directory / STATION / "coordinator-0"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "https-chain.pem", directory / "key.pem")
    with HTTPServer((COORDINATOR_HOSTS[0], 8443), MissingRouteHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            with pytest.raises(LoadToolError, match=f"{COORDINATOR_HOSTS[0]}.*stop the nodes"):
                network.run_on_station("station", "export")
        finally:
            server.shutdown()
