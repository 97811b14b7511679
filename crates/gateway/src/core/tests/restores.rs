//! A switch's id belongs to one lineage of the log.

use hopcheck_model::SwitchId;

use super::*;

#[test]
fn nothing_that_one_logs_network_has_read_reaches_another_log() {
    let mut script = Script::new();
    let call = script.open(|_| {});
    let report = Progress { switch: "b".into(), time_us: 5, ..Progress::default() };
    script.core.handle_progress(call, vec![report.clone()]).unwrap();
    script.send(call, "b1");
    assert_eq!(script.forwarded().len(), 1);
    let json = br#"{"switch": "b", "seq": 2, "ops": []}"#;
    let parsed = script.core.parser().unwrap().parse(json, true);

    script.core.handle_lead(Lineage { generation: 1, ..Lineage::default() });
    assert_eq!(script.core.failure(call), Some(&Failure::Replaced));
    // It was being parsed on another thread.
    let line = Line { id: 0, json: json[..].into(), parsed: Some(parsed.into()) };
    script.core.handle_lines(call, [line], (0, 0), 0);
    let again = script.open(|_| {});
    script.core.handle_progress(again, vec![report]).unwrap();
    script.send(again, "b1");
    let restored = parse_network(br#"{"switches": [{"name": "b"}], "links": []}"#).unwrap();
    script.tell(ToGateway::Network(restored.into()));
    script.now_us = 1_000_000;
    let [ToLeader::Submit(lines), ToLeader::Progress(reports)] = &script.messages()[..] else {
        panic!()
    };
    let lines = lines.iter().map(|it| it.decode().unwrap().switch);
    let switches = Vec::from_iter(lines.chain(reports.iter().map(|it| it.switch)));
    assert_eq!(switches, [SwitchId(0); 2]);
}

#[test]
fn no_confirmation_outlives_its_call_or_its_log() {
    for is_restored in [false, true] {
        let mut script = Script::new();
        let call = script.open(|_| {});
        script.core.handle_lost();
        let install = hopcheck_api::Install { id: 1, switch: "a".into(), seq: 1 };
        script.core.handle_installs(
            call,
            vec![install],
            hopcheck_messages::InstallStage::Installed,
        );
        if !is_restored {
            script.core.close(call);
        }
        script.core.handle_lead(Lineage { generation: is_restored.into(), ..Lineage::default() });
        script.tell(ToGateway::Network(parse_network(NETWORK).unwrap().into()));
        assert!(!script.messages().iter().any(|it| matches!(it, ToLeader::Installs(_))));
    }
}
