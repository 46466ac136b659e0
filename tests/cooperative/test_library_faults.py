"""The cooperative's library with a directory from a backup, and with failing coordinators."""

import re
import shutil
import signal
import subprocess
from contextlib import ExitStack
from functools import partial

import pytest

from boards.board_network import requires_root
from cooperative_support import cut_power, restore_power, run_cooperative_command, start_cooperative
from health_support import SMALL_STATION
from library_support import list_pages, run_library_command
from load_tool.processes import find_children, wait_until
from load_tool.station import get_binary_path, run_command, start_station
from store_support import read_highest_record, wait_for_loss_report


def add_document(directory, name):
    """Adds a document that the question "rust" finds."""
    path = directory.parent / name
    path.write_text(f"Rust in {name}")
    return run_library_command(directory, "add", path)


def list_documents(replica):
    pages = list_pages(replica, "rust")
    return None if pages is None else sorted(name for name, _ in pages)


def wait_for_documents(replicas, expected_names):
    wait_until(
        lambda: all(list_documents(replica) == expected_names for replica in replicas),
        f"the library has {expected_names}",
    )


def restore_backup(directory, backup):
    shutil.rmtree(directory / "library")
    shutil.copytree(backup, directory / "library")


def find_revision_id(result, location):
    assert (result.returncode, "2 conflicting revisions" in result.stderr) == (1, True), result
    return re.search(rf"(\w{{8}}) of .*{location}", result.stderr)[1]


def test_change_in_a_directory_from_a_backup_conflicts(tiny_model, tmp_path):
    directory, backup = tmp_path / "cooperative", tmp_path / "backup"
    with start_cooperative(tiny_model, directory, {"north": (), "south": ()}) as (stations, _):
        north, south = stations
        replicas = [station.replicas[0] for station in stations]
        assert add_document(directory, "first.txt").returncode == 0
        shutil.copytree(directory / "library", backup)
        cut_power(south)
        assert add_document(directory, "newer.txt").returncode == 0
        cut_power(north)
        restore_backup(directory, backup)
        assert "no station has it" in add_document(directory, "offline.txt").stderr
        # A second change makes this the later revision, whatever the clock says.
        assert add_document(directory, "offline.txt").returncode == 1
        restore_power(north)

        manifest = (directory / "library/manifest").read_bytes()
        result = run_library_command(directory, "sync")
        assert "in this directory. Documents that differ: offline.txt\n" in result.stderr
        assert "in station north. Documents that differ: newer.txt\n" in result.stderr
        revision_id = find_revision_id(result, "station north")
        assert find_revision_id(add_document(directory, "other.txt"), "north") == revision_id
        assert find_revision_id(run_library_command(directory, "remove", "first.txt"), "north")
        assert (directory / "library/manifest").read_bytes() == manifest
        wait_for_documents(replicas[:1], ["first.txt", "newer.txt"])

        # A station that has missed newer.txt accepts the change, but cannot pass it on.
        cut_power(north)
        restore_power(south)
        assert "1 of 2" in run_library_command(directory, "sync").stdout
        restore_power(north)
        log = north.directory / "coordinator-0.restarted.log"
        wait_until(lambda: "was not made from" in log.read_text(), "north refuses the revision")
        wait_for_documents(replicas[:1], ["first.txt", "newer.txt"])
        wait_for_documents(replicas[1:], ["first.txt", "offline.txt"])

        result = run_library_command(directory, "sync", "--keep", "00000000")
        assert "no reachable copy has the revision 00000000" in result.stderr
        assert "2 of 2" in run_library_command(directory, "sync", "--keep", revision_id).stdout
        wait_for_documents(replicas, ["first.txt", "newer.txt"])
        assert add_document(directory, "offline.txt").returncode == 0
        wait_for_documents(replicas, ["first.txt", "newer.txt", "offline.txt"])


@pytest.mark.parametrize("is_upload_complete", [False, True])
def test_upload_survives_a_new_disk_and_a_power_cut(tiny_model, tmp_path, is_upload_complete):
    directory, path = tmp_path / "cooperative", tmp_path / "manual.txt"
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    path.write_text("\f".join(f"plot{index} " + "soil " * 500 for index in range(1, 2001)))
    with start_station(tiny_model, directory / "stations/north", SMALL_STATION) as station:
        run_cooperative_command(directory, "cooperative", "sync")
        assert add_document(directory, "withdrawn.txt").returncode == 0
        first = station.coordinators[0]
        command = [get_binary_path(), "library", "add", path, "--cooperative", directory]
        library = first.data_directory / "library"
        wait_for_documents(station.replicas, ["withdrawn.txt"])
        former_manifest = (library / "manifest").read_bytes()
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as upload:
            wait_until(lambda: len(list(library.glob("parts/*"))) > 2, "the upload has started")
            if is_upload_complete:
                wait_until(
                    lambda: (library / "manifest").read_bytes() != former_manifest,
                    "the first coordinator has the revision",
                )
            station.kill_nodes([first], with_store_members=True)
            assert "1 of 1 stations" in upload.communicate()[0]
        station.replace_disk(first, None)
        station.start_node(first)
        wait_until(lambda: station.has_joined(first), "the coordinator has joined")
        assert run_library_command(directory, "remove", "withdrawn.txt").returncode == 0
        cut_power(station)
        restore_power(station)
        wait_until(
            lambda: all(
                list_pages(replica, "rust plot2000") == [("manual.txt", 2000)]
                for replica in station.replicas
            ),
            "every coordinator has the manual",
        )
        wait_for_documents(station.replicas, [])


