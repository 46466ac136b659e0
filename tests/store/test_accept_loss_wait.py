"""`codedlm store accept-loss` waits for the store, and for nothing else."""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from load_tool.station import get_binary_path


@pytest.mark.parametrize("final_state", ["impaired", "other_model", "recovering"])
@pytest.mark.parametrize("disk_code", ["disk_error", "disk_full"])
def test_command_ends_once_no_coordinator_can_recover(final_state, disk_code):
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
            second_state = "ready" if final_state == "recovering" else "unavailable"
            states = ("ready", second_state, (pending_states or [final_state]).pop(0))
            coordinators = [
                {"id": index, "board": f"coordinator-{index}", "state": state, "reason": "copying"}
                for index, state in enumerate(states)
            ]
            disk_error = {"code": disk_code, "node": "coordinator-2"}
            reasons = [] if pending_states else [disk_error]
            self.send_json({"coordinators": coordinators, "health_reasons": reasons})

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [get_binary_path(), "store", "accept-loss", "--api-key", "key"]
        command += ["--url", f"http://127.0.0.1:{server.server_port}"]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        finally:
            server.shutdown()
    assert "The store runs again" in result.stdout, result.stderr
    assert result.stdout.index("codedlm station update") < result.stdout.index("cooperative sync")
    assert result.stdout.index("codedlm cooperative sync") < result.stdout.index("runs again")
    assert result.stderr.count("coordinator 2: copying") == 1
    assert ("coordinator 2: it cannot write" in result.stdout) == (final_state == "recovering")
    assert pending_states == []
