"""One function per promise. Each is pure, and yields one message per violation."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import pairwise

from promise_check.batches import check_batches
from promise_check.chats import check_chat_events, check_library
from promise_check.check_input import CheckInput
from promise_check.faults import DeviceFaultInterval, Isolation, Outage
from promise_check.history import (
    COMPLETED,
    ERROR,
    Observation,
    RequestHistory,
    describe_exchange,
    get_status_samples,
)
from promise_check.record import (
    AUDIT_RESULT_OPERATIONS,
    END_OF_STREAM,
    UNREAD_TIMEOUT_S,
    Exchange,
    Record,
)
from promise_check.remediation_checks import check_actions, check_audits, check_demotions

# A request that returns from the queue may wait one token gap each for the running pass, for the
# recomputation of its open block, and for its next token.
READMISSION_GAP_COUNT = 3
# A replica that is cut off from the others breaks its streams within this time.
MAX_ISOLATED_STREAM_S = 2.0


def check_reference_tokens(check_input: CheckInput) -> Iterator[str]:
    """P1: every returned token equals the reference's for the same prompt and seed."""
    if not any(item.token_ids for h in check_input.histories for item in h.observations):
        yield "the record has no token, so it proves nothing"
    for history in check_input.histories:
        answer = check_input.reference_answers.get(history.key, [])
        for item in history.observations:
            source = f"{history.key}: {item.describe_source()}"
            if item.seed not in (None, history.get_seed()):
                yield f"{source} has seed {item.seed}; expected {history.get_seed()}"
            for index, token_id in enumerate(item.token_ids, item.first_index):
                expected = answer[index] if index < len(answer) else "the end of the answer"
                if token_id != expected:
                    yield f"{source} has token {token_id} at index {index}; expected {expected}"
                    break


def check_stream_order(check_input: CheckInput) -> Iterator[str]:
    """P2: streams have no gap or repetition, and nothing that a client saw is retracted."""
    for history in check_input.histories:
        for exchange in [] if history.is_chat() else history.exchanges:
            for message in _check_event_ids(exchange):
                yield f"{history.key}: {describe_exchange(exchange)} {message}"
        final = history.get_final_observation()
        if final is not None:
            for message in (*_check_retraction(history, final), *_check_text(history, final)):
                yield f"{history.key}: {message}"


def check_isolated_replicas(check_input: CheckInput) -> Iterator[str]:
    """A replica that is cut off from the others breaks its streams, so clients resume elsewhere."""
    record, isolations = check_input.record, check_input.faults.isolations
    streams = [
        (exchange, isolation)
        for isolation in isolations
        for exchange in record.exchanges
        if exchange.url == record.urls[isolation.coordinator]
        and _is_stream(exchange)
        and _overlaps_interval(exchange, isolation)
        and exchange.start_time_s < isolation.start_s
    ]
    if isolations and not streams:
        yield "no stream was open on an isolated replica, so the isolations prove nothing"
    for exchange, isolation in streams:
        open_time_s = min(exchange.end_time_s, isolation.end_s) - isolation.start_s
        if open_time_s > MAX_ISOLATED_STREAM_S:
            yield (
                f"{exchange.key}: {describe_exchange(exchange)} stayed open for "
                f"{open_time_s:.2f} s of {isolation}; the limit is {MAX_ISOLATED_STREAM_S:g} s"
            )


def _is_stream(exchange: Exchange) -> bool:
    is_blocking = (exchange.request_body or {}).get("stream") is False
    has_body = exchange.response_body is not None
    return exchange.status_code == 200 and not has_body and not is_blocking


def _check_event_ids(exchange: Exchange) -> Iterator[str]:
    if exchange.operation == "resume" and exchange.status_code == 400:
        yield f"rejected Last-Event-ID {exchange.last_event_id}: {exchange.response_body}"
    token_count = exchange.last_event_id
    has_ended = False
    for event in exchange.events:
        token_count += len(event.get_token_ids())
        if event.get_token_ids() and has_ended:
            yield f"has tokens after its end, in event {event.event_id}"
        if event.event_id != token_count and (event.event_id is not None or event.get_token_ids()):
            yield f"has event id {event.event_id}; expected the token count {token_count}"
            return
        has_ended = has_ended or bool(event.get_choice().get("finish_reason") or event.get_error())


def _check_retraction(history: RequestHistory, final: Observation) -> Iterator[str]:
    for item in history.observations:
        if final.token_ids[item.first_index : item.get_end_index()] != item.token_ids:
            yield (
                f"tokens {item.first_index} to {item.get_end_index()} of {item.describe_source()} "
                f"are not among the {len(final.token_ids)} final tokens"
            )


