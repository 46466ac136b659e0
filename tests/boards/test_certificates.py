"""The cooperative's root, as stock TLS clients and a browser see it."""

import os
import re
import shutil
import socket
import ssl
import time
from contextlib import suppress

import pytest
from board_network import COORDINATOR_HOSTS, SMALL_CODE, STATION, UPDATE, requires_root
from playwright.sync_api import expect

from clock_offset import make_clock_launcher
from load_tool.api_client import HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

DAY_S = 24 * 3600
EXPIRY_WARNING = "certificate with less than 30 days left"


def fetch_expiry_time(client):
    address = (COORDINATOR_HOSTS[0], 8443)
    with client.tls_context.wrap_socket(
        socket.create_connection(address), server_hostname=address[0]
    ) as connection:
        return ssl.cert_time_to_seconds(connection.getpeercert()["notAfter"])


@pytest.mark.parametrize(
    ("options", "valid_names", "invalid_names"),
    [
        (
            (),
            ["IP:192.168.1.10", "IP:fd00::1", "DNS:north.internal"],
            ["DNS:bank.example", "IP:203.0.113.7", "IP:2001:db8::1"],
        ),
        (
            ("--permit", "farm.example"),
            ["DNS:a.farm.example"],
            ["DNS:afarm.example", "IP:10.0.0.1"],
        ),
        (
            ("--permit", "10.1.0.0/16"),
            ["IP:10.1.2.3"],
            ["IP:10.2.0.1", "IP:fd00::1", "DNS:a.example"],
        ),
    ],
)
def test_the_root_is_valid_only_for_permitted_names(tmp_path, options, valid_names, invalid_names):
    run_command(
        *(get_binary_path(), "cooperative", "init", "--directory", tmp_path),
        *("--name", "Cooperativa Agrícola, S.C.", *options),
    )

    def verify_certificate(name):
        certificate = run_command(
            *("openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-keyout", os.devnull),
            *("-subj", "/CN=test", "-addext", f"subjectAltName={name}"),
            *("-CA", tmp_path / "root-ca.pem", "-CAkey", tmp_path / "authority/root-ca-key.pem"),
        )
        run_command(
            "openssl", "verify", "-CAfile", tmp_path / "root-ca.pem", input_text=certificate
        )

    for name in valid_names:
        verify_certificate(name)
    for name in invalid_names:
        with pytest.raises(LoadToolError, match="permitted subtree violation"):
            verify_certificate(name)


def test_no_certificate_outlasts_the_root_and_a_renewal_reports_its_expiry(tmp_path):
    cooperative = tmp_path / "cooperative"
    init = (get_binary_path(), "cooperative", "init", "--directory", cooperative)
    run_command(*make_clock_launcher(days=-3660), *init)
    with pytest.raises(LoadToolError, match="root is valid only until"):
        run_command(get_binary_path(), "cooperative", "renew", "--cooperative", cooperative)
    station = cooperative / "stations/north"
    hosts = ",".join(COORDINATOR_HOSTS)
    run_command(get_binary_path(), "init", "--directory", station, "--coordinator", hosts)
    root_date, chain_date = (
        run_command("openssl", "x509", "-noout", "-enddate", "-in", path)
        for path in (cooperative / "root-ca.pem", station / "coordinator-0/https-chain.pem")
    )
    assert chain_date == root_date


def test_bad_input_creates_nothing(tmp_path):
    create = (get_binary_path(), "cooperative", "init", "--directory", tmp_path / "cooperative")
    for options, message in (
        (("--permit", "10.0.0.0/33"), "neither a DNS domain nor a network"),
        (("--permit", "*.farm.example"), "neither a DNS domain nor a network"),
        (("--name", "x" * 49), "1 to 48 characters"),
    ):
        with pytest.raises(LoadToolError, match=message):
            run_command(*create, *options)
    assert not list(tmp_path.iterdir())
    run_command(*create)
    with pytest.raises(LoadToolError, match="already exists"):
        run_command(*create)
    with pytest.raises(LoadToolError, match=r"host north\.example is outside"):
        run_command(
            *(get_binary_path(), "init", "--directory", tmp_path / STATION),
            *("--coordinator", "north.example", "--allow-unsafe-layout"),
        )
    assert not (tmp_path / STATION).exists()


