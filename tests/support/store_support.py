"""Steps that the tests of restored disks share."""

import re

from load_tool.processes import wait_until


def read_highest_record(device):
    path = device.data_directory / "witness"
    records = re.findall(rb"(?s)witness1(.{8})", path.read_bytes()) if path.exists() else []
    return max((int.from_bytes(record, "little") for record in records), default=0)


def wait_for_loss_report(station):
    def is_loss_reported():
        reasons = [status["pause_reason"] for status in station.fetch_statuses()]
        return len(reasons) == 3 and all("store accept-loss" in str(text) for text in reasons)

    wait_until(is_loss_reported, "every coordinator reports the loss")
