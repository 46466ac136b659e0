"""Checks of what a station does about its own faults: audits, demotions and automatic actions."""

from collections.abc import Iterator

from promise_check.check_input import CheckInput
from promise_check.history import COMPLETED, RequestHistory, get_status_samples
from promise_check.record import Json


def check_audits(check_input: CheckInput) -> Iterator[str]:
    """Exactly the wrong answers fail their audits and are corrected, and receipts verify."""
    faulty_ids = check_input.faults.miscomputing_coordinators
    for history in check_input.histories:
        if state := history.get_last_response("audit_state"):
            for message in _check_audit(check_input, history, state):
                yield f"{history.key}: {message}"
    quarantined_ids = {
        coordinator["id"]
        for sample in get_status_samples(check_input.record)
        for coordinator in sample["coordinators"]
        if coordinator.get("is_quarantined")
    }
    for coordinator_id in sorted(quarantined_ids - set(faulty_ids)):
        yield f"coordinator {coordinator_id} was quarantined, but did not miscompute"
    if faulty_ids and not quarantined_ids:
        yield f"none of the miscomputing coordinators {faulty_ids} was quarantined"


def _check_audit(check_input: CheckInput, history: RequestHistory, state: Json) -> Iterator[str]:
    answer = check_input.reference_answers.get(history.key, [])
    is_right = state["token_ids"] == answer[: len(state["token_ids"])]
    if state["audit"] in ("pending", "skipped") and state["token_ids"]:
        yield f"the audit is {state['audit']} at the end"
    if state["audit"] == "passed" and not is_right:
        yield "a wrong answer has passed its audit"
    if state["audit"] == "failed":
        if not check_input.faults.miscomputing_coordinators:
            yield "the audit has failed, but no coordinator miscomputed"
        # Log probabilities are audited too, and the reference does not print them.
        # A request with a required audit ends before its wrong token.
        body = history.get_body()
        is_truncated = body.get("require_audit") and state.get("state") != COMPLETED
        if is_right and "logprobs" not in body and not is_truncated:
            yield "a right answer has failed its audit"
        yield from _check_failed_answer(history, answer)
    if any(exchange.operation == "receipt" for exchange in history.exchanges):
        if history.key not in check_input.verified_receipts:
            yield "the request has passed its audit, but has no receipt that verifies"
        elif history.get_last_response("receipt")["token_ids"] != answer:
            yield "the receipt has other tokens than the reference"


def _check_failed_answer(history: RequestHistory, answer: list[int]) -> Iterator[str]:
    correction = history.get_last_response("correction")
    actual = tuple(correction.get(name) for name in ("state", "audit", "token_ids"))
    is_cancelled = any(exchange.operation == "cancel" for exchange in history.exchanges)
    if actual != (COMPLETED, "passed", answer) and (correction or not is_cancelled):
        yield f"the correction is {actual}; expected the audited tokens {answer}"
    for item in history.observations if history.get_body().get("require_audit") else []:
        if item.token_ids != answer[item.first_index : item.get_end_index()]:
            yield f"{item.describe_source()} has a wrong token despite require_audit"


def check_demotions(check_input: CheckInput) -> Iterator[str]:
    """A slow coordinator is demoted while it is slow, and is reinstated afterwards."""
    for slowdown in check_input.faults.slowdowns:
        states = [
            (exchange.end_time_s, exchange.response_body["coordinators"][slowdown.coordinator])
            for exchange in check_input.record.exchanges
            if exchange.operation == "status"
            and exchange.status_code == 200
            and exchange.response_body
        ]
        ready_times_s = [time_s for time_s, node in states if node["state"] == "ready"]
        other_times_s = [time_s for time_s, node in states if node["state"] != "ready"]
        if not any(slowdown.start_s < time_s < slowdown.end_s for time_s in other_times_s):
            yield f"no status sample shows a demotion during {slowdown}"
        if not any(time_s > slowdown.end_s for time_s in ready_times_s):
            yield f"no status sample shows a reinstatement after {slowdown}"


def check_actions(check_input: CheckInput) -> Iterator[str]:
    """The station takes the expected remedies, and no others."""
    kinds = {
        action["kind"]
        for sample in get_status_samples(check_input.record)
        for action in sample.get("remediation", {}).get("actions", [])
    }
    expected_kinds = set(check_input.faults.expected_actions)
    for kind in sorted(expected_kinds - kinds):
        yield f"no status sample has the expected action {kind!r}"
    for kind in sorted(kinds - expected_kinds - {"exclusion"}):
        yield f"the station took the unexpected action {kind!r}"
