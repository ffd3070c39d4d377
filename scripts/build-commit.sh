#!/usr/bin/env bash
# Usage: build-commit.sh NAME COMMIT TARGET...
# Builds targets of an earlier commit in build/NAME, for the tests of upgrades.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=build/$1
if [[ ! -e $directory/commit-$2 ]]; then
  rm -rf "$directory"
  mkdir -p "$directory"
  git archive "$2" | tar --extract --directory "$directory"
  touch "$directory/commit-$2"
fi
cd "$directory"
scripts/install-packages.sh build
cmake --preset release
cmake --build --preset release --target "${@:3}"