def test_old_disks_serve_no_removed_document(tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    with start_station(tiny_model, directory / "stations/north", SMALL_STATION) as station:
        run_cooperative_command(directory, "cooperative", "sync")
        for name in ("kept.txt", "withdrawn.txt"):
            assert add_document(directory, name).returncode == 0
        wait_for_documents(station.replicas, ["kept.txt", "withdrawn.txt"])
        for node in station.coordinators:
            station.copy_disk(node, tmp_path / node.name)
        former_revision = station.replicas[0].fetch_json("/v1/revision")["revision"]
        assert run_library_command(directory, "remove", "withdrawn.txt").returncode == 0
        # No other write follows, so only the removal's own can reveal the old disks.
        wait_until(
            lambda: all(read_highest_record(node) > former_revision for node in station.devices),
            "the devices have witnessed the removal",
            timeout_s=60,
        )
        station.kill_nodes(station.coordinators, with_store_members=True)
        for node in station.coordinators:
            station.replace_disk(node, tmp_path / node.name)
            station.start_node(node)
        wait_for_loss_report(station)
        assert list_documents(station.replicas[0]) is None
        run_command(get_binary_path(), "store", "accept-loss", "--directory", station.directory)
        for replica in station.replicas:
            assert wait_until(partial(list_documents, replica), "it serves") == ["kept.txt"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only store writes are witnessed")
def test_change_without_the_store_outlasts_an_old_disk(tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    with start_station(tiny_model, directory / "stations/north", SMALL_STATION) as station:
        run_cooperative_command(directory, "cooperative", "sync")
        for name in ("kept.txt", "withdrawn.txt"):
            add_document(directory, name).check_returncode()
        wait_for_documents(station.replicas, ["kept.txt", "withdrawn.txt"])
        first, second, third = station.coordinators
        station.kill_nodes([first], with_store_members=True)
        # With two voters left, this ends the quorum.
        for member in find_children([third.process]):
            member.send_signal(signal.SIGSTOP)
        station.copy_disk(second, tmp_path / "card")
        run_library_command(directory, "remove", "withdrawn.txt").check_returncode()
        station.kill_nodes([second, third], with_store_members=True)
        station.replace_disk(second, tmp_path / "card")
        for node in (first, second):
            station.start_node(node)
        assert wait_until(partial(list_documents, station.replicas[0]), "it serves") == ["kept.txt"]


@requires_root
def test_confirmed_change_needs_a_majority_and_leaves_the_stores_reserve(tiny_model, tmp_path):
    directory, path = tmp_path / "cooperative", tmp_path / "manual.txt"
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    path.write_text("\f".join(f"plot{index} " + "soil " * 500 for index in range(1, 1001)))
    with (
        ExitStack() as mounts,
        start_station(tiny_model, directory / "stations/north", SMALL_STATION) as station,
    ):
        run_cooperative_command(directory, "cooperative", "sync")
        libraries = [node.data_directory / "library" for node in station.coordinators]
        for library in libraries:
            library.mkdir(exist_ok=True)
            run_command("mount", "-t", "tmpfs", "-o", "size=387m", "tmpfs", library)
            mounts.callback(run_command, "umount", "--lazy", library)
        assert add_document(directory, "first.txt").returncode == 0
        result = run_library_command(directory, "add", path)
        assert (result.returncode, "reserved for the store" in result.stdout) == (1, True), result
        assert all(shutil.disk_usage(library).free >= 384 << 20 for library in libraries)
        assert run_library_command(directory, "remove", path.name).returncode == 0

        for library in libraries:  # Below the reserve, a small library still works.
            run_command("mount", "-o", "remount,size=8m", library)
        filler = libraries[0] / "filler"
        filler.write_bytes(bytes(shutil.disk_usage(libraries[0]).free))
        result = add_document(directory, "second.txt")
        assert (result.returncode, "north lacks the library" in result.stdout) == (0, True), result
        for replica in station.replicas:
            assert list_documents(replica) in (None, ["first.txt", "second.txt"])
        filler.unlink()

        assert run_library_command(directory, "remove", "first.txt").returncode == 0
        station.kill_nodes(station.coordinators[1:2], with_store_members=True)
        for replica in station.replicas:
            assert list_documents(replica) in (None, ["second.txt"])
        wait_for_documents(station.replicas[::2], ["second.txt"])
