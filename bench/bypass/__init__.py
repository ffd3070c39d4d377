"""The cases on zero-copy memif links. docs/results.md has the method."""
