#!/usr/bin/env bash
# Runs the benchmark harness (docs/testing.md). It needs root and the binaries of `make bench`.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
PYTHONPATH=$repository:$repository/tests exec /usr/bin/python3 -B -m bench "$@"
