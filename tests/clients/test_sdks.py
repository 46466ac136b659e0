"""The OpenAI SDK, the Agents SDK, Pydantic AI and the Anthropic SDK, at their defaults."""

import asyncio
import json
import signal
from concurrent.futures import ThreadPoolExecutor

import agents
import anthropic
import openai
import pydantic_ai
import pytest
from openai.types.responses import Response, ResponseStreamEvent
from pydantic import BaseModel, TypeAdapter

from api_support import call_api, collect_stream, resume_stream, start_proxy
from load_tool.processes import wait_until
from scripted_model import ScriptedModel
from station_checks import run_module_station, throttle_devices

pytestmark = pytest.mark.xdist_group("sdks")
agents.set_tracing_disabled(True)

# The prompt ends with the last character of the last message, which selects a script.
TEMPLATE = (
    "{% for turn in messages %}{{ turn.role }}: {{ turn.content.split('</think>')[-1] }}\n"
    "{% endfor %}assistant: {{ messages[-1].content[-1] }}"
)
SERIAL = 89014103211118510721
CALL = f'<tool_call>{{"name": "get_rain", "arguments": {{"serial": {SERIAL}}}}}</tool_call>'
OUTPUT_CALL = '<tool_call>{"name": "final_result", "arguments": {"low": -3}}</tool_call>'
MODEL = ScriptedModel(
    [
        ["?", "No frost", b" at \xe5\xb0", b"\x8f; sow", " now"],
        ["!", "<think>", "Ask first", "</think>", "Checking", CALL],
        [".", "It rained", " 7 mm"],  # The text that follows a tool's result ends with a period.
        ["#", '{"low": ', "-3}"],
        ["@", OUTPUT_CALL],
        ["%", '<tool_call>{"name": "get_rain", "arguments": {\r\n"serial": 5\n}}</tool_call>'],
    ]
)
TEXT = "No frost at 小; sow now"
SCHEMA = {"type": "object", "properties": {"serial": {"type": "integer"}}}


class Forecast(BaseModel):
    low: int


def get_rain(serial: int) -> str:
    """Reads a rain gauge."""
    assert serial == SERIAL
    return "7 mm"


def make_turns(question):
    return [{"role": "user", "content": question}]


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return MODEL.create_model(tmp_path_factory.mktemp("models"), TEMPLATE)


@pytest.fixture(scope="module")
def station(model, tmp_path_factory):
    yield from run_module_station(model, tmp_path_factory)


def set_sdk_variables(monkeypatch, url, api_key):
    monkeypatch.setenv("OPENAI_BASE_URL", f"{url}/v1")
    monkeypatch.setenv("ANTHROPIC_BASE_URL", url)
    monkeypatch.setenv("OPENAI_API_KEY", api_key)
    monkeypatch.setenv("ANTHROPIC_API_KEY", api_key)
    monkeypatch.delenv("ANTHROPIC_AUTH_TOKEN", raising=False)


@pytest.fixture(autouse=True)
def replica(station, monkeypatch):
    set_sdk_variables(monkeypatch, station.replicas[0].url, station.replicas[0].api_key)
    return station.replicas[0]


async def run_agents_sdk(question, **options):
    result = agents.Runner.run_streamed(agents.Agent("agronomist", **options), question)
    async for _ in result.stream_events():
        pass
    return result.final_output


async def run_pydantic_ai(question, **options):
    async with pydantic_ai.Agent("openai:any", **options).run_stream(question) as result:
        return await result.get_output()


