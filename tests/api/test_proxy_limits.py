"""`codedlm proxy` and `codedlm ask` with unusual requests, and with coordinators that misbehave."""

import json
import os
import resource
import signal
import ssl
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import pairwise
from pathlib import Path
from threading import Event, Semaphore, Thread

import pytest

from clock_offset import make_clock_launcher
from load_tool.api_client import ApiClient
from load_tool.errors import LoadToolError
from load_tool.station import get_binary_path, run_command

TIMEOUT_S = 120


class CoordinatorHandler(BaseHTTPRequestHandler):
    """Answers GET and DELETE with 200, and other methods as `server.handle_call` decides."""

    request_id = None
    is_final = False
    is_stream = False
    response_body = b"{}"

    def send_status(self, status):
        self.send_response(status)
        if self.request_id:
            self.send_header("X-Request-Id", self.request_id)
        if self.is_stream:
            self.send_header("Content-Type", "text/event-stream")
        if self.is_final:
            self.send_header("X-Should-Retry", "false")
        self.send_header("Content-Length", str(len(self.response_body)))
        self.end_headers()
        self.wfile.write(self.response_body)

    def do_GET(self):
        if self.path == "/v1/revision":
            self.response_body = b'{"revision": 0}'
        self.send_status(next(self.server.get_statuses, 200))

    def do_POST(self):
        self.body = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_status(self.server.handle_call(self))

    def do_DELETE(self):
        self.do_GET()

    def do_TRACE(self):
        self.do_POST()


class CoordinatorServer(ThreadingHTTPServer):
    request_queue_size = 1024


@pytest.fixture
def cleanups():
    with ExitStack() as stack:
        yield stack


def start_coordinator(cleanups, handle_call, certificate_file=None, status_refusal_count=0):
    """Returns the URL."""
    server = cleanups.enter_context(CoordinatorServer(("127.0.0.1", 0), CoordinatorHandler))
    server.handle_call = handle_call
    server.get_statuses = iter([503] * status_refusal_count)
    if certificate_file:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate_file, certificate_file.with_suffix(".key"))
        server.socket = context.wrap_socket(server.socket, server_side=True)
    Thread(target=server.serve_forever).start()
    cleanups.callback(server.shutdown)
    return f"http{'s' if certificate_file else ''}://127.0.0.1:{server.server_port}"


def start_proxy_process(cleanups, url, *arguments, launcher=()):
    """Returns the process and its URL."""
    command = [*launcher, get_binary_path(), "proxy", "--url", url, "--api-key=k", "--port=0"]
    proxy = cleanups.enter_context(subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE))
    cleanups.callback(proxy.kill)
    return proxy, proxy.stdout.readline().split()[-1].decode().removesuffix("/v1")


def send_call(url, method="POST", path="/v1/completions", body=b"{}", key="k"):
    with ApiClient(url, key).send_request(method, path, body, timeout_s=TIMEOUT_S) as response:
        return response.status


def test_trace_request_with_a_body_gets_the_stations_response(cleanups):
    _, url = start_proxy_process(cleanups, start_coordinator(cleanups, lambda _: 405))
    assert send_call(url, "TRACE", "/") == 405


def check_open_request_limit(cleanups, descriptor_count, expected_count):
    call_count = expected_count + 64
    launcher = ["prlimit", f"--nofile={descriptor_count}"]
    may_respond = Event()
    coordinator = start_coordinator(cleanups, lambda _: may_respond.wait(TIMEOUT_S) and 200)
    proxy, url = start_proxy_process(cleanups, coordinator, launcher=launcher)
    with ThreadPoolExecutor(call_count) as pool:
        calls = [pool.submit(send_call, url) for _ in range(call_count)]
        try:
            for _ in zip(range(64), as_completed(calls), strict=False):
                pass
        finally:
            may_respond.set()
    assert Counter(call.result() for call in calls) == {200: expected_count, 429: 64}
    assert proxy.poll() is None


