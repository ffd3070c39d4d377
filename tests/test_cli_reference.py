"""The help texts, the manual page and the shell completion scripts."""

import re
import shlex
from pathlib import Path

import pytest

from harness.cluster import IPSECGW
from harness.process import run_command

# Each prints the candidates for the last of its arguments. zsh's builtin compadd works only in an
# interactive completion, so a function replaces it.
COMPLETION_DRIVERS = {
    "bash": 'COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _ipsecgw; echo "${COMPREPLY[@]}"',
    "zsh": 'compadd() { shift; print -- ${(M)@:#$words[-1]*} }; '
           'words=("$@"); CURRENT=$#; $_comps[ipsecgw]'}


def list_commands(path: tuple[str, ...] = ()) -> dict[tuple[str, ...], str]:
    """Return the help text of each command below path."""
    text = run_command([IPSECGW, *path, "--help"]).stdout
    assert re.search(r"Examples?:\n  ipsecgw ", text), f"{path} has no example"
    if "Subcommands:" not in text:
        return {path: text}
    names = re.findall(r"^  (\S+)", text.split("Subcommands:")[1].split("Example")[0], re.MULTILINE)
    return {command: help_text for name in names
            for command, help_text in list_commands((*path, name)).items()}


@pytest.fixture(scope="module")
def help_texts() -> dict[tuple[str, ...], str]:
    return list_commands()


def test_examples_have_required_and_known_options(help_texts: dict[tuple[str, ...], str]) -> None:
    assert ("tunnel", "create") in help_texts
    global_help = run_command([IPSECGW, "--help"]).stdout
    for path, text in help_texts.items():
        reference, example = text.split("Example:")
        arguments = shlex.split(re.split("[|>]", example.replace("\\\n", ""))[0])[1 + len(path):]
        options = {argument for argument in arguments if argument.startswith("-")}
        assert options <= set(re.findall(r"-[\w-]+", global_help + reference)), path
        for names in re.findall(r"^  (\S+) .*REQUIRED", reference, re.MULTILINE):
            assert options & set(names.split(",")) if names.startswith("-") else arguments, path


def test_manual_page_has_every_command(help_texts: dict[tuple[str, ...], str],
                                       tmp_path: Path) -> None:
    path = tmp_path / "ipsecgw.1"
    path.write_text(run_command([IPSECGW, "manual"]).stdout)

    page = re.sub(".\b", "", run_command(["mandoc", "-T", "ascii", "-W", "error", path]).stdout)

    assert all(" ".join(("ipsecgw", *command)) in page for command in help_texts)
    assert "--committed-rate RATE" in page


@pytest.mark.parametrize("shell", COMPLETION_DRIVERS)
def test_completion_offers_commands_options_and_values(shell: str, tmp_path: Path) -> None:
    script = run_command([IPSECGW, "completion", shell]).stdout + COMPLETION_DRIVERS[shell]
    prelude = "autoload compinit; compinit -u -D\n" if shell == "zsh" else ""
    (tmp_path / "script").write_text(prelude + script)

    for line, expected_words in (("tun", "tunnel"),
                                 ("--state-dir tenant tunnel mo", "move"),
                                 ("tunnel create a/b --network list --peak", "--peak-rate"),
                                 ("apply --dry-run --output ", "text json"),
                                 ("apply -f ", ""),
                                 ("completion z", "zsh")):
        result = run_command([shell, tmp_path / "script", "ipsecgw", *line.split(" ")])
        assert result.stdout.strip() == expected_words, line