def test_init_refuses_the_host_of_another_station_until_that_is_removed(tmp_path):
    run_command(get_binary_path(), "cooperative", "init", "--directory", tmp_path)

    def initialize_station(name, hosts):
        directory = tmp_path / "stations" / name
        arguments = ("--directory", directory, "--coordinator", hosts, "--allow-unsafe-layout")
        run_command(get_binary_path(), "init", *arguments)

    initialize_station("north", "10.1.0.10,fd00::1,a.internal")
    for host in ("10.1.0.10", "fd00:0::0001", "A.internal"):
        with pytest.raises(LoadToolError, match="is a coordinator of station north"):
            initialize_station("south", f"10.2.0.10,10.2.0.11,{host}")
    assert not (tmp_path / "stations/south").exists()
    (tmp_path / "stations/north").rename(tmp_path / "north")  # So no command contacts its hosts.
    with pytest.raises(LoadToolError, match="removal is saved"):
        run_command(
            get_binary_path(), "cooperative", "remove", "north", "--yes", "--cooperative", tmp_path
        )
    (tmp_path / "north").rename(tmp_path / "stations/north")
    initialize_station("south", "10.1.0.10")


@requires_root
def test_a_lagging_clock_neither_hides_an_expiry_nor_fails_status(network):
    network.set_up_small_station()

    def run_at_offset(offset_days, *command):
        return run_command(
            *make_clock_launcher(days=offset_days),
            *(get_binary_path(), *command),
            *("--directory", network.directory / STATION),
            *("--ca-file", network.directory / "cooperative/root-ca.pem"),
        )

    for command in (["status"], ["fleet", "status"]):
        assert EXPIRY_WARNING in run_at_offset(370, *command)  # The boards lag by this much.
        assert EXPIRY_WARNING not in run_at_offset(-900, *command)
    client = network.connect_client()
    pattern = r'codedlm_node_certificate_expiry_timestamp_seconds\{node="coordinator-0"\} (\S+)'
    assert float(re.search(pattern, client.fetch_text("/metrics"))[1]) == fetch_expiry_time(client)


@requires_root
def test_an_existing_station_adopts_the_root_and_renews_an_expired_certificate(network):
    network.run_codedlm(
        *("init", "--directory", "old", "--coordinator", COORDINATOR_HOSTS[0], *SMALL_CODE),
        *("--coordinator-option", f"model_directory={network.model}", "data_directory=data"),
        *("--device-option", "data_directory=data", "--allow-unsafe-layout"),
    )
    network.run_codedlm("cooperative", "init", "--directory", "cooperative")
    station = (network.directory / "old").rename(network.directory / STATION)

    def install_node(board, role, node_id):
        shutil.copytree(station / f"{role}-{node_id}", board.directory, dirs_exist_ok=True)
        board.start_program(get_binary_path(), role, "--config", board.directory / f"{role}.toml")

    coordinator = network.add_board("manual", COORDINATOR_HOSTS[0])
    install_node(coordinator, "coordinator", 0)
    for slot in range(3):
        install_node(network.add_board("manual"), "device", slot)
    old_client = network.connect_client(ca_file=station / "authority/coordinator-ca.pem")
    phone = network.connect_client()
    network.wait_for_states({"device-3": "unavailable"}, old_client)
    with pytest.raises(ssl.SSLCertVerificationError):
        fetch_expiry_time(phone)

    run_command(
        *make_clock_launcher(days=-400), get_binary_path(), "enroll", "--directory", station
    )
    install_node(coordinator, "coordinator", 0)
    network.add_board("spare").switch_on().wait_for_log("this board is pending")
    with pytest.raises(ssl.SSLCertVerificationError, match="expired"):
        fetch_expiry_time(phone)

    def fetch_report_unless_paused():
        # A restarted coordinator answers boards before its devices are ready.
        with suppress(LoadToolError):
            return network.run_on_station("status")

    assert EXPIRY_WARNING in wait_until(fetch_report_unless_paused, "the station generates")
    with pytest.raises(LoadToolError, match="expired"):
        network.run_on_station("status", "--ca-file", "cooperative/root-ca.pem")
    renew = ("cooperative", "renew", "--cooperative", "cooperative")
    assert "valid until" in network.run_codedlm(*renew)
    assert 390 * DAY_S < fetch_expiry_time(phone) - time.time() < 397 * DAY_S
    wait_until(lambda: "certificate" not in phone.fetch_text("/v1/status"), "the warning ends")
    for ca_file in ("cooperative/root-ca.pem", station / "authority/coordinator-ca.pem"):
        # Debian builds wget with GnuTLS.
        run_command(
            *("wget", "--no-proxy", "-O-", "--ca-certificate", network.directory / ca_file),
            f"{phone.url}/metrics",
        )
    with pytest.raises(HttpStatusError, match="for another key"):
        root = (network.directory / "cooperative/root-ca.pem").read_text()
        phone.fetch_json("/v1/https-certificate", "POST", {"https_chain": root})

    network.run_on_station("board", "approve", "spare")
    coordinator.switch_off()
    with pytest.raises(LoadToolError, match="1 of 1 certificates were not renewed"):
        network.run_codedlm(*renew)
    # Both the renewal and the approval outlast the restart.
    install_node(coordinator, "coordinator", 0)
    network.wait_for_states()
    network.check_answer(phone)
    network.check_answer(old_client)


