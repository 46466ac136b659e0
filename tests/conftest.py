"""Fixtures for models, real stations and a browser. CODEDLM_BINARY selects the build."""

import re
import shutil
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

from load_tool.station import get_binary_path, run_command
from page_model import PAGE_MODEL
from station_checks import run_module_station, start_checked_station

BROWSER_TIMEOUT_MS = 120_000


def pytest_collection_modifyitems(items):
    """A worker reserves consecutive tests, so long neighbours would run one after the other."""
    items.sort(key=lambda item: item.get_closest_marker("starts_first") is None)


def generate_model(tmp_path_factory, preset, *options):
    directory = tmp_path_factory.mktemp("models") / preset
    arguments = ["model", "generate", "--preset", preset, "--seed", 1, *options]
    run_command(get_binary_path(), *arguments, "--output", directory)
    return directory


@pytest.fixture(scope="session")
def legacy_model(tmp_path_factory):
    """Has arithmetic version 1, which release 0.4.0 runs."""
    return generate_model(tmp_path_factory, "tiny", "--arithmetic-version=1")


@pytest.fixture(scope="session")
def tiny_model(tmp_path_factory):
    return generate_model(tmp_path_factory, "tiny")


@pytest.fixture(scope="session")
def small_model(tmp_path_factory):
    return generate_model(tmp_path_factory, "small")


@pytest.fixture(scope="session")
def other_model(tmp_path_factory):
    """Has the shape of `tiny_model`, and other weights."""
    directory = tmp_path_factory.mktemp("models") / "other"
    arguments = ["model", "generate", "--preset=tiny", "--seed=2", "--weight-bits=5"]
    run_command(get_binary_path(), *arguments, "--output", directory)
    return directory


@pytest.fixture(scope="session")
def page_model(tmp_path_factory):
    return PAGE_MODEL.create_model(tmp_path_factory.mktemp("models"))


@pytest.fixture(scope="module")
def shared_station(tiny_model, tmp_path_factory):
    """One station on `tiny_model` for a module's tests, which must leave every node healthy."""
    yield from run_module_station(tiny_model, tmp_path_factory)


@pytest.fixture(scope="module")
def page_station(page_model, tmp_path_factory):
    """As `shared_station`, on `page_model`."""
    yield from run_module_station(page_model, tmp_path_factory)


@pytest.fixture
def launch_station(tiny_model, tmp_path):
    """Returns a function that starts a LocalStation with extra `codedlm up` arguments."""
    with ExitStack() as stack:

        def launch(*up_arguments, model=tiny_model):
            # pytest deletes tmp_path after a test that passed.
            directory = Path(tempfile.mkdtemp(prefix="station-", dir=tmp_path))
            return stack.enter_context(start_checked_station(model, directory, up_arguments))

        yield launch


@pytest.fixture(scope="module")
def browser():
    expect.set_options(timeout=BROWSER_TIMEOUT_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser):
    """A phone-sized page, which must raise no error and request nothing beyond loopback."""
    problems = []
    with browser.new_context(viewport={"width": 360, "height": 700}) as context:
        context.set_default_timeout(BROWSER_TIMEOUT_MS)
        new_page = context.new_page()
        new_page.on("pageerror", lambda error: problems.append(error.message))
        new_page.on("request", lambda call: "//127.0.0.1:" in call.url or problems.append(call.url))
        yield new_page
    assert problems == []


@pytest.fixture
def unsanitized_binary():
    if re.search(rb"__[at]san_init", Path(get_binary_path()).read_bytes()):
        pytest.skip("a sanitizer's shadow memory exceeds the limits of address space and RSS")
