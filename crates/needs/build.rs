//! Has the tests built again when what they need may have come or gone.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // Naming a path that is absent would rebuild them every time.
    for path in ["../../../shared/cases", "/var/lib/dpkg/status"] {
        if std::path::Path::new(path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
}