@requires_root
def test_a_browser_that_trusts_the_root_approves_a_board_with_one_click(network, browser):
    devices = network.set_up_small_station()
    database = network.directory / ".pki/nssdb"
    database.mkdir(parents=True)
    run_command(
        *("certutil", "-d", f"sql:{database}", "-A", "-t", "C,,", "-n", "cooperative"),
        *("-i", network.directory / "cooperative/root-ca.pem"),
    )
    launcher = network.directory / "chromium"
    launcher.write_text(f'#!/bin/sh\nexec nsenter --net --target {os.getpid()} chromium "$@"\n')
    launcher.chmod(0o755)
    environment = os.environ | {"HOME": str(network.directory)}
    with browser.browser_type.launch(executable_path=launcher, env=environment) as lan_browser:
        page = lan_browser.new_page(viewport={"width": 360, "height": 700})
        client = network.connect_client()
        page.goto(f"{client.url}/station#key={client.api_key}")
        network.cause_exclusion(devices[2], 2)
        devices[2].switch_on()
        expect(page.locator("#admission")).to_contain_text("Board 2, serial number board-2")
        page.get_by_label("Why is this board trusted again?").fill("<b>overheated</b>")
        page.get_by_role("button", name="Reinstate").click()
        network.wait_for_states()

        spare = network.add_board("f" * 64).switch_on()
        page.get_by_role("button", name="Keep as a spare").click()
        expect(page.locator("#reserve")).to_contain_text("Spares: 1, secured: 0")
        page.get_by_role("button", name="Withdraw").click()
        expect(page.get_by_label("Slot")).to_contain_text("Replaces board 2 (ready)")

        network.cause_exclusion(devices[2], 2)
        expect(page.get_by_label("Slot")).to_contain_text("Replaces board 2 (excluded)")
        assert page.evaluate("document.querySelector('main').scrollWidth <= innerWidth")
        questions = []
        page.once("dialog", lambda dialog: (questions.append(dialog.message), dialog.dismiss()))
        page.get_by_label("Slot").select_option("1")
        page.get_by_role("button", name="Approve").click()
        assert "Board 1 is ready. Revoke it" in questions[0]
        page.get_by_label("Slot").select_option("2")
        page.get_by_role("button", name="Approve").click()
        expect(page.locator("#admission")).to_have_text(f"Board {spare.serial} is now device-2.")
    network.wait_for_states()
    network.check_answer()


