//! Dumps in the shapes of public bug reports, each with the traces that the device really gives.

use hopcheck_feeds::Format;
use hopcheck_needs::needs;
use serde_json::{Value, json};

use crate::Model;

#[needs("../shared/imports")]
#[test]
fn every_reported_case_is_read_rightly() {
    check_cases("imports", 19);
}

#[needs("../shared/wrong-answers/imports")]
#[test]
fn every_case_that_an_earlier_release_got_wrong_is_read_rightly() {
    check_cases("wrong-answers/imports", 7);
}

fn check_cases(folder: &str, fewest: usize) {
    let folder = format!("{}/../../../shared/{folder}", env!("CARGO_MANIFEST_DIR"));
    let cases = Vec::from_iter(
        std::fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_dir()),
    );
    assert!(cases.len() >= fewest);
    let mut wrong = Vec::new();
    for case in cases {
        let wanted: Value =
            serde_json::from_slice(&std::fs::read(case.join("expect.json")).unwrap()).unwrap();
        let formats = [
            ("linux", Format::Linux),
            ("frr", Format::Frr),
            ("eos", Format::Eos),
            ("sonic", Format::Sonic),
            ("ovs", Format::Ovs),
        ];
        let format = formats.into_iter().find(|it| wanted["format"] == it.0).unwrap().1;
        let model = Model::of_folder(format, &case.join("dumps")).unwrap();
        if let Some(links) = wanted.get("links") {
            let links: Vec<[String; 4]> = serde_json::from_value(links.clone()).unwrap();
            assert_eq!(
                model.links(),
                Vec::from_iter(links.iter().map(|[a, b, c, d]| format!("{a}:{b} {c}:{d}")))
            );
        }
        for probe in wanted["traces"].as_array().unwrap() {
            let trace = model.trace(&probe["packet"]);
            let fits = |path: &hopcheck_model::Path, end: &Value| {
                let last = path.hops.last().unwrap();
                let found = json!({"end": path.end, "switch": last.switch, "out": last.out.as_deref().unwrap_or("none")});
                end.as_object().unwrap().iter().all(|(key, value)| found[key] == *value)
            };
            let ends = probe["ends"].as_array().unwrap();
            let agrees = trace.paths.iter().all(|path| ends.iter().any(|end| fits(path, end)))
                && ends.iter().all(|end| trace.paths.iter().any(|path| fits(path, end)));
            let is_right =
                if trace.unmodelled.is_empty() { agrees } else { probe["or_unknown"] == true };
            wrong.extend(
                (!is_right).then(|| format!("{}: {probe}\n{}", case.display(), json!(trace))),
            );
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
