fn main() {
    let source_path = "src/ffi/try_tokenize.cpp";
    println!("cargo::rerun-if-changed={source_path}");
    cc::Build::new()
        .cpp(true)
        .std("c++17")
        .file(source_path)
        .compile("try_tokenize");
}