def test_openai_sdk():
    responses = openai.OpenAI().responses
    whole = responses.create(model="any", input="Frost?")
    assert (whole.output_text, whole.status) == (TEXT, "completed")
    assert responses.input_tokens.count(input="Frost?").input_tokens == whole.usage.input_tokens
    truncated = responses.create(model="any", input="Frost?", max_output_tokens=1)
    assert (truncated.output_text, truncated.status) == ("No frost", "incomplete")
    parsed = responses.parse(model="any", input="Low#", text_format=Forecast)
    assert parsed.output_parsed == Forecast(low=-3)
    assert (parsed.text.format.type, whole.text.format.type) == ("json_schema", "text")

    tools = [{"type": "function", "name": "get_rain", "parameters": SCHEMA}]
    with responses.stream(model="any", input="Rain!", tools=tools) as stream:
        reasoning, message, call = output = stream.get_final_response().output
    assert (reasoning.content[0].text, message.content[0].text) == ("Ask first", "Checking")
    assert (call.name, json.loads(call.arguments)) == ("get_rain", {"serial": SERIAL})
    result = {"type": "function_call_output", "call_id": call.call_id, "output": "7 mm"}
    items = [*make_turns("Rain!"), *output, result]
    assert responses.create(model="any", input=items, tools=tools).output_text == "It rained 7 mm"

    with pytest.raises(openai.BadRequestError, match="previous_response_id"):
        responses.create(model="any", input="Why?", previous_response_id=whole.id)
    with pytest.raises(openai.UnprocessableEntityError):
        responses.parse(model="any", input="Frost?", text_format=Forecast)
    text = {"format": {"type": "json_object"}}
    with pytest.raises(openai.APIError, match="not valid"):
        list(responses.create(model="any", input="Frost?", text=text, stream=True))


def test_anthropic_sdk():
    messages = anthropic.Anthropic().messages
    options = {"model": "any", "max_tokens": 50}
    whole = messages.create(messages=make_turns("Frost?"), **options)
    anthropic.types.Message.model_validate(whole.to_dict())
    assert (whole.content[0].text, whole.stop_reason) == (TEXT, "end_turn")
    flex = messages.create(messages=make_turns("Frost?"), service_tier="flex", **options)
    assert flex.to_dict().get("service_tier") == "flex"
    count = messages.count_tokens(model="any", messages=make_turns("Frost?")).input_tokens
    assert count == whole.usage.input_tokens + whole.usage.cache_read_input_tokens
    long_turns = make_turns("x" * 9000 + "Frost?")  # It exceeds the context.
    assert messages.count_tokens(model="any", messages=long_turns).input_tokens == count + 9000
    stops = ["now", "sow", "小;"]
    stopped = messages.create(messages=make_turns("Frost?"), stop_sequences=stops, **options)
    assert (stopped.content[0].text, stopped.stop_sequence) == ("No frost at ", "小;")
    truncated = messages.create(messages=make_turns("Frost?"), model="any", max_tokens=1)
    assert (stopped.stop_reason, truncated.stop_reason) == ("stop_sequence", "max_tokens")
    parsed = messages.parse(messages=make_turns("Low#"), output_format=Forecast, **options)
    assert parsed.parsed_output == Forecast(low=-3)
    with (
        pytest.raises(anthropic.APIStatusError, match="not valid"),
        messages.stream(messages=make_turns("Frost?"), output_format=Forecast, **options) as stream,
    ):
        stream.until_done()

    options["tools"] = [{"name": "get_rain", "input_schema": SCHEMA}]
    with messages.stream(messages=make_turns("Rain!"), **options) as stream:
        streamed = stream.get_final_message()
    for message in streamed, messages.create(messages=make_turns("Rain!"), **options):
        thinking, text, call = message.content
        assert (thinking.thinking, text.text) == ("Ask first", "Checking")
        assert (call.input, message.stop_reason) == ({"serial": SERIAL}, "tool_use")
    result = {"type": "tool_result", "tool_use_id": call.id, "content": "7 mm"}
    turns = [*make_turns("Rain!"), {"role": "assistant", "content": message.content}]
    answer = messages.create(messages=turns + make_turns([result]), **options)
    assert answer.content[0].text == "It rained 7 mm"
    with pytest.raises(anthropic.AuthenticationError):
        anthropic.Anthropic(api_key="wrong").messages.create(messages=turns, **options)


def test_agent_frameworks():
    async def run_agents():
        agent = agents.Agent("agronomist", tools=[agents.function_tool(get_rain)])
        assert (await agents.Runner.run(agent, "Rain!")).final_output == "It rained 7 mm"
        assert await run_agents_sdk("Low#", output_type=Forecast) == Forecast(low=-3)
        with pytest.raises(openai.APIError, match="not valid"):
            await run_agents_sdk("Frost?", output_type=Forecast)
        agent = pydantic_ai.Agent("openai:any", tools=[get_rain])
        assert (await agent.run("Rain!")).output == "It rained 7 mm"
        assert await run_pydantic_ai("Low@", output_type=Forecast) == Forecast(low=-3)
        with pytest.raises(Exception, match="get_rain"):  # The function was not offered.
            await run_pydantic_ai("Rain!", output_type=[str, Forecast])

    asyncio.run(run_agents())


