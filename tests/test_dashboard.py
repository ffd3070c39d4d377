"""Every view of the dashboard in headless Chromium, against a running cluster."""

import contextlib
import dataclasses
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote

import pytest
from selenium.common.exceptions import JavascriptException
from selenium.webdriver.common.keys import Keys

from bench.api_calls import ROUTE, ApiConnection, make_tunnel
from harness.api import CheckedConnection
from harness.browser import Browser, open_browser
from harness.cluster import CLOUD_HOST, IPSECGW, Cluster, manage_cluster, scrape_metrics
from harness.loopback_site import LoopbackSite
from harness.namespace import NetworkNamespace
from harness.process import run_in_background, wait_until
from harness.scapy_endpoints import ScapyPeer, build_udp_packet, open_loopback_socket
from harness.store import kill_processes

MARKUP = "<img/src=x/onerror=alert(1)><b>&amp;"
GLOBEX_TUNNELS = [f"globex/store-{index:02}" for index in range(60)]


@dataclasses.dataclass
class Server:
    endpoint: str
    operator_token: str


@pytest.fixture(scope="module")
def server(cluster: Cluster) -> Server:
    """Creates the tenant globex."""
    api = CheckedConnection(cluster)
    api.call_api("POST", "/v1/apply", {
        "tenants": [{"name": "globex"}],
        "networks": [{"tenant": "globex", "name": "prod", "vni": 100, "routes": [ROUTE]}],
        "tunnels": [{"tenant": "globex", **make_tunnel(name.split("/")[1], f"10.1.{index}.0/24"),
                     "committed_rate": "10k"} for index, name in enumerate(GLOBEX_TUNNELS)]})
    return Server(cluster.run_json("cluster status")["api_endpoints"][0], api.token)


@pytest.fixture(scope="module")
def shared_browser() -> Iterator[Browser]:
    with open_browser() as opened_browser:
        yield opened_browser


@pytest.fixture
def browser(shared_browser: Browser) -> Iterator[Browser]:
    yield shared_browser
    assert shared_browser.take_errors() == []


@pytest.fixture
def site(cluster: Cluster) -> Iterator[LoopbackSite]:
    with LoopbackSite(cluster) as connected_site:
        yield connected_site


def test_every_controller_serves_a_page_that_loads_nothing_external(
        cluster: Cluster, server: Server, browser: Browser) -> None:
    for endpoint in cluster.run_json("cluster status")["api_endpoints"]:
        visitor = ApiConnection(endpoint, cluster.credentials_directory, token="invalid")
        policy = visitor.send_request("GET", "/").headers["Content-Security-Policy"]
        assert "default-src 'none'" in policy and "unsafe" not in policy
        for path in ("/dashboard/absent.js", "/dashboard/../v1/pool", "/v1/pool"):
            assert visitor.send_request("GET", path).status == 401

        browser.sign_in(endpoint, server.operator_token)
        browser.wait_for_text(".statistic", "Ready", "3 controllers")
        assert all(url.startswith(endpoint + "/") for url in browser.list_requested_urls())


def test_sign_in_and_theme_last_across_a_reload(server: Server, browser: Browser) -> None:
    def get_background() -> str:
        return str(browser.find_element("body").value_of_css_property("background-color"))

    browser.sign_in(server.endpoint, "wrong-token")
    browser.wait_for_text("[role=alert]", "the token is not valid")
    browser.press_keys(f" {server.operator_token} ", Keys.ENTER)
    browser.wait_for_text("#identity", "Operator")
    first_background = get_background()
    browser.find_element("#theme").click()

    browser.driver.refresh()

    browser.wait_for_text("#identity", "Operator")
    assert get_background() != first_background
    browser.find_element("#sign-out").click()
    browser.wait_for_texts("h1", ["Sign in"])
    assert browser.driver.execute_script("return sessionStorage.length") == 0


