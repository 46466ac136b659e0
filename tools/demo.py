"""The demonstration behind ./run. Usage: demo.py MODEL_DIRECTORY [UP_ARGUMENT...]"""

import json
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from load_tool.api_client import (
    CONNECTION_ERRORS,
    HttpStatusError,
    check_response_status,
    read_server_events,
)
from load_tool.checker import compute_reference_answers
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import LocalStation, get_binary_path, run_command, start_station
from load_tool.workload import JsonObject

QUESTION = "Why do farmers rotate their crops?"
# By the number of streamed tokens: the device that starts to lie, the mode and its description.
LIES = {
    5: (3, "off_by_one", "adds 1 to one number in each reply"),
    15: (11, "random_in_range", "replies with random numbers"),
}


def stream_choices(station: LocalStation, body: JsonObject) -> Iterator[JsonObject]:
    path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
    options = {"stream": True, "return_token_ids": True}
    with station.replicas[0].send_request("POST", path, body | options) as response:
        check_response_status(response)
        for event in read_server_events(response):
            if event.data == "[DONE]":
                return
            if event.data is not None:
                chunk = json.loads(event.data)
                if "error" in chunk:
                    raise LoadToolError(chunk["error"]["message"])
                yield from chunk["choices"]
    raise LoadToolError("the connection closed before the answer was complete")


def stream_answer_with_liars(station: LocalStation, body: JsonObject) -> list[int]:
    token_ids: list[int] = []
    for choice in stream_choices(station, body):
        for token in choice["token_ids"]:
            token_ids.append(token)
            if len(token_ids) in LIES:
                device_id, mode, _ = LIES[len(token_ids)]
                station.set_device_fault(station.devices[device_id], "lie", {"mode": mode})
        if "delta" in choice:
            print(choice["delta"]["content"], end="", flush=True)
        else:
            print(*(f"{token} " for token in choice["token_ids"]), sep="", end="", flush=True)
    print()
    return token_ids


def show_exclusions(station: LocalStation, model_directory: Path) -> None:
    expected_devices = sorted(device_id for device_id, _, _ in LIES.values())
    wait_until(
        lambda: station.fetch_excluded_devices() == expected_devices,
        f"exactly the devices {expected_devices} are excluded",
        timeout_s=30,
    )
    exclusions = max((status["exclusions"] for status in station.fetch_statuses()), key=len)
    for exclusion in exclusions:
        print(f"\nDevice {exclusion['device']} is excluded. Its evidence, checked offline:")
        evidence_path = station.download_evidence(exclusion)
        arguments = ("evidence", "verify", evidence_path, "--model", model_directory)
        for line in run_command(get_binary_path(), *arguments).splitlines():
            print(f"  {line}")


def supports_chat(station: LocalStation) -> bool:
    """The presets have random weights, so their text is meaningless."""
    return station.replicas[0].fetch_json("/v1/models")["data"][0]["id"] not in (
        "tiny",
        "small",
        "13b",
    )


def demonstrate_station(station: LocalStation, model_directory: Path) -> None:
    body: JsonObject = {"max_tokens": 120, "temperature": 0.7, "seed": 1}
    for token_count, (device_id, _, description) in LIES.items():
        print(f"From token {token_count} on, device {device_id} {description}.")
    print(f"\nQuestion: {QUESTION}")
    if supports_chat(station):
        body["messages"] = [{"role": "user", "content": QUESTION}]
        print("Answer: ", end="")
    else:
        body |= {"prompt": QUESTION, "ignore_eos": True}
        print("Answer, as token ids because the weights are random:")
    token_ids = stream_answer_with_liars(station, body)
    show_exclusions(station, model_directory)
    [expected_token_ids] = compute_reference_answers(model_directory, [body])
    if token_ids != expected_token_ids:
        raise LoadToolError(f"the answer is {token_ids}; the reference has {expected_token_ids}")
    print_summary(station, len(token_ids))


def print_summary(station: LocalStation, token_count: int) -> None:
    liars = " and ".join(str(device_id) for device_id, _, _ in LIES.values())
    print(
        f"\n{len(station.devices)} devices computed this answer together, and devices {liars} lied"
        " while it streamed.\nThe station excluded both, and no other device."
        f"\nAll {token_count} tokens equal those of the single-machine reference."
    )
    if not supports_chat(station):
        print(
            "\nThis model has random weights. For an answer in words, and a chat, run:"
            "\n  ./run --model HuggingFaceTB/SmolLM2-360M-Instruct"
        )


def run_chat(station: LocalStation) -> None:
    replica = station.replicas[0]
    print(f"\nChat page: {replica.url}/    API key: {replica.api_key}")
    print("Or type a question here. Ctrl-D stops the station.")
    messages: list[JsonObject] = []
    while True:
        try:
            question = {"role": "user", "content": input("\n> ")}
        except EOFError:
            return
        if not question["content"].strip():
            continue
        answer = ""
        try:
            body = {"messages": [*messages, question], "max_tokens": 400, "temperature": 0.7}
            for choice in stream_choices(station, body):
                answer += choice["delta"]["content"]
                print(choice["delta"]["content"], end="", flush=True)
        except (HttpStatusError, LoadToolError) as error:
            print(f"\nThe answer is incomplete: {error}", end="")
        else:
            messages += [question, {"role": "assistant", "content": answer}]
        print()


def main() -> int:
    model_directory, up_arguments = Path(sys.argv[1]), ["--faulty-devices", *sys.argv[2:]]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"\nStarting a station on {model_directory} ...", flush=True)
    try:
        with (
            tempfile.TemporaryDirectory(prefix="codedlm-") as directory,
            start_station(model_directory, Path(directory), up_arguments) as station,
        ):
            print(
                f"{len(station.coordinators)} coordinators and {len(station.devices)} devices run."
            )
            demonstrate_station(station, model_directory)
            if supports_chat(station):
                run_chat(station)
    except (LoadToolError, *CONNECTION_ERRORS) as error:
        print(f"\nerror: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130
    return 0


if __name__ == "__main__":
    sys.exit(main())
