"""`codedlm store accept-loss` waits for the store, and for nothing else."""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from load_tool.station import get_binary_path


@pytest.mark.parametrize("final_state", ["impaired", "other_model"])
def test_command_ends_once_no_coordinator_is_recovering(final_state):
    pending_states = ["recovering", "recovering", final_state]
    # A voter counts as absent after 450 ms without a message, so either call can get a 503.
    refused_methods = {"GET", "POST"}

    class Handler(BaseHTTPRequestHandler):
        def send_json(self, document):
            status = 503 if self.command in refused_methods else 200
            refused_methods.discard(self.command)
            if status == 503:
                document = {"error": {"message": "only 2 of 3 voting coordinators are in contact"}}
            body = json.dumps(document).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            self.send_json({"accepted_loss": "1 revision"})

        def do_GET(self):
            if self.path.endswith("/revision"):
                self.send_json({"revision": 1})
                return
            states = ("ready", "unavailable", (pending_states or [final_state]).pop(0))
            self.send_json({"coordinators": [{"state": state} for state in states]})

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [get_binary_path(), "store", "accept-loss", "--api-key", "key"]
        command += ["--url", f"http://127.0.0.1:{server.server_port}"]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        finally:
            server.shutdown()
    assert "The store runs again" in result.stdout, result.stderr
    assert "codedlm cooperative sync" in result.stdout
    assert pending_states == []
