"""Parses and validates workload files."""

import json
import re
import string
from collections.abc import Collection
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any, get_origin

from load_tool.errors import LoadToolError

JsonObject = dict[str, Any]

SHARED_PREFIX_ALPHABET = string.ascii_letters + string.digits
CLIENTS = ("normal", "slow_reader", "disconnect_resume", "cancel", "duplicate_submit")
LIE_MODES = (
    "none",
    "random_in_range",
    "off_by_one",
    "high_bit_flip",
    "zero_sum",
    "replay_previous",
    "swap_rows",
    "malformed_message",
    "alternative_codeword",
)
LIE_SCOPES = ("all", "prefill", "decode", "attention", "output_projection", "rebuild")
BIT_FLIP_SCOPES = ("cache", "all")
PROCESSOR_PARAMETERS = ("stall_probability", "stall_min_ms", "stall_max_ms", "cpu_fraction")
LINK_PARAMETERS = ("link_mbit_per_s", "packet_loss_fraction")
PARAMETERS_BY_ACTION = {
    "kill": (),
    "restart": (),
    "pause": ("with_store_member",),
    "pause_store_member": (),
    "resume": (),
    "wipe_restart": ("new_identity",),
    "restore_old_disk": ("snapshot_at_fraction",),
    "power_cut_all": (),
    "partition": ("peers", "one_way"),
    "heal": (),
    "throttle": (*PROCESSOR_PARAMETERS, *LINK_PARAMETERS, "seed"),
    "lie": ("mode", "probability", "seed", "respond_first", "scope", "colluders"),
    "flip_bits": ("count", "scope", "seed"),
    "mark": (),
}
ACTIONS_WITHOUT_TARGET = ("power_cut_all", "heal", "mark")
EXPECT_KEYS = ("max_outstanding_requests", "expected_output_tokens", "excluded_devices")
TARGET_PATTERN = re.compile(
    r"all|(device|coordinator):(\d+(,\d+)*|all|stopped|paused|others)|coordinator:(leader|follower)"
)


@dataclass(frozen=True)
class Prefix:
    seed: int
    tokens: int
    is_shared: bool = False

    def generate_text(self) -> str:
        """Returns a shared prefix as shared_prefixes lists it, with one ASCII byte per token."""
        values = generate_tokens(self.seed, self.tokens, len(SHARED_PREFIX_ALPHABET))
        return "".join(SHARED_PREFIX_ALPHABET[value] for value in values)

    def generate_token_ids(self, vocabulary_size: int) -> list[int]:
        if self.is_shared:
            return list(self.generate_text().encode())
        return generate_tokens(self.seed, self.tokens, vocabulary_size)


@dataclass(frozen=True)
class Request:
    id: str
    max_tokens: int
    at_s: float = 0
    prefix: str | None = None
    follows: str | None = None
    waits_for: list[str] = field(default_factory=list)
    prompt_seed: int = 0
    prompt_tokens: int = 0
    temperature: float = 1
    top_p: float = 1
    seed: int = 0
    client: str = "normal"
    user: str | None = None

    def get_dependencies(self) -> list[str]:
        return self.waits_for + ([self.follows] if self.follows else [])

    def get_expected_token_count(self) -> int:
        return self.max_tokens // 3 if self.client == "cancel" else self.max_tokens


@dataclass(frozen=True)
class Fault:
    action: str
    target: str = "all"
    at_fraction: float = 0
    after_s: float = 0
    wait_for_rejoin: bool | str = False  # True waits for every restarted node.
    params: JsonObject = field(default_factory=dict)

    def throttles_coordinators(self) -> bool:
        is_cpu_throttle = self.action == "throttle" and self.params.keys() == {"cpu_fraction"}
        return is_cpu_throttle and all(t.startswith("coordinator:") for t in self.target.split())

    def uses_faulty_device(self) -> bool:
        if self.action == "throttle" and not self.throttles_coordinators():
            return not self.params or any(key in self.params for key in PROCESSOR_PARAMETERS)
        return self.action == "lie"

    def uses_namespaces(self) -> bool:
        return self.action == "partition" or any(key in self.params for key in LINK_PARAMETERS)


