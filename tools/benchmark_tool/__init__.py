"""The speed measures behind scripts/benchmark; see docs/development/benchmarks.md."""
