"""Generates workloads, models their TTFT and scores their runs."""
