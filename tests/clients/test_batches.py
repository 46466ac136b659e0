"""Files, batches and the flex tier, through the OpenAI SDK."""

import json
import time

import openai
import pytest

from api_support import call_api, start_proxy
from cooperative_support import cut_power, restore_power
from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until

pytestmark = pytest.mark.xdist_group("batches")

CHAT = "/v1/chat/completions"
SMALL_STATION = ("--devices", 4, "-k", 2, "-f", 1)


def make_note(index, **parameters):
    body = {"messages": [{"role": "user", "content": f"Note {index}"}], "max_tokens": 3}
    return body | {"seed": index, "ignore_eos": True, "return_token_ids": True} | parameters


def encode_lines(bodies, url=CHAT):
    return "".join(
        json.dumps({"custom_id": f"note-{index}", "method": "POST", "url": url, "body": body})
        + "\n"
        for index, body in enumerate(bodies)
    ).encode()


def create_batch(client, content, endpoint=CHAT, **options):
    file = client.files.create(file=("notes.jsonl", content), purpose="batch")
    return client.batches.create(
        input_file_id=file.id, endpoint=endpoint, completion_window="24h", **options
    )


def wait_for_end(client, batch):
    wait_until(lambda: client.batches.retrieve(batch.id).status != "in_progress", "the batch ends")
    return openai.types.Batch.model_validate(client.batches.retrieve(batch.id).to_dict())


def read_lines(client, file_id):
    return [json.loads(line) for line in client.files.content(file_id).text.splitlines()]


def connect_user(station, user, replica_index=0):
    replica = station.replicas[replica_index]
    key = replica.fetch_json("/v1/keys", "POST", {"user": user})["key"]
    return openai.OpenAI(base_url=f"{replica.url}/v1", api_key=key)


def test_batch_survives_the_loss_of_a_coordinator_and_a_power_cut(launch_station, tiny_model):
    station = launch_station("--no-restart", "--faulty-devices", *SMALL_STATION)

    def set_round_delay(delay_ms):
        throttle = {"stall_probability": 1, "stall_min_ms": delay_ms, "stall_max_ms": delay_ms}
        for device in station.devices:
            station.set_device_fault(device, "throttle", throttle if delay_ms else {})

    set_round_delay(30)  # The batch outlasts the faults.
    # The file exceeds the limit of other bodies.
    bodies = [make_note(index, metadata={"text": "x" * 5000}) for index in range(500)]
    content = encode_lines(bodies)
    with start_proxy(station.replicas[0]) as client:
        batch = create_batch(client, content)

        def wait_for_progress():
            def count_results():
                return client.batches.retrieve(batch.id).request_counts.completed

            count = count_results()
            wait_until(lambda: count_results() > count, "the batch has a further result")
            assert count_results() < len(bodies)

        wait_for_progress()
        station.kill_nodes(station.coordinators[:1], with_store_members=True)
        station.replace_disk(station.coordinators[0], None)
        wait_for_progress()
        cut_power(station)
        set_round_delay(0)
        restore_power(station)
        batch = wait_for_end(client, batch)
        assert client.files.content(batch.input_file_id).content == content
        lines = read_lines(client, batch.output_file_id)
        assert [file.id for file in client.files.list(purpose="batch")] == [batch.input_file_id]
    assert (batch.status, batch.error_file_id) == ("completed", None)
    assert [line["custom_id"] for line in lines] == [f"note-{index}" for index in range(500)]
    answers = [line["response"]["body"]["choices"][0]["token_ids"] for line in lines]
    assert answers == compute_reference_answers(tiny_model, bodies)
    assert batch.usage.output_tokens == 3 * len(bodies)


