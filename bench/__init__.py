"""Tests and benchmarks that run kvmesh's programs. Run `python3 -m bench` in the repository's root."""
