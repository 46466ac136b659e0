"""The input of all checks."""

from dataclasses import dataclass

from promise_check.faults import InjectedFaults
from promise_check.history import RequestHistory
from promise_check.record import Record


@dataclass(frozen=True)
class CheckInput:
    record: Record
    histories: list[RequestHistory]
    faults: InjectedFaults
    reference_answers: dict[str, list[int]]  # By idempotency key; a batch's line adds /CUSTOM_ID.
    verified_evidence: dict[str, tuple[int, int]]  # The accused (device, generation) by file name.
    replayed_answers: dict[str, list[int]]  # The reference's, for the stored `request` of a key.
    verified_receipts: frozenset[str] = frozenset()  # Idempotency keys.