def test_search_filters_and_pages(server: Server, browser: Browser, site: LoopbackSite) -> None:
    browser.sign_in(server.endpoint, server.operator_token, "/tunnels?search=GLOBEX")
    browser.wait_for_texts("tbody a", GLOBEX_TUNNELS[:50])
    for relation, summary, names in [("next", "51–60", GLOBEX_TUNNELS[50:]),
                                     ("prev", "1–50", GLOBEX_TUNNELS[:50]),
                                     ("next", "51–60", GLOBEX_TUNNELS[50:])]:
        browser.find_element(f"[rel={relation}]").click()
        browser.wait_for_texts("tbody a", names)
        assert browser.list_texts("[role=status]") == [f"{summary} of 60 tunnels"]
        assert len(browser.list_texts("footer a")) == 1
    browser.press_keys(Keys.END, "/store-1")
    browser.wait_for_texts("tbody a", GLOBEX_TUNNELS[10:20])
    browser.find_element("option[value=up]").click()
    browser.wait_for_texts("[role=status]", ["0 tunnels"])
    browser.find_element("input[type=search]").send_keys(Keys.BACKSPACE * 20, site.tunnel_name)
    browser.wait_for_texts("tbody a", [site.tunnel_name])
    browser.find_element("tbody a").click()
    browser.wait_for_texts("h1", [site.tunnel_name])


def test_keyboard_leads_from_the_map_to_a_nodes_tunnels(cluster: Cluster, server: Server,
                                                        browser: Browser) -> None:
    cluster.run_json(f"tunnel move {GLOBEX_TUNNELS[0]}", to="node-2")
    tunnels = cluster.run_json("tunnel list", node="node-2")["tunnels"]
    browser.sign_in(server.endpoint, server.operator_token)
    browser.find_element(".pool-map a")
    assert len(browser.list_texts(".pool-map a")) == len(cluster.get_node_states())

    browser.press_keys(Keys.TAB, Keys.END, Keys.TAB, Keys.ARROW_RIGHT)

    browser.wait_for_text(".node-detail", "node-2", "active")
    assert browser.get_focused_attribute("data-value") == str(len(tunnels))
    browser.press_keys(Keys.ENTER)
    browser.wait_for_texts("tbody a", [f"{row['tenant']}/{row['name']}" for row in tunnels[:50]])


def test_traffic_shows_on_the_tunnel_page_and_in_the_pool(server: Server, browser: Browser,
                                                          site: LoopbackSite) -> None:
    def send_until_measured(selector: str) -> None:
        def is_measured() -> bool:
            site.check_round_trip(payload_size=1000)
            return any(set(text) & set("123456789") for text in browser.list_texts(selector))
        wait_until(is_measured, f"{selector} is above zero")

    browser.sign_in(server.endpoint, server.operator_token, f"/tunnels/{site.tunnel_name}")
    site.peer.send_packet(build_udp_packet("10.9.9.9", CLOUD_HOST, b"outside the selectors"))
    for _ in range(5):
        site.check_round_trip(payload_size=972)

    browser.wait_for_text(".statistic", "Inbound5 kB5 packets")
    browser.wait_for_text(".statistic", "Outbound5 kB5 packets")
    browser.wait_for_text("[aria-label=Drops] li", "selector_mismatch1")
    browser.wait_for_texts(".heading .badge", ["up"])
    send_until_measured(".legend .series-primary strong")
    assert len(browser.list_texts(".chart .line")) == 2

    browser.open_route("/pool")
    browser.find_element(".pool-map a")
    send_until_measured(".statistic:nth-child(4) strong")
    browser.wait_for_texts(".legend .series-limit strong",
                           [str(len(browser.list_texts(".pool-map a")))])
    browser.wait_for_texts(".chart .line", ["", "", ""])


