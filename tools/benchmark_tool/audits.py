"""The measure of audits, and the option that keeps them out of the other measures."""

import subprocess
import time

from benchmark_tool.figures import format_request_times
from benchmark_tool.station_driver import StationDriver
from load_tool.errors import LoadToolError
from load_tool.history import ClientHistory
from load_tool.processes import wait_until
from load_tool.station import get_binary_path

IDLE_DELAY_S = 2  # As AuditOptions::idle_delay.


def make_audit_options() -> list[str]:
    """The audits of a measure would run during its rooflines. A variant can override this."""
    command = [str(get_binary_path()), "verify", "--help"]
    has_audits = "receipt" in subprocess.run(command, capture_output=True, text=True).stdout
    return ["--coordinator-option", "audit=off"] if has_audits else []


def measure_audit(driver: StationDriver, prompt_token_count: int) -> str:
    """Times a question on an idle station and its audit, and then one that interrupts an audit."""
    driver.warm_up(has_faults=driver.options.has_faults)
    _wait_for_audits(driver)
    first = _ask_question(driver, prompt_token_count)
    audit_s = _wait_for_audits(driver)
    state = driver.station.replicas[0].fetch_json(f"/v1/requests/{first.request_id}")["audit"]
    if state != "passed":
        raise LoadToolError(
            f"the audit is {state}; the variant needs --coordinator-option audit=idle or =required"
        )
    text = f"{format_request_times(first)}, passed {audit_s:.1f} s later"
    if audit_s < IDLE_DELAY_S / 2:
        return text
    _ask_question(driver, prompt_token_count)
    time.sleep((IDLE_DELAY_S + audit_s) / 2)
    interrupting = _ask_question(driver, prompt_token_count)
    return f"{text}; during an audit: {format_request_times(interrupting)}"


def _ask_question(driver: StationDriver, prompt_token_count: int) -> ClientHistory:
    requests = driver.make_requests(1, prompt_token_count, driver.options.answer_token_count)
    return driver.run_requests(requests).clients[0]


def _wait_for_audits(driver: StationDriver) -> float:
    """Returns the seconds that it has waited."""
    start_s = time.monotonic()
    wait_until(
        lambda: all(status["audits"]["pending"] == 0 for status in driver.station.fetch_statuses()),
        "no audit is pending",
        timeout_s=3600,
    )
    return time.monotonic() - start_s
