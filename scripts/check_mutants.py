"""Shows that the simulator finds each defect in tools/simulator/mutants.

Each patch is applied to a copy of the source files that it names. The batches that include them are
compiled again with the copies, and linked ahead of the libraries, whose objects they thus replace.
A patch may therefore change only .cc files.

Each mutant first runs on its pinned seed. Any change of the simulated code can alter what a seed
does, so the seeds are searched in order if that one passes. Pins thus save time, and never decide
the result. A defect that random runs rarely reach has a line `Test: PROGRAM FILTER` instead. That
GoogleTest case must pass without the patch, and fail with it.
"""

import argparse
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = ROOT / "build/release"
PATCH_DIRECTORY = ROOT / "tools/simulator/mutants"
PINNED_SEEDS_PATH = ROOT / "tools/simulator/mutant_seeds.json"
SEED_COUNT = 50_000


def find_batch_command(source: str) -> str:
    """Return the command that compiles the batch which includes source, such as src/a/b.cc."""
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    directive = f'#include "{source.partition("/")[2]}"'
    [command] = [entry["command"] for entry in entries
                 if "_batch_" in entry["file"] and directive in Path(entry["file"]).read_text()]
    return str(command)


def find_test(patch: Path) -> tuple[str, str] | None:
    """Return the program and the filter of the patch's `Test:` line."""
    match = re.search(r"^Test: (\S+) (\S+)", patch.read_text(), re.MULTILINE)
    return (match[1], match[2]) if match else None


def get_program_name(patch: Path) -> str:
    return test[0] if (test := find_test(patch)) else "ipsecgw-sim"


def find_link_command(program_name: str) -> list[str]:
    line = subprocess.check_output(["ninja", "-t", "commands", "-s", f"bin/{program_name}"],
                                   cwd=BUILD_DIRECTORY, text=True)
    return [word for word in shlex.split(line) if word not in (":", "&&")]


def run_compiler(command: list[str], output: Path) -> None:
    command[command.index("-o") + 1] = str(output)
    subprocess.run(["ccache", *command], cwd=BUILD_DIRECTORY, check=True,
                   env=os.environ | {"CCACHE_BASEDIR": str(ROOT), "CCACHE_NOHASHDIR": "1"})


def build_mutant(patch: Path) -> Path:
    """Returns the path of a simulator or test program that has the defect."""
    directory = ROOT / "build/mutants" / patch.stem
    sources = re.findall(r"^\+\+\+ b/(\S+)", patch.read_text(), re.MULTILINE)
    for source in sources:
        (directory / source).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / source, directory / source)
    command = ["patch", "--strip=1", "--force", "--silent", f"--input={patch}"]
    if subprocess.run(command, cwd=directory).returncode != 0:
        sys.exit(f"{patch} no longer applies: update it to the present source")
    batch_commands = sorted(set(map(find_batch_command, sources)))
    objects = [directory / f"batch_{index}.o" for index in range(len(batch_commands))]
    for batch_command, output in zip(batch_commands, objects):
        compiler, *arguments = shlex.split(batch_command)
        run_compiler([compiler, f"-I{directory}/src", f"-I{directory}/tools", *arguments], output)
    linker, *arguments = find_link_command(get_program_name(patch))
    program = directory / get_program_name(patch)
    run_compiler([linker, *map(str, objects), *arguments], program)
    return program


def is_detected_by_test(patch: Path, program: Path, test_filter: str) -> bool:
    exit_codes = [subprocess.run([path, f"--gtest_filter={test_filter}"], cwd=ROOT,
                                 capture_output=True).returncode
                  for path in (BUILD_DIRECTORY / "bin" / program.name, program)]
    print(f"{patch.stem}: {test_filter} exits with {exit_codes[0]}, and with the patch with "
          f"{exit_codes[1]}", flush=True)
    return exit_codes[0] == 0 and exit_codes[1] != 0


def passes_without_patch(seed: int) -> bool:
    command = [str(BUILD_DIRECTORY / "bin/ipsecgw-sim"), "seeds", f"--first={seed}"]
    return subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0


def search_seeds(patch: Path, simulator: Path, seeds: range) -> int | None:
    """Return a seed that the patch makes violate a property of its `Violates:` line."""
    [properties] = re.findall(r"^Violates: (.+)", patch.read_text(), re.MULTILINE)
    pattern = re.compile(rf"seed (\d+): ({properties}) violated.*")
    command = [str(simulator), "seeds", "--keep-going", f"--first={seeds.start}",
               f"--count={len(seeds)}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        matches = filter(None, map(pattern.match, process.stdout))
        finding = next((match for match in matches if passes_without_patch(int(match[1]))), None)
        process.terminate()
    result = finding[0] if finding else f"not found in seeds {seeds[0]} to {seeds[-1]}"
    print(f"{patch.stem}: {result}", flush=True)
    return int(finding[1]) if finding else None


def find_seed(patch: Path, simulator: Path, pinned_seed: int) -> int | None:
    seed = search_seeds(patch, simulator, range(pinned_seed, pinned_seed + 1))
    return search_seeds(patch, simulator, range(SEED_COUNT)) if seed is None else seed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patches", nargs="*", type=Path, help="default: all of them")
    parser.add_argument("--pin", action="store_true", help=f"update {PINNED_SEEDS_PATH.name}")
    arguments = parser.parse_args()
    patches = sorted(path.resolve() for path in arguments.patches or PATCH_DIRECTORY.iterdir())
    subprocess.run(["ninja", *sorted(set(map(get_program_name, patches)))], cwd=BUILD_DIRECTORY,
                   check=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        programs = list(executor.map(build_mutant, patches))
    pinned_seeds = json.loads(PINNED_SEEDS_PATH.read_text())
    seeds = {}
    undetected_names = []
    for patch, program in zip(patches, programs):
        if test := find_test(patch):
            if not is_detected_by_test(patch, program, test[1]):
                undetected_names.append(patch.stem)
        elif (seed := find_seed(patch, program, pinned_seeds.get(patch.stem, 0))) is None:
            undetected_names.append(patch.stem)
        else:
            seeds[patch.stem] = seed
    if arguments.pin:
        new_pins = pinned_seeds | seeds if arguments.patches else seeds
        PINNED_SEEDS_PATH.write_text(json.dumps(new_pins, indent=2, sort_keys=True) + "\n")
    elif seeds.items() - pinned_seeds.items():
        print("Some pinned seeds are outdated. `make pin-mutants` saves the search next time.")
    if undetected_names:
        sys.exit(f"neither its test nor a seed below {SEED_COUNT} detects "
                 f"{', '.join(undetected_names)}")


if __name__ == "__main__":
    main()
