"""Files and text as users really write them, through the command line."""

import json
from pathlib import Path

import pytest
import yaml

from harness.cluster import Cluster
from harness.pki import create_authority
from harness.process import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, run_command

IPSECGW_LOAD = BINARY_DIRECTORY / "ipsecgw-load"
EXAMPLE = (REPOSITORY_DIRECTORY / "docs/acme.yaml").read_text()
CONTROL_TEXT = "a\x1b[2J\x9b2J\r\x7f\u202e\u2028z"


def make_declarations(tenant: str, vni: int, psk: str) -> str:
    """Return the example with the YAML text psk, and with a second tunnel that merges the first."""
    text = EXAMPLE.replace("acme", tenant).replace("vni: 100", f"vni: {vni}")
    return text.replace("tunnels:\n  - ", "tunnels:\n  - &office\n    ") + (
        f"    psk: {psk}\n"
        "  - <<: *office\n"
        "    name: branch\n"
        "    peer_id: branch.example\n"
        "    remote_prefixes: [10.5.0.0/24]\n"
        f"    psk: the branch key of {tenant}\n"
        "---\n")


def is_printable(text: str) -> bool:
    return text.replace("\n", "").isprintable()


@pytest.mark.parametrize("psk, expected_error", [
    ('"{}', "no closing quote"), ("!Ref {}", "unsupported YAML tag"), ("#{}", "psk: has no value"),
    ("", "psk: has no value"), ("null", "psk: is null"), ("{}: x", "put single quotes")])
def test_ambiguous_psk_is_refused_and_not_printed(cluster: Cluster, tmp_path: Path, psk: str,
                                                  expected_error: str) -> None:
    secret = "confidential-0123456789"
    path = tmp_path / "ambiguous.yaml"
    path.write_text(make_declarations("ambiguous", 9100, psk.format(secret)))

    error = cluster.run_expecting_error(f"apply -f {path}")

    assert expected_error in error and secret not in error
    assert "does not exist" in cluster.run_expecting_error("tenant show ambiguous")


def test_psk_survives_utf16_and_export(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "unicode.yaml"
    text = make_declarations("unicode", 9101, '"0123456789abcdef \u010d \\ufffe"')
    path.write_bytes(text.replace("\n", "\r\n").encode("utf-16"))

    assert cluster.run_json(f"apply -f {path}")["created_count"] == 4

    path.write_text(cluster.run_text("export unicode --secrets"))
    _, office = yaml.safe_load(path.read_text())["tunnels"]
    assert office["psk"] == "0123456789abcdef \u010d \ufffe"
    assert cluster.run_json(f"apply -f {path}")["unchanged_count"] == 4


def test_scenario_with_unclosed_quote_is_refused(tmp_path: Path) -> None:
    path = tmp_path / "scenario.yaml"
    path.write_text("duration: 1s\ngroups: [{name: a, count: 1, committed_rate: 1M}]\n"
                    'description: "A run\nmaximums: {loss_ratio: 0}\n')

    result = run_command([IPSECGW_LOAD, "run", path], check=False)

    assert result.returncode == 2 and "line 3: a string has no closing quote" in result.stderr


def test_malformed_pem_block_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "ca.pem"
    path.write_text((cluster.credentials_directory / "api-ca.pem").read_text()
                    + create_authority("second").encode_certificate()[1:])

    for option in ("ca_certificates_file", "ca_file"):
        assert "malformed" in cluster.run_expecting_error("tenant create pem", **{option: path})


def test_control_characters_reach_no_terminal(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "control.json"
    path.write_text(json.dumps({"tenants": [{"name": "control", CONTROL_TEXT + "\nb": 1}]}))
    scenario_path = tmp_path / "scenario.yaml"
    scenario_path.write_text(json.dumps({
        "duration": "1s", "groups": [{"name": CONTROL_TEXT, "count": 1, "committed_rate": "1M"}]}))
    token = cluster.run_json("operator-token create control", description=CONTROL_TEXT)
    assert token["description"] == CONTROL_TEXT

    for text in (run_command([IPSECGW_LOAD, "run", scenario_path, "--dry-run"]).stdout,
                 cluster.run_text("operator-token list"),
                 cluster.run_text("operator-token show control"),
                 cluster.run_text("operator-token show control", output="json"),
                 cluster.run_expecting_error(f"apply -f {path}"),
                 cluster.run_expecting_error("apply", file=CONTROL_TEXT),
                 cluster.run_expecting_error("tenant list", unknown=CONTROL_TEXT)):
        assert is_printable(text) and "2J" in text and "\nb" not in text
