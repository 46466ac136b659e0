"""Groups a record's exchanges by request, and extracts what each one says about its request."""

from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

from promise_check.record import (
    ACTIVE_STATES,
    AUDIT_RESULT_OPERATIONS,
    MESSAGES_PATH,
    RESPONSES_PATH,
    Exchange,
    Json,
    Operation,
    Record,
)

COMPLETED = "completed"
ERROR = "error"  # The outcome of a stream or a blocking call that ended with a request's error.


@dataclass(frozen=True)
class Observation:
    """What one exchange showed: the answer's tokens from `first_index`, and possibly its end."""

    exchange: Exchange
    first_index: int
    token_ids: list[int]
    text: str
    seed: int | None
    outcome: str | None  # COMPLETED, ERROR, another terminal state, or None if still active.
    finish_reason: str | None

    def get_end_index(self) -> int:
        return self.first_index + len(self.token_ids)

    def describe_source(self) -> str:
        return describe_exchange(self.exchange)


def describe_exchange(exchange: Exchange) -> str:
    return f"{exchange.operation} on {exchange.url} at {exchange.start_time_s:.3f}"


def _observe_stream(exchange: Exchange) -> Observation:
    choices = [event.get_choice() for event in exchange.events]
    objects = [event.data for event in exchange.events if isinstance(event.data, dict)]
    finish_reason = next(
        (item["finish_reason"] for item in choices if item.get("finish_reason")), None
    )
    outcome = ERROR if any(event.get_error() for event in exchange.events) else None
    return Observation(
        exchange,
        exchange.last_event_id,
        exchange.get_streamed_token_ids(),
        "".join(choice.get("text", "") for choice in choices),
        next((item["seed"] for item in objects if "seed" in item), None),
        COMPLETED if finish_reason else outcome,
        finish_reason,
    )


def _observe_body(exchange: Exchange, body: Json) -> Observation:
    if "choices" in body:
        answer, outcome = body["choices"][0], COMPLETED
        return Observation(
            exchange,
            0,
            answer["token_ids"],
            answer["text"],
            body["seed"],
            outcome,
            answer["finish_reason"],
        )
    state = None if body["state"] in ACTIVE_STATES else body["state"]
    return Observation(
        exchange, 0, body["token_ids"], body["text"], body["seed"], state, body["finish_reason"]
    )


@dataclass
class RequestHistory:
    """The exchanges of one idempotency key, in order of their start. The first is a submission."""

    key: str
    exchanges: list[Exchange]

    @cached_property
    def observations(self) -> list[Observation]:
        observations = []
        for exchange in self.exchanges:
            is_ignored = exchange.operation in ("conflict", *AUDIT_RESULT_OPERATIONS)
            has_token_ids = exchange.operation == "audit" or not self.is_chat()
            if exchange.status_code != 200 or is_ignored or not has_token_ids:
                continue
            if exchange.response_body is not None:
                observations.append(_observe_body(exchange, exchange.response_body))
            elif exchange.events:
                observations.append(_observe_stream(exchange))
        return observations

    def is_chat(self) -> bool:
        """Whether the request is of the Responses or the Messages API, which return only text."""
        return self.exchanges[0].path in (RESPONSES_PATH, MESSAGES_PATH)

    def get_body(self) -> Json:
        """Returns the submitted body, or the chat completion that is equivalent to it."""
        body = self.exchanges[0].request_body or {}
        if not self.is_chat():
            return body
        return {
            "messages": body.get("messages") or [{"role": "user", "content": body["input"]}],
            "max_tokens": body.get("max_tokens") or body["max_output_tokens"],
            "temperature": body["temperature"],
            "seed": body["seed"],
        }

    def get_last_response(self, operation: Operation) -> Json:
        """Returns an empty object if no exchange of `operation` has succeeded."""
        bodies = get_response_bodies(Record([], self.exchanges), operation)
        return bodies[-1] if bodies else {}

    def has_failed_audit(self) -> bool:
        return self.get_last_response("audit_state").get("audit") == "failed"

    def get_acknowledgements(self) -> list[Exchange]:
        return [
            exchange
            for exchange in self.exchanges
            if exchange.operation == "submit" and exchange.status_code == 200
        ]

    def get_seed(self) -> int | None:
        """Returns the submitted seed, or else the first that the station reported."""
        seeds = [self.get_body().get("seed"), *(item.seed for item in self.observations)]
        return next((seed for seed in seeds if seed is not None), None)

    def get_final_observation(self) -> Observation | None:
        """Returns the first audit that found the request ended."""
        audits = (item for item in self.observations if item.exchange.operation == "audit")
        return next((item for item in audits if item.outcome is not None), None)

    def get_outcome(self) -> str:
        final = self.get_final_observation()
        if final is not None and final.outcome is not None:
            return final.outcome
        return "unfinished" if self.get_acknowledgements() else "unacknowledged"


def group_exchanges(record: Record, first_operation: Operation) -> dict[str, list[Exchange]]:
    """Returns the exchanges of each idempotency key that starts with `first_operation`."""
    groups = defaultdict(list)
    for exchange in record.exchanges:
        if exchange.key:
            groups[exchange.key].append(exchange)
    return {key: group for key, group in groups.items() if group[0].operation == first_operation}


def build_histories(record: Record) -> list[RequestHistory]:
    return [RequestHistory(*item) for item in group_exchanges(record, "submit").items()]


def get_status_samples(record: Record) -> list[Json]:
    return get_response_bodies(record, "status")


def get_response_bodies(record: Record, operation: Operation) -> list[Json]:
    return [
        exchange.response_body
        for exchange in record.exchanges
        if exchange.operation == operation
        and exchange.status_code == 200
        and exchange.response_body
    ]
