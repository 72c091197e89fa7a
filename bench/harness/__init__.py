"""Starts real boxes and sends them requests, for the benchmarks, the audit and the tests."""
