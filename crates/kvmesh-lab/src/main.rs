/// Lets `soak` measure each simulated node's heap.
#[global_allocator]
static ALLOCATOR: kvmesh_sim::CountingAllocator = kvmesh_sim::CountingAllocator;

fn main() -> std::process::ExitCode {
    kvmesh_lab::commands::run_main()
}