def _check_text(history: RequestHistory, final: Observation) -> Iterator[str]:
    """The text of a stream and of its resumptions must concatenate to the final text."""
    text_by_token_count = {0: ""}
    for item in history.observations:
        text = text_by_token_count.get(item.first_index)
        if text is None:
            continue
        text += item.text
        if not final.text.startswith(text) or (item.outcome == COMPLETED and text != final.text):
            yield f"the text up to {item.describe_source()} is {text!r}; expected {final.text!r}"
        if item.exchange.events and item.token_ids:
            text_by_token_count[item.get_end_index()] = text


def check_durability(check_input: CheckInput) -> Iterator[str]:
    """P3: an acknowledged request is never lost, and has one outcome: full answer or refusal."""
    for history in check_input.histories:
        answer = check_input.reference_answers.get(history.key, [])
        messages = [*_check_completeness(history, answer), *_check_outcome(history)]
        if history.get_acknowledgements():
            messages += _check_survival(history, check_input.record.urls)
        yield from (f"{history.key}: {message}" for message in messages)


def _check_survival(history: RequestHistory, urls: list[str]) -> Iterator[str]:
    for exchange in history.exchanges:
        if exchange.status_code == 404:
            yield f"{describe_exchange(exchange)} did not find the acknowledged request"
    audits = [item for item in history.observations if item.exchange.operation == "audit"]
    for url in urls:
        if not any(item.exchange.url == url and item.outcome for item in audits):
            yield f"the audit found no outcome on {url}"


def _check_completeness(history: RequestHistory, answer: list[int]) -> Iterator[str]:
    for item in history.observations:
        source = item.describe_source()
        if item.outcome == COMPLETED and item.get_end_index() != len(answer):
            yield f"{source} completed with {item.get_end_index()} tokens; expected {len(answer)}"
        if item.outcome is None and any(e.data == END_OF_STREAM for e in item.exchange.events):
            yield f"{source} sent {END_OF_STREAM} without a finish_reason or an error"


def _check_outcome(history: RequestHistory) -> Iterator[str]:
    final = history.get_final_observation()
    if final is None:
        return
    if final.outcome == "cancelled":
        if not any(exchange.operation == "cancel" for exchange in history.exchanges):
            yield "the request is cancelled, but no client cancelled it"
    elif final.outcome != COMPLETED and not (final.exchange.response_body or {}).get("error"):
        yield f"the request is {final.outcome} without an error"
    for item in history.observations:
        is_same_outcome = (item.outcome, item.finish_reason) == (final.outcome, final.finish_reason)
        is_same_error = item.outcome == ERROR and final.outcome != COMPLETED
        is_consistent = (is_same_outcome or is_same_error) and item.get_end_index() == len(
            final.token_ids
        )
        if item.outcome is not None and not is_consistent:
            yield (
                f"{item.describe_source()} ended as {item.outcome} after {item.get_end_index()} "
                f"tokens; the audit found {final.outcome} after {len(final.token_ids)}"
            )


def check_outages(check_input: CheckInput) -> Iterator[str]:
    """P4: beyond the fault budget, requests pause with a reason or are refused, and only then."""
    for history in check_input.histories:
        if history.get_outcome() == "refused" and not any(
            _overlaps_interval(exchange, outage)
            for exchange in history.exchanges
            for outage in check_input.faults.outages
        ):
            yield f"{history.key}: the request is refused, but was open in no outage"
    for outage in check_input.faults.outages:
        histories = [
            history
            for history in check_input.histories
            if any(_overlaps_interval(exchange, outage) for exchange in history.exchanges)
        ]
        if not histories:
            yield f"no request was open during {outage}, so it proves nothing"
        for history in histories:
            for exchange in history.exchanges:
                for message in _check_exchange_in_outage(history, exchange, outage):
                    yield f"{history.key}: {describe_exchange(exchange)} {message}"


def _overlaps_interval(
    exchange: Exchange, interval: Outage | DeviceFaultInterval | Isolation
) -> bool:
    return exchange.start_time_s < interval.end_s and exchange.end_time_s > interval.start_s


def _check_exchange_in_outage(
    history: RequestHistory, exchange: Exchange, outage: Outage
) -> Iterator[str]:
    settled_time_s = max(outage.start_s, exchange.start_time_s) + outage.settle_s
    is_new_request = history.exchanges[0].start_time_s > outage.start_s
    first_time_s = outage.start_s if is_new_request else settled_time_s
    token_times_s = [event.time_s for event in exchange.events if event.get_token_ids()]
    if is_new_request and exchange.response_body is not None:
        answer = exchange.response_body.get("choices", [exchange.response_body])[0]
        token_times_s += [exchange.end_time_s] if answer.get("token_ids") else []
    if any(first_time_s < time_s < outage.end_s for time_s in token_times_s):
        yield "received a token while no round could be verified"
    if _is_stream(exchange) and min(exchange.end_time_s, outage.end_s) > settled_time_s:
        comments = [text for time_s, text in exchange.comments if time_s <= settled_time_s]
        if not any("paus" in text for text in comments):
            yield f"was not told of the pause within {outage.settle_s} s; comments: {comments}"


