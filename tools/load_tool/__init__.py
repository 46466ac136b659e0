"""Runs workload files and checks the answers. See docs/development/workloads.md."""
