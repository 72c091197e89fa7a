//! The build script of each package that links `kvmesh-llama` into a program: Cargo does not pass
//! a library's linker arguments on. Without it, the program lacks `src/ffi/dot_product.rs`.

pub fn main() {
    println!("cargo::rerun-if-env-changed=TARGET");
    if std::env::var("TARGET").is_ok_and(|target| target.starts_with("aarch64-unknown-linux")) {
        println!("cargo::rustc-link-arg=-Wl,--wrap=llamafile_sgemm");
    }
}
