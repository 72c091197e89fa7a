"""Calibration of the state codec. crates/kvmesh-codec defines the arithmetic and the file format."""
