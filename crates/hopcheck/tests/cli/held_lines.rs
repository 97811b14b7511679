//! A line with no `seq` stays behind an earlier one of its submission that was answered `held`.

use hopcheck_api::SubmitOptions;

use crate::harness::*;
use crate::late_copies::via;
use crate::long_verdicts::call;
use crate::overload::sizes::stock_client;

/// The `seq`s of a held line and of the one behind it, which is sent again first and alone.
async fn seqs_if_a_held_line_is_left_out(meanwhile: impl FnOnce(&mut Cluster)) -> [u64; 2] {
    let mut cluster = Cluster::fabric(&[]);
    let mut client = stock_client(&cluster).await;
    let first = via(0, "up1").replacen('{', r#"{"after": {"spine1": 1}, "#, 1);
    let mut gate = async |line: (u64, &str)| {
        let options = SubmitOptions { if_safe: true, attempt: 7, ..Default::default() };
        call(&mut client, options, line).await.unwrap()
    };
    assert!(gate((1, &first)).await.json.contains("held"));
    meanwhile(&mut cluster);
    gate((2, &via(0, "up2"))).await;
    cluster.submit(&change("spine1", 1, &[])).exits(0);
    [gate((1, &first)).await.seq, gate((2, &via(0, "up2"))).await.seq]
}

#[tokio::test]
async fn a_line_with_no_seq_stays_behind_an_earlier_one_that_its_call_leaves_out() {
    assert_eq!(seqs_if_a_held_line_is_left_out(|_| {}).await, [1, 2]);
}

#[tokio::test]
async fn it_does_so_through_a_failover() {
    assert_eq!(seqs_if_a_held_line_is_left_out(Cluster::change_leader).await, [1, 2]);
}

/// Has several pages of lines held, and changes the leader.
fn crowd_out(cluster: &mut Cluster) {
    let held = change("tor2", 0, &[]).replacen('{', r#"{"after": {"spine2": 1}, "#, 1);
    // The last line is refused, so the command doesn't wait for those that are held.
    cluster
        .run("submit", &["--if-safe", "--key", "k", "-"], &(held.repeat(4096) + "{}\n"))
        .exits(2);
    cluster.change_leader();
}

#[tokio::test]
async fn and_however_many_others_of_one_switch_are_held() {
    assert_eq!(seqs_if_a_held_line_is_left_out(crowd_out).await, [1, 2]);
}

#[tokio::test]
async fn and_if_it_is_the_second_of_three_that_is_left_out() {
    let mut cluster = Cluster::fabric(&[]);
    let mut client = stock_client(&cluster).await;
    let line = via(0, "up1").replacen('{', r#"{"after": {"spine1": 1}, "#, 1);
    let mut gate = async |id| {
        let options = SubmitOptions { if_safe: true, attempt: 7, ..Default::default() };
        call(&mut client, options, (id, &line)).await.unwrap()
    };
    assert!(gate(1).await.json.contains("held") && gate(2).await.json.contains("held"));
    crowd_out(&mut cluster);
    cluster.submit(&change("spine1", 1, &[])).exits(0);
    assert_eq!(gate(1).await.seq, 1);
    gate(3).await;
    assert_eq!(gate(2).await.seq, 2, "it was overtaken");
}

#[tokio::test]
async fn a_held_line_that_has_been_decided_since_holds_up_none_under_a_new_leader() {
    let mut cluster = Cluster::fabric(&[]);
    let mut client = stock_client(&cluster).await;
    let mut gate = async |attempt, line: (u64, &str)| {
        let options = SubmitOptions { if_safe: true, attempt, ..Default::default() };
        call(&mut client, options, line).await.unwrap().json
    };
    let after = |line: String| line.replacen('{', r#"{"after": {"spine1": 1}, "#, 1);
    let (safe, lost) = (after(via(0, "up1")), after(via(0, "nowhere")));
    // It passes, is turned down, is refused, or has another in its place.
    let cases = [
        (10, &safe, &safe),
        (20, &lost, &lost),
        (30, &safe, &"{}".into()),
        (40, &safe, &via(0, "up1")),
    ];
    for (attempt, first, _) in cases {
        assert!(gate(attempt, (1, first)).await.contains("held"));
    }
    cluster.submit(&change("spine1", 1, &[])).exits(0);
    for (attempt, _, again) in cases {
        assert!(!gate(attempt, (1, again)).await.contains("held"));
    }
    cluster.change_leader();
    for (attempt, ..) in cases {
        let verdict = gate(attempt, (2, &via(0, "up2"))).await;
        assert!(verdict.contains(r#""recorded":true"#), "{attempt}: {verdict}");
    }
}
