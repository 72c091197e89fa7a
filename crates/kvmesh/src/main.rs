fn main() -> std::process::ExitCode {
    kvmesh::run_main(kvmesh::Customization::default())
}
