"""The web console in headless Chromium, and changes to show in it."""

import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, eventually, route
from selenium.webdriver import Chrome, ChromeOptions, ChromeService
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from hopcheck import Change

QUIET = ["gpu", "quic", "background-networking", "component-update", "sync", "dev-shm-usage"]


class Page:
    def __init__(self, browser: Chrome) -> None:
        self.browser = browser

    def texts(self, selector: str) -> list[str]:
        """Read in one go, since the page replaces its elements as it refreshes."""
        script = "return [...document.querySelectorAll(arguments[0])].map(it => it.textContent)"
        texts: list[str] = self.browser.execute_script(script, selector)
        return texts

    def shows(self, selector: str, text: str) -> None:
        eventually(lambda: any(text in it for it in self.texts(selector)))

    def click(self, selector: str) -> None:
        self.browser.execute_script("document.querySelector(arguments[0]).click()", selector)

    def type(self, form: str = "trace", **fields: str) -> None:
        for name, text in fields.items():
            field = self.browser.find_element(By.CSS_SELECTOR, f"#{form} [name={name}]")
            field.clear()
            field.send_keys(text)

    def choose(self, selector: str, index: int) -> None:
        Select(self.browser.find_element(By.CSS_SELECTOR, selector)).select_by_index(index)

    def run(self, script: str) -> Any:
        return self.browser.execute_script(script)

    def facts(self) -> dict[str, str]:
        texts = self.texts(".facts > *")
        return dict(zip(texts[::2], texts[1::2], strict=True))

    def count(self, selector: str, text: str) -> int:
        return sum(text in it for it in self.texts(selector))

    def open(self, cluster: Cluster) -> None:
        self.browser.get(f"http://{cluster.gateways[0]}/")

    def follow(self, link: str) -> None:
        """As someone does who was sent it."""
        self.browser.get("about:blank")
        self.browser.get(link)


@contextlib.contextmanager
def browsing(home: Path, settings: dict[str, Any] | None = None) -> Iterator[Page]:
    """The browser takes its certificates from `home`."""
    chromium, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not chromium or not driver:
        pytest.skip("this test needs chromium and chromedriver on the PATH")
    options = ChromeOptions()
    options.binary_location = chromium
    for flag in ["headless", "no-first-run", *(f"disable-{it}" for it in QUIET)]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.add_experimental_option("prefs", settings or {})
    with Chrome(options, ChromeService(driver, env={**os.environ, "HOME": str(home)})) as browser:
        browser.set_window_size(1400, 1200)
        yield Page(browser)
        browser.save_screenshot(home / "last.png")
        problems = browser.execute("getLog", {"type": "browser"})["value"]
        assert [it for it in problems if it["source"] != "network"] == []


def trust(home: Path, authority: Path) -> str:
    """Makes Chromium's store of certificates, and returns its name."""
    if not all(map(shutil.which, ["openssl", "certutil", "pk12util"])):
        pytest.skip("this test needs openssl, certutil and pk12util on the PATH")
    (home / ".pki/nssdb").mkdir(parents=True)
    store = f"sql:{home}/.pki/nssdb"
    subprocess.run(["certutil", "-d", store, "-N", "--empty-password"], check=True)
    add = ["-A", "-n", "hopcheck", "-t", "C,,", "-i", str(authority)]
    subprocess.run(["certutil", "-d", store, *add], check=True)
    return store


def trust_and_hold(home: Path, authority: Path, credential: Path) -> None:
    """Adds a credential too, by way of the manual's `openssl` command."""
    store, bundle = trust(home, authority), home / "credential.p12"
    commands: list[list[str | Path]] = [
        ["openssl", "pkcs12", "-export", "-in", credential, "-out", bundle, "-passout", "pass:"],
        ["pk12util", "-d", store, "-i", bundle, "-W", ""],
    ]
    for command in commands:
        subprocess.run(command, check=True)


@pytest.fixture
def blank_page(tmp_path: Path) -> Iterator[Page]:
    with browsing(tmp_path) as page:
        yield page


@pytest.fixture
def page(cluster: Cluster, blank_page: Page) -> Page:
    blank_page.open(cluster)
    return blank_page


def answer_with(page: Page, path: str, script: str) -> None:
    """Has `script` make the page's lines for a call out of the cluster's `lines`."""
    page.run(f"""
        const real = fetch;
        window.fetch = async (url, options) => {{
          const response = await real(url, options);
          if (!url.startsWith("v1/{path}")) return response;
          const lines = (await response.text()).split("\\n").filter(Boolean).map((it) => JSON.parse(it));
          return new Response(({script}).map((it) => JSON.stringify(it)).join("\\n"));
        }};""")  # noqa: E501


def lose_calls(page: Page, path: str) -> None:
    """Until the page's `isDown` is cleared."""
    page.run(f"""
        const real = fetch;
        window.isDown = true;
        window.fetch = async (url, options) => {{
          if (isDown && url.startsWith("v1/{path}")) throw new TypeError("Failed to fetch");
          return real(url, options);
        }};""")


def flapping(first_seq: int, count: int) -> list[Change]:
    """spine1 breaks rack 2's route at each odd `seq`, and mends it at each even one."""
    seqs = range(first_seq, first_seq + count)
    return [route("spine1", seq, 2, "nowhere" if seq % 2 else "t2") for seq in seqs]


def idle(switch: str, first_seq: int, count: int) -> list[Change]:
    return [{"switch": switch, "seq": first_seq + n, "ops": []} for n in range(count)]


def seconds_ago(change: Change, seconds: float) -> Change:
    return {**change, "time_us": int(time.time_ns() // 1000 - seconds * 1e6)}