def test_cancelled_batch_cancels_the_lines_that_await_their_audits(shared_station):
    client = connect_user(shared_station, "canceller")

    def list_line_states():
        # Questions in short intervals leave the station no idle time for audits.
        time.sleep(0.5)
        question = {"prompt": "a", "max_tokens": 1}
        assert (
            call_api(shared_station.replicas[0], "POST", "/v1/completions", question).status == 200
        )
        return [entry["state"] for entry in client.get("/requests", cast_to=object)["data"]]

    list_line_states()
    batch = create_batch(client, encode_lines([make_note(index) for index in range(300)]))
    wait_until(
        lambda: list_line_states().count("running") > 150,
        "more lines are running than the owners can hold",
    )
    client.batches.cancel(batch.id)
    wait_until(
        lambda: not {"queued", "running"} & set(list_line_states()),
        "no line is active",
    )
    assert list_line_states().count("cancelled") > 100


def test_repeated_creation_returns_its_batch_after_the_input_is_deleted(shared_station):
    client = connect_user(shared_station, "repeater")
    headers = {"Idempotency-Key": "nightly"}
    batch = create_batch(client, encode_lines([make_note(0)]), extra_headers=headers)
    client.files.delete(wait_for_end(client, batch).input_file_id)
    repeated = client.batches.create(
        input_file_id=batch.input_file_id,
        endpoint=CHAT,
        completion_window="24h",
        extra_headers=headers,
    )
    assert repeated.id == batch.id


@pytest.mark.parametrize("order", ["asc", "desc"])
def test_paging_continues_after_a_deleted_file(shared_station, order):
    client = connect_user(shared_station, f"pager-{order}")
    upload = {"file": ("notes.jsonl", encode_lines([make_note(0)])), "purpose": "batch"}
    ids = [client.files.create(**upload).id for _ in range(7)][:: 1 if order == "asc" else -1]
    listed_ids = []
    for file in client.files.list(limit=2, order=order):
        listed_ids.append(file.id)
        if file.id != ids[0]:
            client.files.delete(file.id)
    assert listed_ids == ids
    assert [file.id for file in client.files.list()] == ids[:1]
    with pytest.raises(openai.BadRequestError, match="'after'"):
        connect_user(shared_station, f"other-{order}").files.list(after=ids[1])


def test_repeated_deletion_succeeds_at_another_coordinator(shared_station):
    client = connect_user(shared_station, "deleter")
    upload = ("notes.jsonl", encode_lines([make_note(0)]))
    file = client.files.create(file=upload, purpose="batch")
    for replica in shared_station.replicas[:2]:
        assert client.with_options(base_url=f"{replica.url}/v1").files.delete(file.id).deleted
    for call in (client.files.retrieve, connect_user(shared_station, "dee").files.delete):
        with pytest.raises(openai.NotFoundError):
            call(file.id)


def test_invalid_body_fails_only_its_line(shared_station):
    client = connect_user(shared_station, "ada", replica_index=1)
    bodies = [{"input": "Frost?", "max_output_tokens": count} for count in (2, 0)]
    content = b"\xef\xbb\xbf\r\n" + encode_lines(bodies, "/v1/responses").replace(b"\n", b"\r\n")
    batch = create_batch(client, content, "/v1/responses", metadata={"farm": "north"})
    batch = wait_for_end(client, batch)
    assert batch.request_counts.to_dict() == {"total": 2, "completed": 1, "failed": 1}
    assert batch.metadata == {"farm": "north"}
    [output] = read_lines(client, batch.output_file_id)
    assert openai.types.responses.Response.model_validate(output["response"]["body"]).output
    [error] = read_lines(client, batch.error_file_id)
    assert (error["line"], error["response"]["status_code"]) == (3, 400)
    assert error["response"]["body"]["error"]["param"] == "max_output_tokens"
    files = list(client.files.list(limit=1, order="asc"))
    assert [file.purpose for file in files] == ["batch", "batch_output", "batch_output"]
    assert [file.bytes for file in files] == [
        len(client.files.content(f.id).content) for f in files
    ]

    with pytest.raises(openai.BadRequestError, match=r"line 4: .* as in line 2"):
        create_batch(client, content + content[5:], "/v1/responses")
    with pytest.raises(openai.BadRequestError, match="line 1: it is not UTF-8"):
        create_batch(client, content.decode("utf-8-sig").encode("utf-16"))
    with pytest.raises(openai.BadRequestError, match="'endpoint' must be /v1/responses"):
        create_batch(client, content)
    with pytest.raises(openai.BadRequestError, match="line 1: it has 2000"):
        create_batch(client, encode_lines(bodies[:1]).strip() + b" " * 2_000_000)
    with pytest.raises(openai.APIStatusError, match="exceeds"):
        create_batch(client, b" " * (9 << 20))


