"""`board approve` reports a running store only if a coordinator can read it."""

import json
import ssl
import threading
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_outdated_directory import APPROVAL

from load_tool.station import run_command

pytestmark = requires_root


def start_former_coordinator(network, spare):
    """Mocks coordinator 0 of version 0.2.0, in whose status other_model hides a missing store."""

    class StatusHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            is_approved = (spare.directory / "coordinator").exists()
            states = ["other_model", "other_model" if is_approved else "unavailable", "unavailable"]
            status = {
                "coordinator_id": 0,
                "code": {"n": 1, "k": 1, "f": 0},
                "coordinators": [
                    {"id": index, "state": state, "version": "0.2.0"}
                    for index, state in enumerate(states)
                ],
            }
            is_status = self.path == "/v1/status"
            body = json.dumps(status if is_status else {}).encode()
            self.send_response(200 if is_status else 503)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    run_command("ip", "address", "add", f"{COORDINATOR_HOSTS[0]}/24", "dev", "switch")
    directory = network.directory / STATION / "coordinator-0"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    server = ThreadingTCPServer((COORDINATOR_HOSTS[0], 8443), StatusHandler)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    network.stack.enter_context(server)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    network.stack.callback(server.shutdown)


def test_first_approval_does_not_report_a_running_store(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0)
    spare = network.add_board("spare").switch_on()
    spare.wait_for_log("is blank")
    start_former_coordinator(network, spare)
    assert "The store also needs coordinator 2" in network.run_on_station(*APPROVAL, 1)
