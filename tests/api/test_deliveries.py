"""A finished request is unread, and so kept for its whole retention, until its user receives it."""

import http.client
import json
import os
import signal
import socket
from dataclasses import replace
from urllib.parse import urlsplit

import openai
import pytest

from api_support import call_api, make_request, resume_stream, start_proxy, start_proxy_process
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = pytest.mark.xdist_group("deliveries")

TCP_FIN_WAIT2 = 5


def list_requests(replica):
    return {entry["id"]: entry for entry in replica.fetch_json("/v1/requests")["data"]}


def wait_until_all_are_read(replica, request_count):
    def are_all_read():
        unread_flags = [entry["is_unread"] for entry in list_requests(replica).values()]
        return unread_flags == [False] * request_count

    wait_until(are_all_read, "no request is unread")


def create_user(station, name):
    replica = station.replicas[0]
    return replace(replica, api_key=replica.fetch_json("/v1/keys", "POST", {"user": name})["key"])


def abandon_streams(station, replica, stream_count):
    """The devices are paused meanwhile, so no token arrives before a stream is closed."""
    request_ids = []
    station.signal_nodes(station.devices, signal.SIGSTOP, with_store_members=False)
    for _ in range(stream_count):
        with replica.send_request("POST", "/v1/completions", make_request(stream=True)) as response:
            request_ids.append(response.headers["X-Request-Id"])
    station.signal_nodes(station.devices, signal.SIGCONT, with_store_members=False)
    wait_until(
        lambda: all(entry["completion_tokens"] == 40 for entry in list_requests(replica).values()),
        "the answers end",
    )
    return request_ids


def test_usual_clients_leave_no_answer_unread(shared_station):
    replica = create_user(shared_station, "ana")
    options = {"model": "any", "prompt": "When to sow?", "max_tokens": 20}
    with openai.OpenAI(base_url=f"{replica.url}/v1", api_key=replica.api_key) as client:
        client.completions.create(**options)
        list(client.completions.create(**options, stream=True))
    with start_proxy(replica) as client:
        client.completions.create(**options)
        list(client.completions.create(**options, stream=True))
    credentials = ["--url", replica.url, "--api-key", replica.api_key]
    run_command(get_binary_path(), "ask", *credentials, "--max-tokens", 20, "When to sow?")
    wait_until_all_are_read(replica, 5)


def test_answer_that_only_the_proxy_has_received_is_unread(shared_station):
    replica = create_user(shared_station, "cleo")
    with start_proxy(replica) as client:
        proxy = replace(replica, url=f"http://{client.base_url.host}:{client.base_url.port}")
        for is_streamed in (False, True):
            body = json.dumps(make_request(stream=is_streamed))
            with socket.create_connection((client.base_url.host, client.base_url.port)) as reader:
                reader.sendall(
                    f"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer {replica.api_key}\r\n"
                    f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
                )
                wait_until(
                    lambda reader=reader: (
                        b'"finish_reason":"length"' in reader.recv(1 << 20, socket.MSG_PEEK)
                    ),
                    "the proxy has forwarded the answer",
                )
        read_id = proxy.fetch_json("/v1/completions", "POST", make_request())["id"]
    wait_until(lambda: not list_requests(replica)[read_id]["is_unread"], "the last one is read")
    assert sum(entry["is_unread"] for entry in list_requests(replica).values()) == 2


def test_answer_that_was_read_before_the_proxy_got_sigterm_is_read(shared_station):
    replica = create_user(shared_station, "dora")
    with start_proxy_process(replica) as (proxy, base_url):
        client = http.client.HTTPConnection(urlsplit(base_url).netloc)
        headers = {"Authorization": f"Bearer {replica.api_key}"}
        client.request("POST", "/v1/completions", json.dumps(make_request()), headers)
        assert json.load(client.getresponse())["choices"][0]["finish_reason"] == "length"
        # The proxy gets the client's close and the signal in one turn of its loop.
        proxy.send_signal(signal.SIGSTOP)
        os.waitpid(proxy.pid, os.WUNTRACED)
        client.sock.shutdown(socket.SHUT_WR)
        wait_until(
            lambda: client.sock.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 1)[0] == TCP_FIN_WAIT2,
            "the proxy's host has acknowledged the close",
        )
        client.close()
        proxy.terminate()
        proxy.send_signal(signal.SIGCONT)
        proxy.wait()
    wait_until_all_are_read(replica, 1)


def test_abandoned_answer_is_unread_until_its_user_reads_or_deletes_it(shared_station):
    replica = create_user(shared_station, "ben")
    resumed_id, fetched_id, deleted_id = abandon_streams(shared_station, replica, 3)
    assert resume_stream(shared_station.replicas[0], deleted_id, 0).events[-1].data == "[DONE]"
    shared_station.replicas[0].fetch_json(f"/v1/requests/{deleted_id}", "DELETE")
    resume_stream(replica, resumed_id, 30)
    replica.fetch_json(f"/v1/requests/{fetched_id}")
    wait_until(
        lambda: not any(list_requests(replica)[id]["is_unread"] for id in (resumed_id, fetched_id)),
        "the user's reads are recorded",
    )
    assert list_requests(replica)[deleted_id]["is_unread"], "the administrator is not its user"
    assert call_api(replica, "DELETE", f"/v1/requests/{deleted_id}").status == 200
    wait_until_all_are_read(replica, 3)
