import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=60_000)

_CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


@pytest.fixture(scope="module")
def browser_context():
    if (path := shutil.which("chromium")) is None:
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=path, args=_CHROMIUM_ARGUMENTS)
        # The tests' certificates are self-signed.
        context = browser.new_context(ignore_https_errors=True)
        # This tab keeps the window open. A new window costs three times the CPU time of a new tab.
        context.new_page()
        yield context


@pytest.fixture
def page(browser_context):
    """The dashboard uses only `sessionStorage`, so tabs share no state."""
    page, errors = browser_context.new_page(), []
    page.on("pageerror", errors.append)
    yield page
    page.close()
    assert errors == []
