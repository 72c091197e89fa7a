fn main() {
    let source_paths = ["src/ffi/context_memory.cpp", "src/ffi/try_tokenize.cpp"];
    for path in source_paths {
        println!("cargo::rerun-if-changed={path}");
    }
    cc::Build::new()
        .cpp(true)
        .std("c++17")
        .files(source_paths)
        .compile("llama_wrappers");
}
