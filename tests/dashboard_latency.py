"""Times the dashboard's pages and searches on a running local cluster.

Usage: cd tests && python3 -m dashboard_latency STATE_DIRECTORY
"""

import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

from harness.browser import Browser, open_browser
from harness.cluster import Cluster

RUN_COUNT = 10
SEARCH_SCRIPT = """
const input = document.querySelector("input[type=search]");
input.value = arguments[0];
input.dispatchEvent(new Event("input"));
"""


def measure_steps(steps: dict[str, Callable[[], None]]) -> None:
    """Run the steps in turn, and print their durations, which include WebDriver's polling."""
    durations: dict[str, list[float]] = {name: [] for name in steps}
    for _ in range(RUN_COUNT):
        for name, run_step in steps.items():
            start_time = time.monotonic()
            run_step()
            durations[name].append(1000 * (time.monotonic() - start_time))
    for name, values in durations.items():
        print(f"{name}: median {statistics.median(values):.0f} ms, worst {max(values):.0f} ms")


def measure_dashboard(browser: Browser) -> None:
    def load_page(route: str, selector: str) -> None:
        browser.driver.execute_script("history.replaceState(null, '', arguments[0])", "#" + route)
        browser.driver.refresh()
        browser.find_element(selector)

    def search_tunnels(text: str, expected_summary: str) -> None:
        browser.driver.execute_script(SEARCH_SCRIPT, text)
        browser.wait_for_texts("[role=status]", [expected_summary])

    load_page("/tunnels", "tbody a")
    name = browser.list_texts("tbody a")[-1]
    measure_steps({"pool page": lambda: load_page("/pool", ".pool-map a"),
                   "tunnel page": lambda: load_page(f"/tunnels/{name}", "dd"),
                   "tunnel list": lambda: load_page("/tunnels", "tbody a"),
                   "search without a match": lambda: search_tunnels("no-match", "0 tunnels")})


def main() -> None:
    cluster = Cluster(Path(sys.argv[1]))
    with open_browser() as browser:
        browser.sign_in(cluster.run_json("cluster status")["api_endpoints"][0],
                        (cluster.credentials_directory / "api-token").read_text().strip())
        measure_dashboard(browser)


if __name__ == "__main__":
    main()