def test_tenant_sees_only_itself_until_its_token_is_revoked(
        cluster: Cluster, server: Server, browser: Browser, site: LoopbackSite) -> None:
    token_name = f"{site.tunnel['tenant']}/dashboard"
    token = cluster.run_json(f"token create {token_name}")["token"]

    browser.sign_in(server.endpoint, token, "/pool")

    browser.wait_for_texts("tbody a", [site.tunnel_name])
    browser.open_route("/tunnels?node=absent&search=absent")
    browser.wait_for_text(".results footer", "0 tunnels")
    browser.open_route("/tunnels?node=absent")
    browser.wait_for_texts("tbody a", [site.tunnel_name])
    assert browser.list_texts("nav a") == ["Tunnels"] and "Node" not in browser.list_texts("th")
    browser.find_element("tbody a").click()
    browser.wait_for_text("dl", site.tunnel["gateway_id"])
    assert "node-" not in browser.driver.page_source and "globex" not in browser.driver.page_source
    browser.open_route(f"/tunnels/{GLOBEX_TUNNELS[0]}")
    browser.wait_for_text("[role=alert]", "Error", "globex")
    assert browser.list_texts(".card") == []
    cluster.run_json(f"token delete {token_name}")
    browser.wait_for_texts("h1", ["Sign in"])


def test_markup_from_tenants_devices_and_links_stays_text(
        cluster: Cluster, server: Server, browser: Browser, site: LoopbackSite) -> None:
    def check_text(route: str, selector: str, expected_text: str) -> None:
        browser.open_route(route)
        browser.wait_for_text(selector, expected_text)
        assert browser.list_texts("main img, main b") == []

    # The API escapes angle brackets in identities, but an HTML parser would also decode these.
    peer_id = "CN=&ltb&gt &amp"
    cluster.run_json(f"tunnel update {site.tunnel_name}", peer_id=peer_id)
    with open_loopback_socket() as udp_socket, pytest.raises(PermissionError):
        ScapyPeer(udp_socket, site.tunnel, dataclasses.replace(site.config, local_id="<b>"))
    browser.sign_in(server.endpoint, server.operator_token)

    check_text(f"/tunnels?search={site.tunnel_name}", "td", peer_id)
    check_text(f"/tunnels/{site.tunnel_name}", "dd", peer_id)
    check_text(f"/tunnels/{site.tunnel_name}", "[aria-label=Events] li", b"<b>".hex())
    check_text(f"/tunnels?state={quote(MARKUP)}", "[role=alert]", MARKUP)

    assert browser.take_errors() == []
    with pytest.raises(JavascriptException, match="TrustedHTML"):
        browser.driver.execute_script("document.body.innerHTML = arguments[0]", MARKUP)
    browser.take_errors()


def test_move_and_failover_appear_without_a_reload(new_cluster: Cluster, browser: Browser) -> None:
    new_cluster.run_json("cluster up", nodes=6)
    with LoopbackSite(new_cluster) as site:
        new_cluster.run_json(f"tunnel move {site.tunnel_name}", to="node-1")
        browser.sign_in(new_cluster.run_json("cluster status")["api_endpoints"][1],
                        CheckedConnection(new_cluster).token)
        browser.find_element("[data-name=node-3][data-state=active]")

        moved_tunnel = new_cluster.run_json(f"tunnel move {site.tunnel_name}", to="node-3")
        browser.wait_for_text(".transfers li", site.tunnel_name, "move", "node-1 → node-3")
        new_cluster.signal_process(moved_tunnel["node"], signal.SIGKILL)

        browser.wait_for_text(".transfers li", site.tunnel_name, "failover", "node-3 → node-")
        browser.find_element("[data-name=node-3][data-state=failed]")
        browser.wait_for_texts(".legend .series-limit strong", ["5"])

        wait_until(lambda: "node-3" not in new_cluster.get_node_states(), "its record is deleted")
        browser.driver.refresh()
        browser.find_element("[data-name=node-3][data-state=failed]")
        kill_processes(new_cluster, "controller-1", "controller-2", "controller-3")
        new_cluster.run_json("cluster up")
        browser.driver.refresh()
        browser.wait_for_text(".transfers li", site.tunnel_name, "failover", "node-3 → node-")
        browser.find_element("#sign-out").click()


def test_node_filter_takes_part_of_a_name(cluster: Cluster, server: Server,
                                          browser: Browser) -> None:
    cluster.run_json(f"tunnel move {GLOBEX_TUNNELS[1]}", to="node-3")
    tunnels = cluster.run_json("tunnel list", node="node-3")["tunnels"]

    browser.sign_in(server.endpoint, server.operator_token, "/tunnels?node=E-3")

    browser.wait_for_texts("tbody a", [f"{row['tenant']}/{row['name']}" for row in tunnels[:50]])