@pytest.mark.parametrize("path", ["/tokenize", "/v1/messages/count_tokens"])
def test_token_count_is_retried(cleanups, path):
    statuses = iter([503, 503, 200])
    _, url = start_proxy_process(cleanups, start_coordinator(cleanups, lambda _: next(statuses)))
    assert send_call(url, path=path) == 200


def test_upload_may_take_longer_than_the_timeout_of_one_step(cleanups, monkeypatch):
    def read_slowly(handler):
        """Emulates a link of about 7 Mbit/s."""
        remaining_size = int(handler.headers["Content-Length"])
        while remaining_size > 0 and (block := handler.rfile.read(min(remaining_size, 50_000))):
            remaining_size -= len(block)
            time.sleep(0.06)
        handler.send_status(200)

    monkeypatch.setattr(CoordinatorHandler, "do_POST", read_slowly)
    _, url = start_proxy_process(cleanups, start_coordinator(cleanups, None), "--retry-seconds=0")
    assert send_call(url, path="/v1/files", body=b" " * (8 << 20)) == 200


def test_low_descriptor_limit_lowers_the_number_of_open_requests(cleanups):
    check_open_request_limit(cleanups, descriptor_count=256, expected_count=16)


def test_default_descriptor_limit_of_linux_allows_256_open_requests(cleanups):
    check_open_request_limit(cleanups, descriptor_count=4096, expected_count=256)


@contextmanager
def limit_address_space(process, free_bytes):
    page_count = int(Path(f"/proc/{process.pid}/statm").read_text().split()[0])
    limits = resource.prlimit(process.pid, resource.RLIMIT_AS)
    limit_bytes = page_count * resource.getpagesize() + free_bytes
    resource.prlimit(process.pid, resource.RLIMIT_AS, (limit_bytes, limits[1]))
    yield
    resource.prlimit(process.pid, resource.RLIMIT_AS, limits)


@pytest.mark.usefixtures("unsanitized_binary")
def test_failed_thread_creation_refuses_only_its_call(cleanups):
    has_call, may_respond = Event(), Event()

    def hold_call(_):
        has_call.set()
        return may_respond.wait(TIMEOUT_S) and 200

    # Each thread's stack has this size, so the limit below leaves space only for the heap.
    launcher = ["prlimit", f"--stack={256 << 20}"]
    coordinator = start_coordinator(cleanups, hold_call)
    proxy, url = start_proxy_process(cleanups, coordinator, launcher=launcher)
    with ThreadPoolExecutor(1) as pool:
        open_call = pool.submit(send_call, url)
        try:
            assert has_call.wait(TIMEOUT_S)
            with limit_address_space(proxy, 200 << 20):
                assert send_call(url) == 429
        finally:
            may_respond.set()
    assert open_call.result() == 200
    assert send_call(url) == 200


@pytest.mark.usefixtures("unsanitized_binary")
def test_failed_allocation_ends_only_its_call(cleanups):
    def send_large_response(call):
        if call.body == b"large":
            memory_limit.enter_context(limit_address_space(proxy, 16 << 20))
            call.response_body = bytes(60 << 20)
        return 200

    proxy, url = start_proxy_process(cleanups, start_coordinator(cleanups, send_large_response))
    with ExitStack() as memory_limit:
        assert send_call(url, body=b"large") == 503
    assert send_call(url) == 200


@pytest.mark.usefixtures("unsanitized_binary")
def test_threads_leave_address_space_for_requests(cleanups):
    may_respond, arrivals = Event(), Semaphore(0)

    def hold_call(_):
        arrivals.release()
        return may_respond.wait(TIMEOUT_S) and 200

    launcher = ["prlimit", f"--as={256 << 20}", f"--stack={1 << 20}"]
    coordinator = start_coordinator(cleanups, hold_call)
    _, url = start_proxy_process(cleanups, coordinator, launcher=launcher)
    with ThreadPoolExecutor(257) as pool:
        calls = []

        def start_call(body):
            calls.append(pool.submit(send_call, url, body=body))
            calls[-1].add_done_callback(lambda _: arrivals.release())
            assert arrivals.acquire(timeout=TIMEOUT_S)

        try:
            while not any(call.done() for call in calls):
                start_call(b"{}")
            start_call(b" " * (2 << 20))
        finally:
            may_respond.set()
    assert {call.result() for call in calls} == {200, 429}