def check_exclusions(check_input: CheckInput) -> Iterator[str]:
    """P5: only liars are excluded, each on evidence that verifies offline."""
    samples = get_status_samples(check_input.record)
    if not samples:
        yield "the record has no status sample, so it proves nothing"
    evidence_names: dict[tuple[int, int], set[str]] = {}
    for sample in samples:
        # A probation starts a new generation, whose state is "excluded" while it is not needed.
        on_probation = {
            (item["device"], item["generation"] + 1)
            for item in sample["exclusions"]
            if item.get("is_on_probation")
        }
        for device in sample["devices"]:
            identity = (device["id"], device["generation"])
            if device["state"] == "excluded" and identity not in on_probation:
                evidence_names.setdefault(identity, set())
        for item in sample["exclusions"]:
            identity = (item["device"], item["generation"])
            evidence_names.setdefault(identity, set()).add(item["evidence_file"])
    liars = {(liar.device, liar.generation): liar for liar in check_input.faults.liars}
    for identity, names in sorted(evidence_names.items()):
        if identity not in liars:
            yield f"honest (device, generation) {identity} was excluded"
        if not any(check_input.verified_evidence.get(name) == identity for name in names):
            yield f"(device, generation) {identity} has no valid evidence among {sorted(names)}"
    final_exclusions = samples[-1]["exclusions"] if samples else []
    still_excluded = {(item["device"], item["generation"]) for item in final_exclusions}
    for identity, liar in liars.items():
        if (liar.must_be_excluded or identity in evidence_names) and identity not in still_excluded:
            yield f"lying (device, generation) {identity} is not excluded in the last status"


def measure_token_gaps(record: Record) -> Iterator[tuple[Exchange, float, float]]:
    """Yields the start and end time of each wait for a further token on an open stream."""
    for exchange in record.exchanges:
        times_s = [event.time_s for event in exchange.events if event.get_token_ids()]
        for start_s, end_s in pairwise([*times_s, exchange.end_time_s]):
            yield exchange, start_s, end_s


def check_device_independence(check_input: CheckInput) -> Iterator[str]:
    """P6: while devices fail and rebuild within the budget, no answer stalls or is refused."""
    for interval in check_input.faults.device_fault_intervals:
        gap_count = 0
        for exchange, start_s, end_s in measure_token_gaps(check_input.record):
            gap_s = min(end_s, interval.end_s) - max(start_s, interval.start_s)
            gap_count += gap_s >= 0
            limit_s = interval.max_token_gap_s
            if gap_s > limit_s and _is_readmission(check_input.record, exchange, start_s, end_s):
                limit_s *= READMISSION_GAP_COUNT
            if gap_s > limit_s:
                yield (
                    f"{exchange.key}: {describe_exchange(exchange)} had no token for {gap_s:.2f} s "
                    f"from {start_s:.3f}; the limit from max_token_gap_s is {limit_s:g} s"
                )
        if gap_count == 0:
            yield f"no token was streamed during {interval}"
        yield from _check_pause_notices(check_input.record, interval)
        for history in check_input.histories:
            is_inside = all(
                interval.start_s < exchange.start_time_s and exchange.end_time_s < interval.end_s
                for exchange in history.exchanges
                if exchange.operation not in ("audit", *AUDIT_RESULT_OPERATIONS)
            )
            if is_inside and history.get_outcome() not in (COMPLETED, "cancelled"):
                yield f"{history.key}: the request is {history.get_outcome()} within the budget"


def _is_readmission(record: Record, exchange: Exchange, start_s: float, end_s: float) -> bool:
    """Whether the gap is the one in which an unread request returns from the queue."""
    was_unread = all(
        other.end_time_s + UNREAD_TIMEOUT_S < exchange.start_time_s
        for other in record.exchanges
        if other.key == exchange.key and other.start_time_s < exchange.start_time_s
    )
    return (
        exchange.operation == "resume"
        and was_unread
        and any(
            text == "queued" and start_s <= time_s <= end_s
            for time_s, text in exchange.comments[:1]
        )
    )


