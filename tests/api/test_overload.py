"""250 simultaneous requests queue fairly per user, and requests past the limit get status 429."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field, replace

from api_support import make_request, post_completion
from load_tool.api_client import read_server_events
from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until

REQUEST_COUNT_BY_USER = {"heavy": 190, "medium": 40, "light": 14, "rare": 5, "single": 1}
REQUEST_COUNT = sum(REQUEST_COUNT_BY_USER.values())
MAX_JOBS_PER_OWNER = 4
RUNNING_COUNT = 3 * MAX_JOBS_PER_OWNER


@dataclass
class Client:
    user: str
    body: dict
    response: object = None
    token_ids: list[int] = field(default_factory=list)
    end_time_s: float = 0

    def read_answer(self):
        for event in read_server_events(self.response):
            if event.data not in (None, "[DONE]"):
                self.token_ids += json.loads(event.data)["choices"][0]["token_ids"]
        self.end_time_s = time.monotonic()


def submit_requests(station, stack, user, request_count):
    """Creates `user`, and returns its clients once all their concurrent requests are accepted."""
    key = station.replicas[0].fetch_json("/v1/keys", "POST", {"user": user})["key"]
    replicas = [replace(replica, api_key=key) for replica in station.replicas]

    def submit_request(index):
        body = make_request(prompt=f"{user} asks {index}", max_tokens=24, seed=index, stream=True)
        request = replicas[index % len(replicas)].send_request("POST", "/v1/completions", body)
        response = stack.enter_context(request)
        assert response.status == 200, response.read()
        return Client(user, body, response)

    with ThreadPoolExecutor(request_count) as executor:
        return list(executor.map(submit_request, range(request_count)))


def wait_for_queue(station, queued_count):
    def has_expected_queue():
        queues = [replica.fetch_json("/v1/status")["requests"] for replica in station.replicas]
        counts = {(queue["running"], queue["queued"]) for queue in queues}
        return counts == {(RUNNING_COUNT, queued_count)}

    wait_until(has_expected_queue, f"{RUNNING_COUNT} requests run and {queued_count} are queued")


def test_uneven_users_progress_equally_and_excess_requests_get_429(launch_station, tiny_model):
    station = launch_station(
        f"--coordinator-option=max_jobs_per_owner={MAX_JOBS_PER_OWNER}",
        f"--coordinator-option=max_queued_requests={REQUEST_COUNT}",
        "--coordinator-option=refusal_timeout_seconds=3600",
    )
    # No request finishes while the devices are stopped, so the queue does not depend on speed.
    station.signal_nodes(station.devices, signal.SIGSTOP, with_store_members=False)
    with ExitStack() as stack:
        clients = []
        for user, request_count in REQUEST_COUNT_BY_USER.items():
            clients += submit_requests(station, stack, user, request_count)
        wait_for_queue(station, REQUEST_COUNT - RUNNING_COUNT)
        for index in range(RUNNING_COUNT):
            clients += submit_requests(station, stack, f"late-{index}", 1)
        wait_for_queue(station, REQUEST_COUNT)
        for replica in station.replicas:
            reply = post_completion(replica, make_request())
            assert (reply.status, reply.body["error"]["code"]) == (429, "overloaded")
            assert int(reply.headers["Retry-After"]) >= 1

        station.signal_nodes(station.devices, signal.SIGCONT, with_store_members=False)
        with ThreadPoolExecutor(len(clients)) as executor:
            list(executor.map(Client.read_answer, clients))

    expected_answers = compute_reference_answers(tiny_model, [client.body for client in clients])
    assert [client.token_ids for client in clients] == expected_answers
    assert post_completion(station.replicas[0], make_request()).status == 200

    # In arrival order, all 190 requests of "heavy" would finish before any other user's.
    users = [client.user for client in sorted(clients, key=lambda client: client.end_time_s)]
    for user in set(users) - {"heavy"}:
        last_index = len(users) - 1 - users[::-1].index(user)
        request_count, heavy_count = users.count(user), users[:last_index].count("heavy")
        print(f"{user} finished {request_count} requests while heavy finished {heavy_count}")
        # "heavy" starts with all running requests, and owners differ in speed.
        assert request_count // 2 <= heavy_count <= 2 * (request_count + 2 * RUNNING_COUNT), user