def test_tool_runner_of_the_anthropic_sdk():
    runner = anthropic.Anthropic().beta.messages.tool_runner(
        model="any",
        max_tokens=50,
        tools=[anthropic.beta_tool(get_rain)],
        messages=make_turns("Rain!"),
    )
    assert runner.until_done().content[-1].text == "It rained 7 mm"


@pytest.mark.parametrize("is_streamed", [False, True])
def test_pydantic_ai_returns_the_reasoning_in_the_turn_of_the_assistant(replica, is_streamed):
    async def read_events(_context, events):
        async for _ in events:
            pass

    agent = pydantic_ai.Agent("anthropic:any", tools=[get_rain])
    run = agent.run("Rain!", event_stream_handler=read_events if is_streamed else None)
    request = replica.fetch_json(f"/v1/requests/{asyncio.run(run).response.provider_response_id}")
    prompt = bytes(request["request"]["prompt"]).decode()
    assert prompt.count("Ask first") == 1
    assert "assistant: Ask first" in prompt


def test_batch_result_with_indented_arguments_is_one_line():
    client = openai.OpenAI()
    body = {
        "messages": make_turns("Rain%"),
        "tools": [{"name": "get_rain", "input_schema": SCHEMA}],
    }
    content = json.dumps({"custom_id": "a", "body": body}).encode()
    file = client.files.create(file=("input.jsonl", content), purpose="batch")
    batch = client.batches.create(
        input_file_id=file.id, endpoint="/v1/messages", completion_window="24h"
    )
    wait_until(lambda: client.batches.retrieve(batch.id).output_file_id, "the batch ends")
    [line] = client.files.content(client.batches.retrieve(batch.id).output_file_id).iter_lines()
    assert json.loads(line)["response"]["body"]["content"][0]["input"] == {"serial": 5}


@pytest.mark.parametrize("path", ["/v1/responses", "/v1/messages"])
def test_stream_resumes_after_any_event_on_any_replica(station, path):
    body = {
        "/v1/responses": {
            "input": "Rain!",
            "tools": [{"type": "function", "name": "get_rain", "parameters": SCHEMA}],
        },
        "/v1/messages": {
            "messages": make_turns("Rain!"),
            "tools": [{"name": "get_rain", "input_schema": SCHEMA}],
        },
    }[path]
    with station.replicas[0].send_request("POST", path, body | {"stream": True}) as response:
        stream = collect_stream(response)
    assert [event.id for event in stream.events] == list(range(1, len(stream.events) + 1))
    for offset in range(len(stream.events)):
        resumed = resume_stream(station.replicas[offset % 3], stream.request_id, offset)
        assert resumed.events == stream.events[offset:]
    [error] = resume_stream(station.replicas[1], stream.request_id, len(stream.events)).events
    assert json.loads(error.data)["error"]["code"] == "invalid_request"
    if path == "/v1/responses":
        adapter = TypeAdapter(ResponseStreamEvent)
        events = [adapter.validate_json(event.data) for event in stream.events]
        assert [event.sequence_number for event in events] == list(range(len(events)))
        Response.model_validate(call_api(station.replicas[0], "POST", path, body).body)


def test_idempotency_key_belongs_to_one_api(replica):
    body, headers = {"messages": make_turns("Frost?")}, {"Idempotency-Key": "one-api"}
    paths = ["/v1/messages", "/v1/messages", "/v1/chat/completions"]
    first, repeated, other = [call_api(replica, "POST", path, body, headers) for path in paths]
    assert (first.status, repeated.body, other.status) == (200, first.body, 409)


def test_key_nonce_works_with_the_header_x_api_key(replica):
    headers = {"Authorization": "", "X-Api-Key": replica.api_key, "X-Key-Nonce": "nonce"}
    keys = [call_api(replica, "POST", "/v1/keys", {"user": "ada"}, headers).body for _ in range(2)]
    assert keys[0]["key"] == keys[1]["key"]
    headers["X-Api-Key"] = keys[0]["key"]
    assert call_api(replica, "GET", "/v1/keys", headers=headers).status == 403


