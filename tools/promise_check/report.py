"""Loads a recording, consults the oracles, and formats the result."""

from collections import Counter
from pathlib import Path

from promise_check.batches import get_line_bodies
from promise_check.check_input import CheckInput
from promise_check.checks import CHECKS, count_memory_damage, measure_token_gaps
from promise_check.faults import InjectedFaults
from promise_check.history import build_histories, get_response_bodies, get_status_samples
from promise_check.oracles import (
    compute_reference_answers,
    get_replay_bodies,
    get_submitted_bodies,
    verify_evidence_files,
    verify_receipts,
)
from promise_check.record import EVIDENCE_DIRECTORY_NAME, RECORD_FILE_NAME, read_record

MAX_PRINTED_VIOLATION_COUNT = 10
PEER_COUNT_KEYS = ("delegated_requests", "hosted_requests")


def load_check_input(
    binary_path: Path, model_directory: Path, record_directory: Path, faults: InjectedFaults
) -> CheckInput:
    record = read_record(record_directory / RECORD_FILE_NAME)
    histories = build_histories(record)
    evidence_directory = record_directory / EVIDENCE_DIRECTORY_NAME
    bodies = get_submitted_bodies(histories) | get_line_bodies(record)
    return CheckInput(
        record,
        histories,
        faults,
        compute_reference_answers(binary_path, model_directory, bodies),
        verify_evidence_files(binary_path, model_directory, evidence_directory),
        compute_reference_answers(binary_path, model_directory, get_replay_bodies(histories)),
        verify_receipts(binary_path, model_directory, histories),
    )


def format_report(check_input: CheckInput, violations: dict[str, list[str]]) -> str:
    record, histories = check_input.record, check_input.histories
    finals = [history.get_final_observation() for history in histories]
    responses = Counter(
        f"{exchange.operation} {'failed' if exchange.transport_error else exchange.status_code}"
        for exchange in record.exchanges
    )
    states = Counter(d["state"] for sample in get_status_samples(record) for d in sample["devices"])
    peers = [peer for sample in get_status_samples(record) for peer in sample.get("peers", [])]
    max_gap_s = max(
        (end_s - start_s for _, start_s, end_s in measure_token_gaps(record)), default=0
    )
    unread_states = {
        request["id"]: request["state"]
        for body in get_response_bodies(record, "list")
        for request in body["data"]
        if request["is_unread"]
    }
    audit_states = Counter(item.get_last_response("audit_state").get("audit") for item in histories)
    passage_count = sum(len(body["passages"]) for body in get_response_bodies(record, "search"))
    lines = [
        f"requests: {len(histories)} {dict(Counter(item.get_outcome() for item in histories))}",
        f"answer tokens: {sum(len(final.token_ids) for final in finals if final)}",
        f"responses: {dict(sorted(responses.items()))}",
        f"sampled device states: {dict(states)}",
        f"last listed states of unread requests: {dict(Counter(unread_states.values()))}",
        f"memory damage by (coordinator, kind): {dict(count_memory_damage(record))}",
        f"verified evidence: {sorted(set(check_input.verified_evidence.values()))}",
        f"audits: {dict(audit_states)}; verified receipts: {len(check_input.verified_receipts)}",
        f"batch lines: {len(get_line_bodies(record))}; library passages: {passage_count}",
        f"largest token gap on one connection: {max_gap_s:.2f} s",
    ]
    if peers:
        counts = {key: sum(peer[key] for peer in peers) for key in PEER_COUNT_KEYS}
        lines.append(f"sums over the status samples: {counts}")
    is_exercised = {
        "P4": check_input.faults.outages,
        "P6": check_input.faults.device_fault_intervals,
        "Isolation": check_input.faults.isolations,
        "Events": any(history.is_chat() for history in histories),
        "Library": passage_count,
        "Batches": get_line_bodies(record),
        "Audits": any(audit_states),
        "Demotion": check_input.faults.slowdowns,
        "Remediation": check_input.faults.expected_actions,
    }
    for name in CHECKS:
        if name in violations:
            lines.append(f"{name}: {len(violations[name])} VIOLATIONS")
            lines += [f"  {message}" for message in violations[name][:MAX_PRINTED_VIOLATION_COUNT]]
        else:
            lines.append(f"{name}: {'passed' if is_exercised.get(name, True) else 'not exercised'}")
    return "\n".join(lines)
