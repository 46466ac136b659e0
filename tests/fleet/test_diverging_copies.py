"""A client that resumes at another station's own copy of an answer compares the tokens."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import openai
import pytest

from api_support import start_proxy
from diverging_streams import format_first_stream, format_resumed_stream
from load_tool.api_client import ApiClient


@pytest.mark.parametrize("has_ticket", [True, False])
@pytest.mark.parametrize(("resumed_ids", "text"), [([1, 2, 3], "ab"), ([1, 7, 3], "a")])
def test_proxy_resumes_only_a_copy_that_has_its_tokens(resumed_ids, text, has_ticket):
    class Station(BaseHTTPRequestHandler):
        def send_body(self, status, content_type, body):
            self.send_response(status)
            self.send_header("Content-Type", content_type)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("X-Request-Id", "first")
            self.end_headers()
            self.wfile.write(body.encode())

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_body(200, "text/event-stream", format_first_stream())

        def do_GET(self):
            if self.path.endswith("/stream"):
                self.send_body(
                    200, "text/event-stream", format_resumed_stream(resumed_ids, has_ticket)
                )
            else:
                self.send_body(200, "application/json", json.dumps({"peers": []}))

    received_text, error_message = "", ""
    with ThreadingHTTPServer(("127.0.0.1", 0), Station) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with start_proxy(ApiClient(f"http://127.0.0.1:{server.server_port}", "key")) as client:
            try:
                for chunk in client.chat.completions.create(model="any", messages=[], stream=True):
                    received_text += chunk.choices[0].delta.content
            except openai.APIError as error:
                error_message = error.message
        server.shutdown()
    assert received_text == text
    assert ("different tokens at index 1" in error_message) == (text == "a")
