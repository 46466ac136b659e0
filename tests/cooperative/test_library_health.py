"""A conflict between the library revisions of one station's coordinators is a health reason."""

import shutil

from test_library_faults import add_document, find_revision_id, restore_backup, wait_for_documents

from library_support import run_library_command
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station


def test_conflict_within_a_station_is_a_health_reason(tiny_model, tmp_path):
    directory, backup = tmp_path / "cooperative", tmp_path / "backup"
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    arguments = ("--coordinators", 3, "--devices", 1, "-k", 1, "-f", 0)
    with start_station(tiny_model, directory / "stations/north", arguments) as station:

        def list_conflict_levels():
            return [
                status["health"]
                for status in station.fetch_statuses()
                if "library_conflict" in [reason["code"] for reason in status["health_reasons"]]
            ]

        assert add_document(directory, "first.txt").returncode == 0
        assert list_conflict_levels() == []
        wait_for_documents(station.replicas, ["first.txt"])
        shutil.copytree(directory / "library", backup)
        *first_nodes, last_node = station.coordinators
        station.kill_nodes([last_node], with_store_members=True)
        assert add_document(directory, "newer.txt").returncode == 0
        station.kill_nodes(first_nodes, with_store_members=True)
        restore_backup(directory, backup)
        add_document(directory, "offline.txt")
        station.start_node(last_node)

        def has_offline_revision():
            run_library_command(directory, "sync")
            manifest = (directory / "library/manifest").read_bytes()
            paths = (station.directory / "coordinator-2").rglob("manifest")
            return any(path.read_bytes() == manifest for path in paths)

        wait_until(has_offline_revision, "coordinator 2 has the backup's change")
        for node in first_nodes:
            station.start_node(node)
        wait_until(lambda: list_conflict_levels() == ["degraded"] * 3, "health has the conflict")
        revision_id = find_revision_id(run_library_command(directory, "sync"), "this directory")
        assert run_library_command(directory, "sync", "--keep", revision_id).returncode == 0
        wait_for_documents(station.replicas, ["first.txt", "offline.txt"])
        assert list_conflict_levels() == []
