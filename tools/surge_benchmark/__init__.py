"""Measures a surge of questions at the stations of a cooperative."""
