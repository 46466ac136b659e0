"""Estimates the cost of the product's steps on ARM boards; see scripts/arm-cost."""