def test_response_in_several_parts_is_stored_whole_up_to_the_limit(shared_station):
    client = connect_user(shared_station, "eve")
    bodies = [make_note(0, logprobs=True, top_logprobs=20, max_tokens=count) for count in (60, 400)]
    batch = wait_for_end(client, create_batch(client, encode_lines(bodies)))
    [output] = read_lines(client, batch.output_file_id)
    assert len(output["response"]["body"]["choices"][0]["logprobs"]["content"]) == 60
    [error] = read_lines(client, batch.error_file_id)
    assert error["error"]["code"] == "response_too_large"

    def has_unread_request():
        return any(entry["is_unread"] for entry in client.get("/requests", cast_to=object)["data"])

    wait_until(lambda: not has_unread_request(), "no line counts towards the user's bytes", 60)


def test_batch_belongs_to_its_user_and_ends_with_its_key(shared_station):
    replica = shared_station.replicas[0]
    owner, other = connect_user(shared_station, "bo"), connect_user(shared_station, "cy")
    administrator = openai.OpenAI(base_url=f"{replica.url}/v1", api_key=replica.api_key)
    content = encode_lines([make_note(0, max_tokens=8000)] * 4)
    batch = create_batch(owner, content)
    assert list(other.files.list()) == list(other.batches.list()) == []
    options = {"input_file_id": batch.input_file_id, "endpoint": CHAT, "completion_window": "24h"}
    for call in (
        lambda: other.files.content(batch.input_file_id),
        lambda: other.files.delete(batch.input_file_id),
        lambda: other.batches.retrieve(batch.id),
        lambda: other.batches.cancel(batch.id),
        lambda: other.batches.create(**options),
    ):
        with pytest.raises(openai.NotFoundError):
            call()
    with pytest.raises(openai.ConflictError, match=batch.id):
        owner.files.delete(batch.input_file_id)
    retried = owner.batches.create(**options, extra_headers={"x-stainless-retry-count": "1"})
    assert retried.id == batch.id

    def wait_for_request_count(expected):
        def count_requests():
            counts = replica.fetch_json("/v1/status")["requests"]
            return counts["queued"] + counts["running"]

        wait_until(lambda: count_requests() == expected, f"{expected} requests are active")

    wait_for_request_count(4)
    assert owner.batches.cancel(batch.id).status == "cancelled"
    wait_for_request_count(0)
    assert owner.files.delete(batch.input_file_id).deleted
    assert list(owner.files.list()) == []

    batch = create_batch(owner, content)
    wait_for_request_count(4)
    assert call_api(replica, "DELETE", "/v1/keys/bo").status == 200
    assert wait_for_end(administrator, batch).errors.data[0].code == "key_revoked"
    wait_for_request_count(0)
    with pytest.raises(openai.AuthenticationError):
        owner.files.content(batch.input_file_id)


def test_flex_request_gets_the_same_answer(shared_station):
    completions = connect_user(shared_station, "di").chat.completions
    options = {"model": "any", "messages": make_note(0)["messages"], "seed": 1, "max_tokens": 9}
    flex, default = [completions.create(service_tier=tier, **options) for tier in ("flex", "auto")]
    assert (flex.service_tier, default.service_tier) == ("flex", None)
    assert flex.choices == default.choices
