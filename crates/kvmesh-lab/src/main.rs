fn main() -> std::process::ExitCode {
    kvmesh_lab::commands::run_main()
}