def test_drain_lists_its_tunnels_and_leaves_less_capacity(cluster: Cluster, server: Server,
                                                          browser: Browser) -> None:
    for name in GLOBEX_TUNNELS[2:4]:
        cluster.run_json(f"tunnel update {name}", committed_rate="20M")
        cluster.run_json(f"tunnel move {name}", to="node-4")
    cluster.run_json("node drain node-3 node-4")
    demand = CheckedConnection(cluster).call_api("GET", "/v1/pool")["committed_demand"]
    browser.sign_in(server.endpoint, server.operator_token)

    browser.wait_for_text(".statistic", "Active nodes2in 2 failure domains, 2 drained")
    [load_detail] = browser.list_texts(".statistic:nth-child(5) :last-child")
    assert demand > 0.01
    assert float(load_detail.split("%")[0]) == pytest.approx(100 * demand / 2, abs=0.1)

    def list_moved_tunnels() -> set[str]:
        browser.driver.execute_script(
            "document.querySelectorAll('details').forEach((details) => details.open = true)")
        return set(browser.list_texts("details a"))

    wait_until(lambda: list_moved_tunnels() >= set(GLOBEX_TUNNELS[2:4]), "the tunnels are listed")
    cluster.run_json("node undrain node-3 node-4")


def test_tunnel_with_a_prefix_that_has_no_child_sa_is_shown_as_partial(
        cluster: Cluster, server: Server, browser: Browser, site: LoopbackSite) -> None:
    cluster.run_json(f"tunnel update {site.tunnel_name}", remote_prefix="10.1.0.0/23")

    browser.sign_in(server.endpoint, server.operator_token, f"/tunnels/{site.tunnel_name}")

    browser.wait_for_texts(".heading .badge", ["partial"])
    browser.wait_for_text("dd", "10.2.0.0/24 ↔ 10.1.1.0/24")
    browser.open_route(f"/tunnels?search={site.tunnel_name}")
    browser.wait_for_texts("tbody .badge", ["partial"])


def test_tunnel_page_follows_disconnection_and_deletion(
        cluster: Cluster, server: Server, browser: Browser, site: LoopbackSite) -> None:
    rate_selector = ".legend .series-primary strong"

    def is_rate_shown() -> bool:
        site.check_round_trip(payload_size=1000)
        return any(set(text) & set("123456789") for text in browser.list_texts(rate_selector))

    browser.sign_in(server.endpoint, server.operator_token, f"/tunnels/{site.tunnel_name}")
    wait_until(is_rate_shown, "the rate is above zero")

    site.peer.ike.delete_ike_sa()
    browser.wait_for_texts(".heading .badge", ["down"])
    assert browser.list_texts(rate_selector) == ["0 bit/s"]

    cluster.run_json(f"tunnel delete {site.tunnel_name}")
    browser.wait_for_text("[role=alert]", "does not exist")
    assert browser.list_texts(".card") == []


