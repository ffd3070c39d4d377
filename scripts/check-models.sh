#!/usr/bin/env bash
# Usage: check-models.sh [-DNAME=VALUE...]
# Searches each model in models/ exhaustively with Spin. The model must be safe, and each of its
# MUTANT_* variants must violate an assertion.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/install-packages.sh model

# Usage: check_variant MODEL VARIANT EXPECTED_PATTERN [SPIN_OPTION...]
check_variant() (
  directory=build/models/$(basename "$1" .pml)/$2
  mkdir -p "$directory"
  cd "$directory"
  spin "-D$2" "${@:4}" -a "$1"
  gcc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=20000 -o verifier pan.c
  ./verifier -b -n -w27 > output.txt
  echo "${1##*/} $2: $(grep -Eo 'errors: [0-9]+|[0-9.e+]+ states, stored' output.txt | paste -sd ' ')"
  grep -q "$3" output.txt || { echo "expected '$3' in $directory/output.txt" >&2; exit 1; }
  [[ $2 == MUTANT_* ]] || ! grep 'Search not completed' output.txt
)

for model in "$PWD"/models/*.pml; do
  check_variant "$model" UNCHANGED 'errors: 0' "$@"
  grep -Eo 'MUTANT_[A-Z_]+' "$model" | sort -u | while read -r mutant; do
    check_variant "$model" "$mutant" 'assertion violated' "$@"
  done
done