@dataclass(frozen=True)
class Workload:
    name: str
    prefixes: dict[str, Prefix]
    requests: list[Request]
    faults: list[Fault]
    max_outstanding_requests: int
    expected_output_tokens: int
    excluded_devices: list[int] | None
    ignored_expect_keys: list[str]


def generate_tokens(seed: int, token_count: int, vocabulary_size: int) -> list[int]:
    """Returns the first `token_count` outputs of SplitMix64(seed) modulo `vocabulary_size`."""
    mask = 2**64 - 1
    tokens = []
    for index in range(1, token_count + 1):
        value = (seed + index * 0x9E3779B97F4A7C15) & mask
        value = ((value ^ (value >> 30)) * 0xBF58476D1CE4E5B9) & mask
        value = ((value ^ (value >> 27)) * 0x94D049BB133111EB) & mask
        tokens.append((value ^ (value >> 31)) % vocabulary_size)
    return tokens


def read_json_file(path: Path) -> Any:
    def reject_constant(name: str) -> None:
        raise ValueError(f"{name} is not a JSON number")

    try:
        return json.loads(path.read_bytes(), parse_constant=reject_constant)
    except (OSError, ValueError) as error:
        raise LoadToolError(f"cannot read {path}: {error}") from error


def parse_workload(document: Any) -> Workload:
    values = _read_object(
        "workload", document, ("name", "prefixes", "requests", "faults", "expect")
    )
    _check_type("prefixes", values.get("prefixes", {}), dict)
    _check_type("requests", values.get("requests"), list)
    _check_type("faults", values.get("faults", []), list)
    prefixes = {
        name: _parse_record(f"prefixes.{name}", entry, Prefix)
        for name, entry in values.get("prefixes", {}).items()
    }
    requests = [
        _parse_record(f"requests[{index}]", entry, Request)
        for index, entry in enumerate(values["requests"])
    ]
    _check_requests(requests, prefixes)
    expect = values.get("expect", {})
    _check_type("expect", expect, dict)
    limits = {
        "max_outstanding_requests": len(requests),
        "expected_output_tokens": sum(request.get_expected_token_count() for request in requests),
    }
    for key in limits.keys() & expect.keys():
        if type(expect[key]) is not int or expect[key] < 1:
            raise LoadToolError(f"expect.{key} is {expect[key]!r}; expected a positive integer")
        limits[key] = expect[key]
    if (excluded_devices := expect.get("excluded_devices")) is not None:
        _check_type("expect.excluded_devices", excluded_devices, list)
        for index, device_id in enumerate(excluded_devices):
            _check_type(f"expect.excluded_devices[{index}]", device_id, int)
    return Workload(
        name=str(values.get("name", "unnamed")),
        prefixes=prefixes,
        requests=requests,
        faults=[
            parse_fault(f"faults[{index}]", entry)
            for index, entry in enumerate(values.get("faults", []))
        ],
        excluded_devices=excluded_devices,
        ignored_expect_keys=sorted(expect.keys() - EXPECT_KEYS),
        **limits,
    )


def _check_type(location: str, value: Any, expected_type: Any) -> None:
    allowed_type = int | float if expected_type is float else expected_type
    is_boolean_number = isinstance(value, bool) and expected_type in (int, float)
    if is_boolean_number or not isinstance(value, allowed_type):
        type_name = getattr(expected_type, "__name__", expected_type)
        raise LoadToolError(f"{location} is {value!r}; expected type {type_name}")


def _check_choice(location: str, value: Any, choices: Collection[str]) -> None:
    if value not in list(choices):
        expected = ", ".join(choices) or "none"
        raise LoadToolError(f"{location} {value!r} is not supported; expected: {expected}")


def _read_object(location: str, entry: Any, allowed_keys: Collection[str]) -> JsonObject:
    """Returns the members of `entry` that are not null."""
    _check_type(location, entry, dict)
    for key in entry:
        _check_choice(f"{location}: key", key, allowed_keys)
    return {key: value for key, value in entry.items() if value is not None}


