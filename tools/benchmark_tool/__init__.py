"""The speed measures behind scripts/benchmark; see docs/benchmarks.md."""