@pytest.mark.usefixtures("unsanitized_binary")
def test_nested_arrays_take_no_more_memory_than_their_text(cleanups):
    proxy, url = start_proxy_process(cleanups, start_coordinator(cleanups, lambda _: 401))
    body = b'{"metadata":[%s0]}' % ((b"[" * 20 + b"0" + b"]" * 20 + b",") * 49_000)
    assert send_call(url, body=body) == 401
    peak_kibibytes = Path(f"/proc/{proxy.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    assert int(peak_kibibytes) < 50 << 10  # The parsed body alone has 58 MiB.


def test_bodies_of_waiting_calls_count_against_their_key(cleanups):
    may_respond, arrivals = Event(), Semaphore(0)

    def hold_call(_):
        arrivals.release()
        return may_respond.wait(TIMEOUT_S) and 200

    _, url = start_proxy_process(cleanups, start_coordinator(cleanups, hold_call))
    with ThreadPoolExecutor(8) as pool:
        calls = [pool.submit(send_call, url, body=b" " * (2 << 20)) for _ in range(8)]
        try:
            assert all(arrivals.acquire(timeout=TIMEOUT_S) for _ in calls)
            assert send_call(url, body=b" " * 70_000) == 429
        finally:
            may_respond.set()
    assert [call.result() for call in calls] == [200] * 8


def test_slow_refusals_end_after_the_retry_time(cleanups):
    def refuse_slowly(_):
        time.sleep(1.5)  # A waiting client probes /healthz after 1 s.
        return 503

    coordinator = start_coordinator(cleanups, refuse_slowly)
    _, url = start_proxy_process(cleanups, coordinator, "--retry-seconds=2")
    assert send_call(url) == 503
    command = [get_binary_path(), "ask", "--url", coordinator, "--api-key=k", "--retry-seconds=2"]
    assert subprocess.run([*command, "Hi"], timeout=TIMEOUT_S).returncode == 1


@pytest.mark.parametrize("path", ["/v1/completions/", "/v1/chat/completions/"])
def test_submission_with_a_final_slash_is_retried_with_one_key(cleanups, path):
    keys = []

    def refuse_twice(call):
        keys.append(call.headers["Idempotency-Key"])
        return 503 if len(keys) < 3 else 200

    _, url = start_proxy_process(cleanups, start_coordinator(cleanups, refuse_twice))
    assert send_call(url, path=path, body=b'{"stream": true}') == 200
    assert keys[0] is not None and keys == [keys[0]] * 3


def test_ask_waits_for_the_only_coordinator_that_it_was_given(cleanups):
    coordinator = start_coordinator(cleanups, lambda _: 400, status_refusal_count=2)
    with pytest.raises(LoadToolError, match="HTTP 400"):
        run_command(get_binary_path(), "ask", "--url", coordinator, "--api-key=k", "Hi")


def start_ask(cleanups, url):
    command = [get_binary_path(), "ask", "--url", url, "--api-key=k", "Hi"]
    ask = cleanups.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
    cleanups.callback(ask.kill)
    return ask


def test_ask_cancels_a_request_that_is_acknowledged_after_the_interruption(cleanups):
    has_call, may_respond = Event(), Event()

    def acknowledge_late(call):
        has_call.set()
        call.request_id, call.is_stream = "late", True
        return may_respond.wait(TIMEOUT_S) and 200

    ask = start_ask(cleanups, start_coordinator(cleanups, acknowledge_late))
    cleanups.callback(may_respond.set)
    assert has_call.wait(TIMEOUT_S)
    ask.send_signal(signal.SIGINT)
    assert "waiting for the request's id" in ask.stderr.readline()
    may_respond.set()
    # This message follows a successful DELETE.
    assert "interrupted; the answer is incomplete" in ask.stderr.read()
    assert ask.wait() == 1


def test_interrupted_ask_does_not_repeat_a_submission_that_got_only_429(cleanups):
    has_call, may_respond = Event(), Event()
    calls = []

    def refuse_late(call):
        calls.append(call)
        has_call.set()
        return may_respond.wait(TIMEOUT_S) and 429

    ask = start_ask(cleanups, start_coordinator(cleanups, refuse_late))
    cleanups.callback(may_respond.set)
    assert has_call.wait(TIMEOUT_S)
    ask.send_signal(signal.SIGINT)
    assert "waiting for the request's id" in ask.stderr.readline()
    may_respond.set()
    assert "interrupted before the request was accepted" in ask.stderr.read()
    assert len(calls) == 1


def test_key_is_printed_although_its_first_response_is_lost(cleanups, launch_station):
    replica = launch_station("--devices", 4, "-k", 2, "-f", 1).replicas[0]

    def lose_response(call):
        names = ("X-Key-Nonce", "X-Expected-Revision", "Idempotency-Key")
        headers = {name: call.headers[name] for name in names if name in call.headers}
        with replica.send_request("POST", call.path, call.body, headers=headers) as response:
            assert response.status == 200
        return 503

    urls = f"{start_coordinator(cleanups, lose_response)},{replica.url}"
    location = ["--url", urls, "--api-key", replica.api_key]
    keys = [run_command(get_binary_path(), "key", "create", "ada", *location).strip()]
    _, url = start_proxy_process(cleanups, urls)
    keys.append(
        ApiClient(url, replica.api_key).fetch_json("/v1/keys", "POST", {"user": "bo"})["key"]
    )
    assert keys[0] != keys[1]
    for key in keys:
        assert ApiClient(replica.url, key).fetch_json("/v1/requests")["data"] == []


def test_repeated_nonce_does_not_restore_a_revoked_key(launch_station):
    replica = launch_station("--devices", 4, "-k", 2, "-f", 1).replicas[0]
    keys = set()
    for nonce in "abab":
        headers = {"X-Key-Nonce": nonce}
        with replica.send_request("POST", "/v1/keys", {"user": "ada"}, headers) as response:
            keys.add(json.load(response)["key"])
        replica.fetch_json("/v1/keys/ada", "DELETE")
    assert len(keys) == 4


def test_acknowledged_call_gets_a_new_retry_time(cleanups):
    statuses = iter([503, 503, 200])

    def acknowledge_and_fail(call):
        call.request_id = "r"
        time.sleep(1.2)
        return next(statuses)

    coordinator = start_coordinator(cleanups, acknowledge_and_fail)
    _, url = start_proxy_process(cleanups, coordinator, "--retry-seconds=1")
    assert send_call(url) == 200


def test_final_410_is_not_retried_beside_a_failing_coordinator(cleanups):
    calls = []

    def send_final_status(call):
        calls.append(call)
        return 410

    urls = [start_coordinator(cleanups, handler) for handler in (send_final_status, lambda _: 503)]
    _, url = start_proxy_process(cleanups, ",".join(urls), "--retry-seconds=2")
    assert send_call(url) == 410
    assert len(calls) == 1


def test_coordinator_with_an_expired_certificate_is_skipped(cleanups, tmp_path):
    urls, certificates = [], [tmp_path / "expired.pem", tmp_path / "valid.pem"]
    for certificate, offset_days in zip(certificates, [-9, -1], strict=True):
        run_command(
            *make_clock_launcher(days=offset_days),
            *("openssl", "req", "-x509", "-days", 5, "-nodes"),
            *("-newkey", "ed25519", "-keyout", certificate.with_suffix(".key")),
            *("-subj", f"/CN={certificate.stem}", "-addext", "subjectAltName=IP:127.0.0.1"),
            *("-out", certificate),
        )
        urls.append(start_coordinator(cleanups, lambda _: 200, certificate))
    ca_file = tmp_path / "ca.pem"
    ca_file.write_text("".join(certificate.read_text() for certificate in certificates))
    _, url = start_proxy_process(cleanups, ",".join(urls), "--ca-file", ca_file)
    assert send_call(url) == 200
    command = [get_binary_path(), "key", "revoke", "ada", "--api-key=k", "--ca-file", ca_file]
    run_command(*command, "--url", ",".join(urls))
    with pytest.raises(LoadToolError, match="certificate has expired"):
        run_command(*command, "--url", urls[0])


def call_over_a_connection_that_dies():
    """Changes the firewall, so it runs in a network namespace of its own."""
    client_ports = []

    def drop_first_connection(call):
        client_ports.append(call.client_address[1])
        if len(client_ports) == 1:
            rules = [f"tcp {field} {client_ports[0]} drop" for field in ("sport", "dport")]
            chain = f"chain input {{ type filter hook input priority 0; {'; '.join(rules)}; }}"
            run_command("nft", "-f", "-", input_text=f"table ip outage {{\n{chain}\n}}\n")
        return 200

    run_command("ip", "link", "set", "lo", "up")
    with ExitStack() as stack:
        _, url = start_proxy_process(stack, start_coordinator(stack, drop_first_connection))
        assert send_call(url) == 200
    assert len(client_ports) >= 2


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")
def test_call_is_sent_again_if_its_connection_dies_without_a_reset():
    program = f"import {__name__}; {__name__}.call_over_a_connection_that_dies()"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run(["unshare", "--net", sys.executable, "-c", program], env=environment, check=True)


def test_home_station_does_not_end_a_stream_that_only_a_peer_knows(cleanups, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    peer_statuses = iter([503, 200])

    def send_events(handler, status, events):
        handler.request_id, handler.is_stream = "1" if status == 200 else None, True
        handler.response_body = events
        return status

    def handle_get(handler):
        if handler.path == "/v1/peers":
            peer = {"name": "south", "urls": [peer_url], "accepts_key": True}
            handler.response_body = json.dumps({"peers": [peer]}).encode()
        if not handler.path.endswith("/stream"):
            return handler.send_status(200)
        if not peer_url.endswith(f":{handler.server.server_port}"):
            return handler.send_status(404)
        return handler.send_status(send_events(handler, next(peer_statuses), b"data: [DONE]\n\n"))

    monkeypatch.setattr(CoordinatorHandler, "do_GET", handle_get)
    peer_url = start_coordinator(
        cleanups, lambda call: send_events(call, 200, b"id: 1\ndata: {}\n\n")
    )
    _, url = start_proxy_process(cleanups, start_coordinator(cleanups, lambda _: 503))
    with ApiClient(url, "k").send_request("POST", "/v1/completions", {"stream": True}) as response:
        assert response.read().endswith(b"data: [DONE]\n\n")


def test_waiting_calls_share_their_probes(cleanups, monkeypatch):
    probe_times, is_released = [], Event()

    def handle_get(handler):
        if handler.path == "/healthz":
            probe_times.append(time.monotonic())
        if len(probe_times) == 5:
            is_released.set()
        handler.send_status(200)

    monkeypatch.setattr(CoordinatorHandler, "do_GET", handle_get)
    coordinator_url = start_coordinator(cleanups, lambda _: is_released.wait(TIMEOUT_S) and 200)
    _, url = start_proxy_process(cleanups, coordinator_url)
    with ThreadPoolExecutor(20) as pool:
        assert list(pool.map(send_call, [url] * 20)) == [200] * 20
    assert min(later - earlier for earlier, later in pairwise(probe_times)) >= 0.5