def _parse_record(location: str, entry: Any, record_type: Any) -> Any:
    types = {member.name: member.type for member in fields(record_type)}
    values = _read_object(location, entry, types)
    for key, value in values.items():
        is_container = get_origin(types[key]) in (list, dict)
        expected_type = get_origin(types[key]) if is_container else types[key]
        _check_type(f"{location}.{key}", value, expected_type)
    try:
        return record_type(**values)
    except TypeError as error:
        raise LoadToolError(f"{location}: {error}") from error


def _check_requests(requests: list[Request], prefixes: dict[str, Prefix]) -> None:
    if not requests:
        raise LoadToolError("requests is empty")
    earlier_ids: set[str] = set()
    for request in requests:
        location = f"request {request.id!r}"
        if request.id in earlier_ids:
            raise LoadToolError(f"{location} is defined twice")
        _check_choice(f"{location}: client", request.client, CLIENTS)
        if request.prefix is not None:
            _check_choice(f"{location}: prefix", request.prefix, prefixes)
        for dependency in request.get_dependencies():
            if dependency not in earlier_ids:
                raise LoadToolError(f"{location} depends on {dependency!r}, which is not before it")
        earlier_ids.add(request.id)


def normalize_target(location: str, target: Any) -> str:
    """Returns `target`, a string or a list of strings, as space-separated "KIND:SELECTOR" terms."""
    terms = target if isinstance(target, list) else str(target).split()
    terms = [
        f"coordinator:{term}" if ":" not in str(term) and term != "all" else term for term in terms
    ]
    if not terms or not all(TARGET_PATTERN.fullmatch(str(term)) for term in terms):
        raise LoadToolError(f"{location} {target!r} is not a target such as 'device:1,9'")
    return " ".join(terms)


def parse_fault(location: str, entry: Any) -> Fault:
    values = _read_object(location, entry, [member.name for member in fields(Fault)])
    action = values.get("action")
    _check_choice(f"{location}: action", action, PARAMETERS_BY_ACTION)
    allowed_keys = (*PARAMETERS_BY_ACTION[str(action)], "wait_for_rejoin")
    params = _read_object(f"{location}.params", values.get("params", {}), allowed_keys)
    if "target" in values:
        values["target"] = normalize_target(f"{location}.target", values["target"])
    elif action not in ACTIONS_WITHOUT_TARGET:
        raise LoadToolError(f"{location}: action {action!r} needs a target")
    if "peers" in params:
        params["peers"] = normalize_target(f"{location}.params.peers", params["peers"])
    rejoin = params.pop("wait_for_rejoin", values.get("wait_for_rejoin", False))
    if not isinstance(rejoin, bool):
        rejoin = normalize_target(f"{location}.wait_for_rejoin", rejoin)
    fault: Fault = _parse_record(
        location, values | {"params": params, "wait_for_rejoin": rejoin}, Fault
    )
    if not 0 <= fault.at_fraction <= 1:
        raise LoadToolError(f"{location}.at_fraction is {fault.at_fraction}; expected 0 to 1")
    if action == "lie":
        _check_choice(f"{location}: mode", params.get("mode"), LIE_MODES)
        _check_choice(f"{location}: scope", params.get("scope", "all"), LIE_SCOPES)
    if action == "flip_bits":
        _check_choice(f"{location}: scope", params.get("scope", "cache"), BIT_FLIP_SCOPES)
        _check_type(f"{location}.count", params.get("count", 1), int)
    if action in ("flip_bits", "pause_store_member") and not all(
        term.startswith("coordinator:") for term in fault.target.split()
    ):
        raise LoadToolError(f"{location}: {action} is supported only on coordinators")
    if fault.throttles_coordinators():
        _check_type(f"{location}.cpu_fraction", fraction := params["cpu_fraction"], float)
        if not 0 < fraction <= 1:
            raise LoadToolError(f"{location}.cpu_fraction is {fraction}; expected above 0, up to 1")
    if action == "restore_old_disk":
        _check_type(f"{location}.snapshot_at_fraction", params.get("snapshot_at_fraction"), float)
    if fault.uses_faulty_device() and not all(
        term.startswith("device:") for term in fault.target.split()
    ):
        raise LoadToolError(f"{location}: {action} with {params} is supported only on devices")
    return fault
