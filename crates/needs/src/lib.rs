//! Shows a test as skipped, with the reason, where the machine lacks what it needs.
//!
//! Rust's test runner can only skip a test that was marked when it was built, so the machine is
//! looked at then. If the need is met later, run `cargo clean -p hopcheck-needs`, or pass
//! `--include-ignored` to the tests.

use std::path::Path;
use std::process::Command;

use proc_macro::{TokenStream, TokenTree};

/// Goes above `#[test]`, as in `#[needs("../shared/cases", "root", "nft")]`.
///
/// `"root"` is the right to make network namespaces. A need with a `/` is a path, which counts from
/// the checkout's top. Any other is a program on the `PATH`.
#[proc_macro_attribute]
pub fn needs(needs: TokenStream, test: TokenStream) -> TokenStream {
    let marks_a_test = |token| matches!(token, TokenTree::Group(it) if it.stream().into_iter().any(|it| it.to_string() == "test"));
    assert!(test.clone().into_iter().any(marks_a_test), "`needs` goes above `#[test]`");
    let needs = needs.into_iter().filter(|token| !matches!(token, TokenTree::Punct(_)));
    let needs = needs.map(|token| token.to_string().trim_matches('"').to_owned());
    let lacking: Vec<_> = needs.filter(|need| !is_met(need)).collect();
    if lacking.is_empty() {
        return test;
    }
    let skip = format!("#[ignore = {:?}]", format!("needs {}", lacking.join(", ")));
    skip.parse::<TokenStream>().expect("it is an attribute").into_iter().chain(test).collect()
}

fn is_met(need: &str) -> bool {
    if need == "root" {
        let probe = Command::new("unshare").args(["--net", "--mount", "true"]).output();
        return probe.is_ok_and(|it| it.status.success());
    }
    if need.contains('/') {
        return Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(need).exists();
    }
    let folders = std::env::var_os("PATH").unwrap_or_default();
    std::env::split_paths(&folders).any(|folder| folder.join(need).is_file())
}