def test_tokenize(replica):
    reply = call_api(replica, "POST", "/tokenize", {"content": "aé"})
    assert reply.body == {"tokens": [97, 195, 169]}
    reply = call_api(replica, "POST", "/tokenize", {"content": "aé", "with_pieces": True})
    assert [token["piece"] for token in reply.body["tokens"]] == ["a", [195], [169]]
    reply = call_api(replica, "POST", "/tokenize", {"content": "a", "parse_special": False})
    assert (reply.status, reply.body["error"]["param"]) == (400, "parse_special")


def test_openapi_document_has_a_summary_of_every_route(replica):
    paths = call_api(replica, "GET", "/openapi.json", headers={"Authorization": ""}).body["paths"]
    assert set(paths["/v1/requests/{id}"]) == {"get", "delete"}
    body = paths["/v1/messages"]["post"]["requestBody"]["content"]["application/json"]
    assert body["schema"]["required"] == ["messages"]
    page_paths = {
        path
        for path, operations in paths.items()
        for operation in operations.values()
        if "web pages" in operation["summary"] and not path.startswith("/assets/")
    }
    vendor_paths = {"/vendor/pdf.js", "/vendor/pdf.worker.js"}
    assert page_paths == {"/", "/station", "/fleet", "/service_worker.js", *vendor_paths}


def test_sdks_continue_through_the_proxy_when_their_coordinator_fails(
    launch_station, model, monkeypatch
):
    station = launch_station("--faulty-devices", model=model)
    survivor = station.replicas[1]
    # After its script, the model writes random tokens.
    options = {"model": "any", "stream": True, "extra_body": {"ignore_eos": True, "seed": 5}}

    async def run_agents():
        return await asyncio.gather(
            run_agents_sdk("Rain!", tools=[agents.function_tool(get_rain)]),
            run_pydantic_ai("Frost?"),
        )

    def count_active_requests():
        counts = survivor.fetch_json("/v1/status")["requests"]
        return counts["queued"] + counts["running"]

    with start_proxy(station.replicas[0]) as client, ThreadPoolExecutor() as executor:
        set_sdk_variables(monkeypatch, str(client.base_url).removesuffix("/v1/"), client.api_key)
        throttle_devices(station)  # Both answers outlast the reading of their first events.
        station.signal_nodes(station.devices, signal.SIGSTOP, with_store_members=False)
        responses = client.responses.create(input="Frost?", max_output_tokens=400, **options)
        messages = anthropic.Anthropic(max_retries=0).messages.create(
            messages=make_turns("Frost?"), max_tokens=400, **options
        )
        station.signal_nodes(station.devices, signal.SIGCONT, with_store_members=False)
        response_events = [next(responses) for _ in range(6)]
        message_events = [next(messages) for _ in range(4)]
        station.signal_nodes(station.devices, signal.SIGSTOP, with_store_members=False)
        agent_outputs = executor.submit(asyncio.run, run_agents())
        wait_until(lambda: count_active_requests() == 4, "all requests are active")
        station.kill_nodes(station.coordinators[:1])
        station.signal_nodes(station.devices, signal.SIGCONT, with_store_members=False)
        for device in station.devices:
            station.set_device_fault(device, "throttle", {})
        response_events += responses
        message_events += messages
        assert agent_outputs.result() == ["It rained 7 mm", TEXT]

    chat = {"messages": make_turns("Frost?"), "max_tokens": 400, **options["extra_body"]}
    [choice] = call_api(survivor, "POST", "/v1/chat/completions", chat).body["choices"]
    assert [event.sequence_number for event in response_events] == list(range(len(response_events)))
    deltas = [event.delta for event in response_events if event.type.endswith("output_text.delta")]
    assert "".join(deltas) == response_events[-1].response.output_text
    assert "".join(deltas) == choice["message"]["content"]
    deltas = [event.delta.text for event in message_events if event.type == "content_block_delta"]
    assert "".join(deltas) == choice["message"]["content"]
    assert message_events[-1].type == "message_stop"
