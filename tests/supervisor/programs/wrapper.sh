#!/bin/sh
# Prepares a private file, filters the model's output, and post-processes after MPI has ended.
set -e
scratch=$(mktemp)
echo prepared > "$scratch"
"$1" threaded_model.py | tr a-z A-Z >> "$scratch"
if [ "$(wc -l < "$scratch")" -gt 1 ]; then
    "$1" -c 'import gate; [next(gate.indices) for _ in range(4)]; gate.pass_gate()'
    cat "$scratch" log.txt > report.txt
fi
