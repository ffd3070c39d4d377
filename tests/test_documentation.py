"""The README's first tunnel, every link to a page of the documentation, and the known issues."""

import re
from pathlib import Path

from harness.process import REPOSITORY_DIRECTORY, run_command

SOURCE_DIRECTORIES = ("bench", "deploy", "packaging", "proto", "scenarios", "scripts", "src",
                      "tests", "tools")


def read_prose(path: Path) -> str:
    """Return the Markdown at path without its code blocks."""
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path: Path) -> list[str]:
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)]


def is_link_valid(page: Path, link: str) -> bool:
    file_name, _, anchor = link.partition("#")
    target = page.parent / file_name if file_name else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_first_tunnel_of_readme_carries_pings(tmp_path: Path) -> None:
    readme = (REPOSITORY_DIRECTORY / "README.md").read_text()
    _, tunnel_script, cleanup_script = re.findall(r"```sh\n(.*?)```", readme, re.DOTALL)
    script = ("mount -t tmpfs tmpfs /run; ip link set lo up\n"
              f"{tunnel_script}ip -n acme-office route get 10.2.0.2\n{cleanup_script}"
              f"(ip netns list; ip link show type veth) > {tmp_path}/remaining")

    # The PID namespace ends every process of the script, also after a failure.
    output = run_command(["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "env", "-C",
                          REPOSITORY_DIRECTORY, f"IPSECGW_STATE_DIR={tmp_path}/cluster",
                          "bash", "-e", "-o", "pipefail", "-c", script]).stdout

    assert output.count("bytes from 10.2.0.2") >= 3
    assert "10.2.0.2 dev ipsec0" in output  # The TUN device of strongSwan's ESP.
    assert (tmp_path / "remaining").read_text() == ""


def test_markdown_links_name_existing_files_and_headings() -> None:
    links = [(page, link) for pattern in ("*.md", "docs/*.md", "journal/**/*.md")
             for page in REPOSITORY_DIRECTORY.glob(pattern)
             for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))]

    assert links
    assert [f"{page.name}: {link}" for page, link in links if not is_link_valid(page, link)] == []


def test_source_files_name_existing_pages() -> None:
    references = [(path, page.decode()) for directory in SOURCE_DIRECTORIES
                  for path in (REPOSITORY_DIRECTORY / directory).rglob("*") if path.is_file()
                  for page in re.findall(rb"(?:docs|journal)/[\w/-]+\.md", path.read_bytes())]

    assert references
    assert [f"{path.name}: {page}" for path, page in references
            if not (REPOSITORY_DIRECTORY / page).exists()] == []


def test_known_issues_list_exactly_the_expected_failures() -> None:
    page = (REPOSITORY_DIRECTORY / "docs/known-issues.md").read_text()
    rows = re.findall(r"^\| .*` \|$", page, re.MULTILINE)
    expected_failures = {
        name for directory, files, pattern in (
            ("src", "*_test.cc", r"\b(KnownIssue\w+)"),
            ("tools", "*_test.cc", r"\b(KnownIssue\w+)"),
            ("tests", "test_*.py", r"(?s)pytest\.mark\.xfail\(.*?def (test_\w+)"))
        for path in (REPOSITORY_DIRECTORY / directory).rglob(files) if path != Path(__file__)
        for name in re.findall(pattern, path.read_text())}

    assert set(re.findall(r"`((?:KnownIssue|test_)\w+)`", page)) == expected_failures
    assert f"[{len(rows)} bugs are open]" in (REPOSITORY_DIRECTORY / "README.md").read_text()