def test_long_names_fit_a_phone_and_a_silent_device_gets_advice(
        cluster: Cluster, server: Server, browser: Browser) -> None:
    name = "w" * 63
    CheckedConnection(cluster).call_api("POST", "/v1/apply", {
        "tenants": [{"name": name}],
        "networks": [{"tenant": name, "name": "prod", "vni": 99, "routes": [ROUTE]}],
        "tunnels": [{"tenant": name, **make_tunnel(name)}]})
    browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": False})
    browser.sign_in(server.endpoint, cluster.run_json(f"token create {name}/phone")["token"])

    for route, title in [("/tunnels", "Tunnels"), (f"/tunnels/{name}/{name}", f"{name}/{name}")]:
        browser.open_route(route)
        browser.wait_for_texts("h1", [title])
        browser.wait_for_texts(".badge", ["down"])
        assert browser.driver.execute_script(
            "return Math.max(document.documentElement.scrollWidth,"
            "document.querySelector('.badge').getBoundingClientRect().right)") <= 360

    advice = browser.find_element("[aria-label=Events] ol:empty").get_attribute("data-empty")
    assert "gateway_address" in advice
    assert advice in cluster.run_text(f"tunnel events {name}/{name}")
    browser.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_cluster_is_ready_only_with_current_data_and_every_member(new_cluster: Cluster,
                                                                  browser: Browser) -> None:
    def restart_until_ready() -> None:
        new_cluster.run_json("cluster up")
        browser.wait_for_texts(".statistic .good", ["Ready"])
        assert browser.list_texts(".outdated") == []

    outages = [(["controller-1"], "controller does not answer"),
               (["store-1", "store-2"], "the store does not answer")]
    endpoint = new_cluster.run_json("cluster up")["api_endpoints"][0]
    browser.sign_in(endpoint, new_cluster.run_json("operator-token create display")["token"])
    for name, reason in [("frontend-2", "front end 'frontend-2' is lost"),
                         ("controller-3", "only 2 of 3 controllers are live")]:
        restart_until_ready()
        kill_processes(new_cluster, name)
        browser.wait_for_texts(".statistic:first-child", [f"ClusterDegraded{reason}"])
        assert not new_cluster.run_json("cluster show")["is_ready"]

    restart_until_ready()
    kill_processes(new_cluster, "store-3")
    browser.wait_for_text(".statistic", "Degraded", "store member", "is unreachable")

    for names, alert in outages:
        restart_until_ready()
        kill_processes(new_cluster, *names)
        browser.wait_for_text("[role=alert]", alert, "Last updated at")
        assert browser.list_texts(".outdated .statistic:first-child strong") == ["Unknown"]
        assert browser.driver.execute_script(
            "document.getElementById('view').style.height = '5000px'; scrollTo(0, 3000);"
            "return document.getElementById('problem').getBoundingClientRect().top") >= 0

    restart_until_ready()
    kill_processes(new_cluster, "frontend-2")
    browser.wait_for_text(".statistic", "is lost")
    new_cluster.run_json("cluster forget frontend-2")
    browser.wait_for_text(".statistic", "Ready", "1 front end")
    browser.find_element("#sign-out").click()


def test_cluster_whose_front_end_has_no_carrier_is_down(tmp_path: Path,
                                                        resources: contextlib.ExitStack) -> None:
    namespace = resources.enter_context(contextlib.closing(NetworkNamespace()))
    namespace.run_commands("ip link add wan0 type veth peer name router0", "ip link set wan0 up")
    resources.enter_context(namespace.enter_with_calling_thread())
    new_cluster = resources.enter_context(manage_cluster(tmp_path / "cluster"))
    browser = resources.enter_context(open_browser())
    endpoint = new_cluster.run_json("cluster up", controllers=1, nodes=1)["api_endpoints"][0]
    process = new_cluster.list_processes()["frontend-1"]
    kill_processes(new_cluster, "frontend-1", "frontend-2")
    path = new_cluster.state_directory / "config" / "frontend-1.yaml"
    path.write_text(path.read_text() + "peer_interfaces: [wan0]\n")

    with run_in_background([IPSECGW, "serve", "frontend", "--config", path],
                           path.with_suffix(".log")):
        wait_until(lambda: "accepting IKE" in path.with_suffix(".log").read_text(), "it runs")
        browser.sign_in(endpoint, CheckedConnection(new_cluster).token)

        browser.wait_for_text(".statistic:first-child", "ClusterDown", "takes no traffic")
        assert scrape_metrics(process)['ipsecgw_frontend_health{check="routers"}'] == 0
    browser.find_element("#sign-out").click()
    assert browser.take_errors() == []


