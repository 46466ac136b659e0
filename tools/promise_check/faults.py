"""The faults that were really injected during a recording, which the record cannot show."""

import json
from dataclasses import dataclass, field
from pathlib import Path


@dataclass(frozen=True)
class Liar:
    """`must_be_excluded` is for a device that lied in so many rounds that one was checked."""

    device: int
    generation: int = 0
    must_be_excluded: bool = True


@dataclass(frozen=True)
class Outage:
    """Unix times between which fewer than k honest devices ran, so no round can be verified.

    Tokens that were verified earlier may arrive for `settle_s`, and after that time an open stream
    must have been told why it is paused.
    """

    start_s: float
    end_s: float
    settle_s: float = 10.0


@dataclass(frozen=True)
class DeviceFaultInterval:
    """Unix times between which only devices failed, within the fault budget."""

    start_s: float
    end_s: float
    max_token_gap_s: float


@dataclass(frozen=True)
class Isolation:
    """Unix times between which a coordinator could reach its clients, but no other coordinator.

    `coordinator` is the index of its URL in the record.
    """

    coordinator: int
    start_s: float
    end_s: float


@dataclass(frozen=True)
class Slowdown:
    """Unix times between which one coordinator, by id, was starved or had a slow link."""

    coordinator: int
    start_s: float
    end_s: float


@dataclass(frozen=True)
class InjectedFaults:
    """`damaged_coordinators` has the ids of the coordinators in whose cache bits were flipped.

    `miscomputing_coordinators` ran codedlm-faulty-coordinator. `expected_actions` has the kinds of
    `remediation.actions` that the faults call for, such as "takeover".
    """

    liars: list[Liar] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    device_fault_intervals: list[DeviceFaultInterval] = field(default_factory=list)
    damaged_coordinators: list[int] = field(default_factory=list)
    isolations: list[Isolation] = field(default_factory=list)
    slowdowns: list[Slowdown] = field(default_factory=list)
    miscomputing_coordinators: list[int] = field(default_factory=list)
    expected_actions: list[str] = field(default_factory=list)


def read_faults(path: Path) -> InjectedFaults:
    """Reads a JSON object with the fields of InjectedFaults. An unknown key is a ValueError."""
    content = json.loads(path.read_text(encoding="utf-8-sig"))
    try:
        faults = InjectedFaults(
            [Liar(**item) for item in content.pop("liars", [])],
            [Outage(**item) for item in content.pop("outages", [])],
            [DeviceFaultInterval(**item) for item in content.pop("device_fault_intervals", [])],
            content.pop("damaged_coordinators", []),
            [Isolation(**item) for item in content.pop("isolations", [])],
            [Slowdown(**item) for item in content.pop("slowdowns", [])],
            content.pop("miscomputing_coordinators", []),
            content.pop("expected_actions", []),
        )
    except TypeError as error:
        raise ValueError(f"{path}: {error}") from error
    if content:
        raise ValueError(f"{path} has unknown keys {sorted(content)}")
    return faults