def _check_pause_notices(record: Record, interval: DeviceFaultInterval) -> Iterator[str]:
    """Detects a stalled prefill, which has no token gap because it precedes the first token."""
    for exchange in record.exchanges:
        for time_s, text in exchange.comments:
            if "paus" in text and interval.start_s < time_s < interval.end_s:
                yield f"{exchange.key}: {describe_exchange(exchange)} got {text!r} at {time_s:.3f}"
                break


def check_api_contract(check_input: CheckInput) -> Iterator[str]:
    """The documented API: idempotency keys, cancellation and well-formed responses."""
    for exchange in check_input.record.exchanges:
        source = f"{exchange.key}: {describe_exchange(exchange)}"
        status_code = exchange.status_code
        if exchange.protocol_error is not None:
            yield f"{source} could not be parsed: {exchange.protocol_error}"
        if exchange.operation == "conflict" and status_code == 200:
            yield f"{source} accepted another body for the key; expected status 409"
        if exchange.operation in ("submit", "continue") and status_code == 409:
            yield f"{source} got status 409 for the original body"
        if status_code in (400, 401, 403, 500):
            yield f"{source} got status {status_code}: {exchange.response_body}"
    for history in check_input.histories:
        request_ids = {exchange.request_id for exchange in history.get_acknowledgements()}
        if len(request_ids) > 1 or None in request_ids:
            yield f"{history.key}: expected one request id; got {request_ids}"
        for item in history.observations:
            if item.exchange.operation == "cancel" and item.outcome is None:
                yield f"{history.key}: {item.describe_source()} left the request active"
    for key, answer in check_input.replayed_answers.items():
        if answer != check_input.reference_answers[key]:
            yield f"{key}: the stored request replays to other tokens than the submitted body"


def check_health(check_input: CheckInput) -> Iterator[str]:
    """`health` is `ok` only if every node is ready, and is `paused` during an outage."""
    faults = check_input.faults
    for exchange in check_input.record.exchanges:
        status = exchange.response_body
        if exchange.operation != "status" or exchange.status_code != 200 or status is None:
            continue
        message = f"{describe_exchange(exchange)} has health {status['health']}"
        states = {node["state"] for node in status["devices"] + status["coordinators"]}
        if status["health"] == "ok" and states != {"ready"}:
            yield f"{message} with node states {sorted(states)}"
        if status["health"] == "paused":
            if any(_overlaps_interval(exchange, item) for item in faults.device_fault_intervals):
                yield f"{message} within the budget"
        elif any(
            item.start_s + item.settle_s < exchange.start_time_s <= exchange.end_time_s < item.end_s
            for item in faults.outages
        ):
            yield f"{message} in an outage; expected paused"


def count_memory_damage(record: Record) -> Counter[tuple[int, str]]:
    """Returns the largest sampled count for each coordinator id and kind of damage."""
    counts: Counter[tuple[int, str]] = Counter()
    for sample in get_status_samples(record):
        for coordinator in sample["coordinators"]:
            damage = coordinator["memory_damage"]
            counts |= Counter({(coordinator["id"], kind): damage[kind] for kind in damage})
    return counts


def check_memory_damage(check_input: CheckInput) -> Iterator[str]:
    """Exactly the coordinators whose bits were flipped report damage to their memory."""
    counts = count_memory_damage(check_input.record)
    expected_ids = set(check_input.faults.damaged_coordinators)
    for coordinator_id, kind in counts:
        if coordinator_id not in expected_ids:
            yield f"coordinator {coordinator_id} reported {kind} damage without a bit flip"
    for coordinator_id in expected_ids - {coordinator_id for coordinator_id, _ in counts}:
        yield f"coordinator {coordinator_id} reported no damage, so its bit flips prove nothing"


CHECKS: dict[str, Callable[[CheckInput], Iterator[str]]] = {
    "P1": check_reference_tokens,
    "P2": check_stream_order,
    "P3": check_durability,
    "P4": check_outages,
    "P5": check_exclusions,
    "P6": check_device_independence,
    "API": check_api_contract,
    "Isolation": check_isolated_replicas,
    "Health": check_health,
    "Memory": check_memory_damage,
    "Events": check_chat_events,
    "Library": check_library,
    "Batches": check_batches,
    "Audits": check_audits,
    "Demotion": check_demotions,
    "Remediation": check_actions,
}


def find_violations(check_input: CheckInput) -> dict[str, list[str]]:
    """Returns the messages of each violated promise.

    An answer that has failed its audit is left to `check_audits`, which rejects it unless a
    coordinator miscomputed.
    """
    histories = [history for history in check_input.histories if not history.has_failed_audit()]
    unflagged_input = replace(check_input, histories=histories)
    results = {
        name: list(check(check_input if check is check_audits else unflagged_input))
        for name, check in CHECKS.items()
    }
    return {name: messages for name, messages in results.items() if messages}
