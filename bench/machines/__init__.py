"""Runs boxes on separate machines, records what they do, and checks the records. See docs/testing.md."""
