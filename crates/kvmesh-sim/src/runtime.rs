//! Runtimes with a paused clock.

/// Returns a single-threaded runtime whose clock advances only when all tasks wait.
pub fn create_simulation_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime without an I/O driver acquires no resources")
}

/// Runs `future` on a new runtime from [`create_simulation_runtime`].
pub fn run_simulation<T>(future: impl Future<Output = T>) -> T {
    create_simulation_runtime().block_on(future)
}
