"""Measures the accuracy of imported models; see docs/development/benchmarks.md."""
