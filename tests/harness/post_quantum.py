"""Steps of an Office whose rekeys have ML-KEM, and so two exchanges each."""

import contextlib
import re
from collections.abc import Iterator

from bench.api_calls import ApiConnection
from harness.ike_filter import Messages, set_dropped_messages
from harness.office import Office
from harness.pki import write_file
from harness.process import wait_until
from harness.strongswan import STRONGSWAN_6
from harness.traffic_history import Exchange

PPK = "a post-quantum key of at least 32 bytes"
FAST_RETRANSMISSION = "retransmit_timeout = 0.5\nretransmit_base = 1\nretransmit_tries = 200"
CLASSICAL_PROPOSAL = "aes256gcm16-prfsha256-x25519"
SA_STATES = {"ike": "ESTABLISHED", "child": "INSTALLED"}
BUSY_PATTERN = re.compile("active:|passive:|REKEY")

DEVICE_REQUEST = Messages(Exchange.CREATE_CHILD_SA, is_from_device=True, is_response=False)
DEVICE_RESPONSE = Messages(Exchange.CREATE_CHILD_SA, is_from_device=True, is_response=True)
GATEWAY_REQUEST = Messages(Exchange.CREATE_CHILD_SA, is_from_device=False, is_response=False)
DEVICE_FOLLOW_UP = Messages(Exchange.IKE_FOLLOWUP_KE, is_from_device=True, is_response=False)
DEVICE_FOLLOW_UP_RESPONSE = Messages(Exchange.IKE_FOLLOWUP_KE, is_from_device=True,
                                     is_response=True)


def update_tunnel(office: Office, **options: object) -> None:
    """Any controller may have the tunnel's shard. A read makes each apply the change."""
    office.update_tunnel(**options)
    cluster = office.site.cluster
    path = "/v1/tenants/" + office.tunnel.replace("/", "/tunnels/")
    with office.site.gateway.enter_with_calling_thread():
        for endpoint in cluster.run_json("cluster status")["api_endpoints"]:
            connection = ApiConnection(endpoint, cluster.credentials_directory, "")
            assert connection.send_request("GET", path).status == 200


@contextlib.contextmanager
def require_ml_kem(office: Office) -> Iterator[None]:
    """Also make strongSwan 6 the device, and at the end stop dropping its messages."""
    office.installation = STRONGSWAN_6
    update_tunnel(office, post_quantum="required")
    try:
        yield
    finally:
        set_dropped_messages(office.namespace)


def set_ppk(office: Office, **options: object) -> None:
    ppk_file = write_file(office.directory / "ppk", f"\ufeff{PPK}\r\n")
    update_tunnel(office, ppk_file=ppk_file, **options)


def wait_for_log(office: Office, text: str, offset: int = 0) -> None:
    wait_until(lambda: text in office.read_device_log()[offset:], f"the device logs '{text}'")


def wait_for_key_exchange(office: Office, expected: str) -> None:
    wait_until(lambda: str(office.show_tunnel()["key_exchange"]) == expected,
               f"the key_exchange is {expected}")


def get_only_sa_id(office: Office, sa_kind: str) -> int:
    def list_single_id() -> list[int]:
        sa_ids = office.device.list_sa_ids(SA_STATES[sa_kind])
        is_idle = not BUSY_PATTERN.search(office.device.run_swanctl("--list-sas"))
        return sa_ids if is_idle and len(sa_ids) == 1 else []

    return wait_until(list_single_id, f"the device has one {sa_kind} SA and no exchange")[0]


def rekey_from_device(office: Office, sa_kind: str) -> None:
    get_only_sa_id(office, sa_kind)
    office.replace_sa(SA_STATES[sa_kind], f"--{sa_kind}-id")


def start_lost_gateway_rekey(office: Office, sa_kind: str) -> int:
    """Return the ID of an SA whose rekey request the gateway is retransmitting."""
    def count_requests() -> int:
        return office.site.read_history().count_requests(Exchange.CREATE_CHILD_SA, True)

    request_count = count_requests()
    set_dropped_messages(office.namespace, GATEWAY_REQUEST)
    update_tunnel(office, **{f"{sa_kind}_lifetime": "2s"})
    rekey_from_device(office, sa_kind)
    wait_until(lambda: count_requests() > request_count, "the gateway rekeys")
    update_tunnel(office, **{f"{sa_kind}_lifetime": "1h"})
    return get_only_sa_id(office, sa_kind)


def finish_rekey(office: Office, sa_kind: str, old_id: int) -> None:
    set_dropped_messages(office.namespace)
    wait_until(lambda: get_only_sa_id(office, sa_kind) > old_id, f"SA {old_id} is replaced")
    office.wait_for_paths()


def check_single_handshake(office: Office) -> None:
    """Also check that both SAs have ML-KEM, and that the ends agree on the IKE SA's keys."""
    rekey_from_device(office, "child")
    office.wait_for_paths()
    assert len(re.findall(r"generating IKE_AUTH re", office.read_device_log())) == 1
    listing = office.device.run_swanctl("--list-sas")
    assert re.search(r"PRF_\w+/\w+/KE1_ML_KEM", listing), listing
    assert re.search(r"INSTALLED.*/KE1_ML_KEM", listing), listing
    office.site.read_history().check_safety()


def move_tunnel(office: Office) -> None:
    office.site.cluster.run_json(f"tunnel move {office.tunnel}")