def test_total_outage_is_down_and_its_reasons_fit_a_phone(new_cluster: Cluster,
                                                          browser: Browser) -> None:
    endpoint = new_cluster.run_json("cluster up", nodes=2)["api_endpoints"][0]
    browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": 390, "height": 740, "deviceScaleFactor": 1, "mobile": False})
    browser.sign_in(endpoint, CheckedConnection(new_cluster).token)
    browser.wait_for_texts("[aria-label='Front-end groups'] strong", ["default"])
    assert browser.driver.execute_script(
        "const name = document.querySelector(\"[aria-label='Front-end groups'] strong\");"
        "const range = new Range(); range.selectNodeContents(name);"
        "return range.getClientRects().length") == 1

    kill_processes(new_cluster, "frontend-1", "frontend-2")

    browser.wait_for_text(".statistic:first-child", "ClusterDown", "frontend-1", "frontend-2")
    assert browser.driver.execute_script(
        "const reasons = document.querySelector('.statistic :last-child');"
        "return reasons.scrollHeight - reasons.clientHeight") == 0
    browser.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    browser.find_element("#sign-out").click()


def test_stale_totals_are_not_charted_as_idle(new_cluster: Cluster, browser: Browser) -> None:
    def has_rate() -> bool:
        return any(set(text) & set("123456789")
                   for text in browser.list_texts(".legend .series-primary strong"))

    def send_and_check_rate() -> bool:
        busy_site.check_round_trip(payload_size=1000)
        return has_rate()

    endpoint = new_cluster.run_json("cluster up")["api_endpoints"][0]
    with LoopbackSite(new_cluster) as busy_site:
        browser.sign_in(endpoint, CheckedConnection(new_cluster).token,
                        f"/tunnels/{busy_site.tunnel_name}")
        wait_until(send_and_check_rate, "the rate is above zero")

        kill_processes(new_cluster, "store-1", "store-2")
        browser.wait_for_text("[role=alert]", "cannot reach the store")
        for _ in range(8):  # Beyond the idle timeout.
            time.sleep(1)
            assert send_and_check_rate()
        new_cluster.run_json("cluster up")
    browser.find_element("#sign-out").click()


def test_outages_show_their_reasons_and_no_invented_state(new_cluster: Cluster,
                                                          browser: Browser) -> None:
    endpoint = new_cluster.run_json("cluster up", controllers=1)["api_endpoints"][0]
    token = CheckedConnection(new_cluster).token
    browser.sign_in(endpoint, token)
    browser.wait_for_texts(".statistic .good", ["Ready"])

    kill_processes(new_cluster, "store-1", "store-2")
    browser.wait_for_text("[role=alert]", "cannot reach the store")
    browser.wait_for_text(".outdated .statistic:first-child", "Degraded", "tunnels still rekey")

    new_cluster.signal_process("controller-1", signal.SIGSTOP)
    try:
        browser.open_route("/pool?again")
        browser.wait_for_text(".statistic", "Unknown")
        assert browser.find_element("[aria-label='Front-end groups'] ol").get_attribute(
            "data-empty") == "No current data"
        browser.find_element("#sign-out").click()
        browser.press_keys(token, Keys.ENTER)
        browser.wait_for_text("[role=alert]", "does not answer")
    finally:
        new_cluster.signal_process("controller-1", signal.SIGCONT)
    browser.wait_for_text("#identity", "Operator")
    browser.find_element("#sign-out").click()


def test_outage_leaves_no_rows_of_another_filter_and_no_sign_in_error(new_cluster: Cluster,
                                                                      browser: Browser) -> None:
    endpoint = new_cluster.run_json("cluster up")["api_endpoints"][0]
    token = CheckedConnection(new_cluster).token
    with LoopbackSite(new_cluster) as site:
        browser.sign_in(endpoint, token, "/tunnels")
        browser.wait_for_texts("tbody a", [site.tunnel_name])

        kill_processes(new_cluster, "controller-1")
        browser.press_keys("absent")
        browser.wait_for_texts("tbody a", [])
        browser.find_element("#sign-out").click()
        browser.press_keys(token, Keys.ENTER)
        browser.wait_for_text("[role=alert]", "does not answer")

        new_cluster.run_json("cluster up")
        browser.wait_for_text("#identity", "Operator")
    assert "".join(browser.list_texts("[role=alert]")) == ""
    browser.find_element("#sign-out").click()
