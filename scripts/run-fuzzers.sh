#!/bin/sh
# Usage: run-fuzzers.sh SECONDS
# Runs every fuzzer of the fuzz build at once. Corpora, logs and failing inputs stay in build/corpora.
set -u

pids=
for fuzzer in build/fuzz/bin/*_fuzzer; do
  directory=build/corpora/$(basename "$fuzzer")
  mkdir -p "$directory/corpus"
  (
    "$fuzzer" -max_total_time="$1" -timeout=60 -artifact_prefix="$directory/" "$directory/corpus" \
      > "$directory/log" 2>&1
    status=$?
    echo "$directory/log: $(grep -aE '^(Done|SUMMARY)' "$directory/log")"
    exit $status
  ) &
  pids="$pids $!"
done

status=0
for pid in $pids; do
  wait "$pid" || status=1
done
exit $status
