"""Benchmarks of speed, memory and answer quality on one or a few real boxes."""
