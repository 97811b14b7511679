//! Tells a developer when a change to what nodes send or store needs a new [`Format`].
//!
//! Postcard has no field names, so a changed type is misread without any error. This lists every type
//! that the nodes' sources can decode, a line for each struct, variant or hand-written codec, and holds
//! that against the last release's list. It can't see a change of meaning, or a bare tuple.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use hopcheck_net::Format;
use quote::ToTokens;
use syn::{Attribute, Fields, Item};

const CRATES: [&str; 14] = [
    "cluster", "core", "engine", "faults", "gate", "ledger", "log", "messages", "model", "net",
    "node", "order", "rewind", "uplink",
];
/// These files, folders and types are only ever JSON or TOML.
const TEXTUAL: [&str; 6] =
    ["json", "config.rs", "Status", "NodeStatus", "ShardStatus", "ReplicaStatus"];
const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released-format.txt");
const VERSION: &str = env!("CARGO_PKG_VERSION");

type Listing = BTreeSet<String>;

fn list_sources(edit: &dyn Fn(String) -> String) -> Listing {
    let mut listing = Listing::new();
    for name in CRATES {
        let mut paths =
            vec![Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(name).join("src")];
        while let Some(path) = paths.pop() {
            if TEXTUAL.iter().any(|it| path.ends_with(it)) {
                continue;
            } else if path.is_dir() {
                paths.extend(fs::read_dir(path).unwrap().map(|it| it.unwrap().path()));
            } else if path.extension().is_some_and(|it| it == "rs") {
                let source = edit(fs::read_to_string(path).unwrap());
                let code = source.split_inclusive('\n').filter(|it| !it.trim().starts_with("///"));
                let file = syn::parse_file(&String::from_iter(code)).unwrap();
                listing
                    .extend(file.items.iter().flat_map(lines_of).map(|it| format!("{name}: {it}")));
            }
        }
    }
    listing
}

fn lines_of(item: &Item) -> Vec<String> {
    let is_decoded = |name: &syn::Ident, attributes: &[Attribute]| {
        !TEXTUAL.iter().any(|it| name == it)
            && text_of(attributes, "derive").contains("Deserialize")
    };
    let by_hand = |name: String, code: String| {
        vec![format!("{name}, by hand: {:016x}", xxhash_rust::xxh3::xxh3_64(code.as_bytes()))]
    };
    match item {
        Item::Struct(it) if is_decoded(&it.ident, &it.attrs) => {
            vec![format!("{}{}({})", it.ident, text_of(&it.attrs, "serde"), fields(&it.fields))]
        }
        Item::Enum(it) if is_decoded(&it.ident, &it.attrs) => {
            let name = format!("{}{}", it.ident, text_of(&it.attrs, "serde"));
            let line = |(index, it): (_, &syn::Variant)| {
                format!(
                    "{name} {index} {}{}({})",
                    it.ident,
                    text_of(&it.attrs, "serde"),
                    fields(&it.fields)
                )
            };
            it.variants.iter().enumerate().map(line).collect()
        }
        Item::Impl(it) => match it.trait_.as_ref().map(|(_, name, _)| text(name)) {
            Some(name) if name.contains("erialize") => by_hand(
                format!("{name} for {}", text(&it.self_ty)),
                it.items.iter().map(text).collect(),
            ),
            _ => Vec::new(),
        },
        Item::Fn(it) if it.sig.ident.to_string().ends_with("serialize") => {
            by_hand(it.sig.ident.to_string(), text(&it.block))
        }
        Item::Macro(it) if text(&it.mac).contains("Deserialize") => {
            by_hand(text(&it.ident), text(&it.mac))
        }
        Item::Mod(it) if !text_of(&it.attrs, "cfg").contains("test") => {
            it.content.iter().flat_map(|(_, items)| items).flat_map(lines_of).collect()
        }
        _ => Vec::new(),
    }
}

fn fields(fields: &Fields) -> String {
    let field = |it: &syn::Field| {
        let name = it.ident.as_ref().map(|it| format!("{it}: ")).unwrap_or_default();
        format!("{}{name}{}", text_of(&it.attrs, "serde"), text(&it.ty))
    };
    Vec::from_iter(fields.iter().map(field)).join(", ")
}

fn text_of(attributes: &[Attribute], name: &str) -> String {
    attributes.iter().filter(|it| it.path().is_ident(name)).map(text).collect()
}

fn text(code: &impl ToTokens) -> String {
    code.to_token_stream().to_string().replace(' ', "")
}

fn check(released: &Listing, now: &Listing, has_new_format: bool) -> Result<(), String> {
    let only_in = |a: &Listing, b| Vec::from_iter(a.difference(b).cloned()).join("\n");
    let (altered, added) = (only_in(released, now), only_in(now, released));
    if !altered.is_empty() {
        return Err(format!(
            "The last release would misread these, which have changed:\n{altered}\n\nKeep them, and add a \
             last variant instead. If only a name or a place has changed, put its line from these in \
             {RELEASED}:\n{added}"
        ));
    }
    if !added.is_empty() && !has_new_format {
        return Err(format!(
            "The last release can't read these:\n{added}\n\nRaise `Format::NEWEST`, and send or store them \
             only once the cluster has that format."
        ));
    }
    Ok(())
}

#[test]
fn the_last_release_can_read_whatever_needs_no_new_format() {
    let file = fs::read_to_string(RELEASED).unwrap();
    let mut lines = file.lines();
    let (version, format) = lines.next().unwrap().split_once(" has format ").unwrap();
    assert!(
        version == VERSION || VERSION.ends_with("-dev"),
        "for a release, run `cargo test -p hopcheck-net --test formats -- --ignored`"
    );
    let (format, released) = (Format(format.parse().unwrap()), lines.map(String::from).collect());
    // Otherwise the two refuse each other.
    if format >= Format::OLDEST {
        check(&released, &list_sources(&|it| it), format < Format::NEWEST)
            .unwrap_or_else(|it| panic!("{it}"));
    }
}

#[test]
fn a_last_variant_needs_a_new_format_and_nothing_else_may_change() {
    let released = list_sources(&|it| it);
    let after = |old: &str, new: &str| {
        let now = list_sources(&|source| source.replace(old, new));
        [false, true].map(|has_new_format| check(&released, &now, has_new_format).is_ok())
    };
    assert_eq!(after("/// ", "/// Reworded: "), [true, true]);
    assert_eq!(
        after("    Halted(String),\n", "    Halted(String),\n    Another,\n"),
        [false, true]
    );
    assert_eq!(after("pub enum Entry {", "pub enum Entry { First,"), [false, false]);
    assert_eq!(after("pub struct Placed {", "pub struct Placed { more: u8,"), [false, false]);
    assert_eq!(after("pub struct Format(pub u32)", "pub struct Format(pub u8)"), [false, false]);
    assert_eq!(after("bytes.serialize(output)", "(0, bytes).serialize(output)"), [false, false]);
}

#[test]
#[ignore = "run once for each release"]
fn record_this_release() {
    let heading = format!("{VERSION} has format {}", Format::NEWEST);
    let lines = [heading].into_iter().chain(list_sources(&|it| it));
    fs::write(RELEASED, String::from_iter(lines.map(|it| it + "\n"))).unwrap();
}