def update_with_own_certificate(network, monkeypatch, name):
    certificate_file, key_file = (network.directory / file for file in ("own.pem", "own.key"))
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate_file))
    network.add_option("coordinator", f'https_certificate_file = "{certificate_file}"')
    network.add_option("coordinator", f'https_key_file = "{key_file}"')
    run_command(
        *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=north"),
        *("-addext", f"subjectAltName={name}", "-keyout", key_file, "-out", certificate_file),
    )
    network.run_on_station(*UPDATE, "--all-at-once", "--timeout-seconds", 30)


@requires_root
def test_update_refuses_a_certificate_that_lacks_the_host(network, monkeypatch):
    network.set_up_minimal_station(1)
    with pytest.raises(LoadToolError, match=r"no board was changed.*does not list its host"):
        update_with_own_certificate(network, monkeypatch, "DNS:north.farm.example")


@requires_root
def test_update_names_a_certificate_that_it_does_not_trust(network, monkeypatch):
    network.set_up_minimal_station(1)
    update_with_own_certificate(network, monkeypatch, f"IP:{COORDINATOR_HOSTS[0]}")
    monkeypatch.delenv("SSL_CERT_FILE")
    with pytest.raises(LoadToolError) as error:
        network.run_on_station(*UPDATE)
    assert "the certificate is not trusted: self-signed certificate" in str(error.value)
    assert "store" not in str(error.value).partition(" exited with ")[2]


@requires_root
def test_operator_commands_trust_the_ca_file_variable(network, monkeypatch):
    network.set_up_minimal_station(1)
    cooperative_arguments = ("Ana", "--cooperative", "cooperative")
    network.run_codedlm("key", "create", *cooperative_arguments)
    update_with_own_certificate(network, monkeypatch, f"IP:{COORDINATOR_HOSTS[0]}")
    monkeypatch.delenv("SSL_CERT_FILE")
    monkeypatch.setenv("CODEDLM_CA_FILE", str(network.directory / "own.pem"))
    network.run_codedlm("key", "revoke", *cooperative_arguments)
    network.run_on_station(*UPDATE)
    monkeypatch.setenv("CODEDLM_URL", "https://127.0.0.1:1")  # The file is that station's.
    with pytest.raises(LoadToolError, match="the certificate is not trusted"):
        network.run_on_station(*UPDATE)


@requires_root
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="one file is checked")
def test_update_refuses_a_certificate_that_lacks_another_host(network, monkeypatch):
    network.set_up_minimal_station(3)
    with pytest.raises(LoadToolError, match=r"no board was changed.*does not list"):
        update_with_own_certificate(network, monkeypatch, f"IP:{COORDINATOR_HOSTS[0]}")


@requires_root
@pytest.mark.xfail(strict=True, raises=LoadToolError, reason="--ca-file is not passed on")
def test_command_for_a_cooperative_trusts_the_ca_file_option(network, monkeypatch):
    network.set_up_minimal_station(1)
    cooperative_arguments = ("Ana", "--cooperative", "cooperative")
    network.run_codedlm("key", "create", *cooperative_arguments)
    update_with_own_certificate(network, monkeypatch, f"IP:{COORDINATOR_HOSTS[0]}")
    monkeypatch.delenv("SSL_CERT_FILE")
    network.run_codedlm("key", "revoke", *cooperative_arguments, "--ca-file", "own.pem")


def renew_with_clock_offset(network, offset_days):
    arguments = ("cooperative", "renew", "--cooperative", network.directory / "cooperative")
    run_command(*make_clock_launcher(days=offset_days), get_binary_path(), *arguments)


@requires_root
def test_renewal_with_a_clock_that_is_ahead_installs_a_valid_certificate(network):
    network.set_up_minimal_station(1)
    for offset_days in (30, 366):
        renew_with_clock_offset(network, offset_days)
        remaining_days = (fetch_expiry_time(network.connect_client()) - time.time()) / DAY_S
        assert round(remaining_days) == offset_days + 396


@requires_root
@pytest.mark.xfail(
    strict=True, raises=ssl.SSLCertVerificationError, reason="no clock is known to be right"
)
def test_renewal_with_a_clock_that_is_years_ahead_installs_a_valid_certificate(network):
    network.set_up_minimal_station(1)
    with suppress(LoadToolError):
        renew_with_clock_offset(network, 730)
    fetch_expiry_time(network.connect_client())
