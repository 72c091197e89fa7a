//! The lab: emulator, simulator, workload replay and promise checker.
