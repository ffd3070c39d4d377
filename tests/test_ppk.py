"""Post-quantum pre-shared keys (RFC 8784), with Debian's strongSwan."""

import contextlib
from pathlib import Path

import pytest

from harness.certificate_office import CertificateOffice
from harness.office import NO_RESTART, Office, OfficeSite
from harness.pki import write_file
from harness.post_quantum import PPK, rekey_from_device, set_ppk, update_tunnel
from harness.process import wait_until

pytestmark = [pytest.mark.interop, pytest.mark.one_data_path]


@pytest.mark.parametrize("authentication", ["psk", "certificate"])
def test_ppk_must_match(office_site: OfficeSite, resources: contextlib.ExitStack,
                        authentication: str) -> None:
    office = (Office if authentication == "psk" else CertificateOffice)(office_site, resources)
    config_without_ppk = office.get_device_config(**NO_RESTART)
    set_ppk(office)
    config = office.get_device_config(**NO_RESTART)

    def restart_device(device_config: str) -> None:
        office.kill_device()
        office.start_device(device_config)

    for device_config, kind in [(config_without_ppk, "ppk_missing"),
                                (config.replace(PPK.encode().hex(), "ab" * 32), "wrong_ppk")]:
        restart_device(device_config)
        assert office.wait_for_event(kind)["advice"]
        assert office.show_tunnel()["state"] == "down"
    restart_device(config)
    for _ in office.iterate_placements():
        rekey_from_device(office, "ike")
        rekey_from_device(office, "child")
        office.wait_for_paths()
    assert office.show_tunnel()["is_ppk_used"]

    update_tunnel(office, ppk_file="/dev/null")
    restart_device(config)
    assert office.wait_for_event("unexpected_ppk")["advice"]
    restart_device(config.replace("ppk_required = yes", "ppk_required = no"))
    office.wait_for_paths()
    wait_until(lambda: not office.show_tunnel()["is_ppk_used"], "the new IKE SA has no PPK")


def test_ppk_is_exported_only_as_a_secret_and_is_in_no_file(office: Office,
                                                            tmp_path: Path) -> None:
    cluster = office.site.cluster
    error = cluster.run_expecting_error(f"tunnel update {office.tunnel}",
                                        ppk_file=write_file(tmp_path / "short", "x" * 31))
    assert "has 31 bytes, expected 32 to 256" in error
    assert "expected 1 to 64 letters" in cluster.run_expecting_error(
        f"tunnel update {office.tunnel}", ppk_id='a"b')
    assert not office.show_tunnel()["has_ppk"]
    set_ppk(office, ppk_id="key-1")
    office.connect_device()
    update_tunnel(office, post_quantum="required")
    config = office.get_device_config()
    assert "use strongswan" in cluster.run_expecting_error(
        f"tunnel device-config {office.tunnel}", device="libreswan")
    assert "has no setting for it" in cluster.run_expecting_error(
        f"tunnel device-config {office.tunnel}", device="cisco")
    sheet = cluster.run_text(f"tunnel device-config {office.tunnel}", device="generic")
    assert PPK.encode().hex() in sheet and "mlkem768" in sheet

    declaration = write_file(tmp_path / "export.yaml", cluster.run_text("export --secrets"))
    assert PPK in declaration.read_text()
    assert PPK not in cluster.run_text("export") + str(office.show_tunnel())
    assert f"omits the ppk of tunnel {office.tunnel}" in cluster.run_for_warnings("export")
    assert not cluster.run_for_warnings("export --secrets")
    update_tunnel(office, ppk_file="/dev/null", ppk_id="none", post_quantum="preferred")
    assert "ppk" not in office.get_device_config()
    cluster.run_text("apply", file=declaration)

    assert office.get_device_config() == config
    files = [path for path in cluster.state_directory.rglob("*") if path.is_file()]
    assert any(path.suffix == ".log" for path in files) and any(path.name == "db" for path in files)
    for path in files:
        content = path.read_bytes()
        assert PPK.encode() not in content and PPK.encode().hex().encode() not in content, path
