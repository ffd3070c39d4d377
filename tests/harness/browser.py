"""The dashboard in headless Chromium."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from harness.process import wait_until

CHROMIUM_ARGUMENTS = (
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "--window-size=1440,1000")


class Browser:
    """Methods take CSS selectors."""

    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def sign_in(self, endpoint: str, token: str, route: str = "") -> None:
        """Load the page without an earlier token, and submit token with the keyboard."""
        self.driver.get(f"{endpoint}/dashboard/icon.svg")
        self.driver.execute_script("sessionStorage.clear()")
        self.driver.get(f"{endpoint}/#{route}")
        wait_until(lambda: self.get_focused_attribute("id") == "token", "the form has the focus")
        self.press_keys(token, Keys.ENTER)

    def open_route(self, route: str) -> None:
        self.driver.execute_script("location.hash = arguments[0]", route)

    def press_keys(self, *keys: str) -> None:
        self.driver.switch_to.active_element.send_keys(*keys)

    def get_focused_attribute(self, name: str) -> str:
        return str(self.driver.execute_script(
            "return document.activeElement.getAttribute(arguments[0])", name))

    def find_element(self, selector: str) -> Any:
        return wait_until(lambda: list(self.driver.find_elements(By.CSS_SELECTOR, selector)),
                          f"the page has {selector}")[0]

    def list_texts(self, selector: str) -> list[str]:
        """Return the text of each visible match, all from one moment."""
        return list(self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".filter((match) => match.checkVisibility()).map((match) => match.textContent)",
            selector))

    def wait_for_text(self, selector: str, *expected_parts: str) -> None:
        """Wait until one visible match contains all expected_parts."""
        wait_until(lambda: any(all(part in text for part in expected_parts)
                               for text in self.list_texts(selector)),
                   f"{selector} contains {expected_parts}")

    def wait_for_texts(self, selector: str, expected_texts: list[str]) -> None:
        wait_until(lambda: self.list_texts(selector) == expected_texts,
                   f"the texts of {selector} are {expected_texts}")

    def list_requested_urls(self) -> list[str]:
        return list(self.driver.execute_script(
            "return performance.getEntriesByType('resource').map((entry) => entry.name)"))

    def take_errors(self) -> list[str]:
        """Return the exceptions and policy violations since the last call."""
        return [entry["message"] for entry in self.driver.get_log("browser")
                if entry["level"] == "SEVERE" and entry["source"] != "network"]


@contextlib.contextmanager
def open_browser() -> Iterator[Browser]:
    chromium_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    assert chromium_path and driver_path, "chromium and chromedriver must be on PATH"
    options = webdriver.ChromeOptions()
    options.binary_location = chromium_path
    options.accept_insecure_certs = True  # Each test cluster has its own authority.
    for argument in CHROMIUM_ARGUMENTS:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium does not start as root without it.
    with webdriver.Chrome(options=options, service=Service(driver_path)) as driver:
        yield Browser(driver)
