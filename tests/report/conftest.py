import contextlib
import functools
import shutil

import pytest
from playwright.sync_api import sync_playwright

CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
# Only bounds a failing test.
TIMEOUT_MILLISECONDS = 200_000


@pytest.fixture
def open_page(tmp_path):
    """Return a function that loads HTML. An error or a further request fails the test.

    The browser starts at the first call. From then on this thread cannot call `asyncio.run`.
    """
    executable_path = shutil.which("chromium") or shutil.which("chromium-browser")
    if executable_path is None:
        pytest.skip("the browser tests need `chromium` on PATH (Debian: apt-get install chromium)")
    path, errors, urls = tmp_path / "page.html", [], set()

    @functools.cache
    def create_page():
        browser = stack.enter_context(sync_playwright()).chromium.launch(
            executable_path=executable_path, args=CHROMIUM_ARGUMENTS, timeout=TIMEOUT_MILLISECONDS
        )
        stack.callback(browser.close)
        page = browser.new_page()
        page.set_default_timeout(TIMEOUT_MILLISECONDS)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: message.type == "error" and errors.append(message.text))
        page.on("request", lambda request: urls.add(request.url))
        return page

    def load_html(html, width=1200):
        path.write_text(html, encoding="utf-8")
        page = create_page()
        page.set_viewport_size({"width": width, "height": 900})
        page.goto(path.as_uri())
        return page

    with contextlib.ExitStack() as stack:
        yield load_html
    assert not errors
    assert urls <= {path.as_uri()}
