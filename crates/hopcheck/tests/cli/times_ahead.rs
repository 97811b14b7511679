//! A time names one position, whenever it is asked for.

use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, RwLock};
use std::time::{Duration, SystemTime};

use crate::harness::relay::{Call, in_front_of_logs, read_message};
use crate::harness::{Cluster, eventually};

const MARK: &str = "kept-from-the-followers";

/// A log node's message with the mark waits for the `valve`, and all others pass.
fn relay(call: Call, valve: &RwLock<()>, waiting: &std::sync::mpsc::Sender<()>) -> io::Result<()> {
    let Call { mut near, greeting, from, inner, .. } = call;
    let mut far = TcpStream::connect(inner)?;
    [&near, &far].into_iter().try_for_each(|it| it.set_nodelay(true))?;
    far.write_all(&greeting)?;
    let (mut reader, mut writer) = (far.try_clone()?, near.try_clone()?);
    std::thread::spawn(move || {
        (io::copy(&mut reader, &mut writer), writer.shutdown(Shutdown::Both))
    });
    while let Ok(message) = read_message(&mut near) {
        if from.starts_with("log") && message.windows(MARK.len()).any(|it| it == MARK.as_bytes()) {
            _ = waiting.send(());
            drop(valve.read());
        }
        far.write_all(&message)?;
    }
    far.shutdown(Shutdown::Both)
}

#[test]
fn a_change_that_is_logged_before_a_time_and_committed_after_it_counts_for_that_time() {
    let (mut cluster, valve) = (Cluster::fabric(&[]), Arc::new(RwLock::new(())));
    let ((tell, waiting), shared) = (std::sync::mpsc::channel(), valve.clone());
    let _ports = in_front_of_logs(&mut cluster, move |call| relay(call, &shared, &tell));
    eventually("it is ready", || (cluster.status()["ready"] == true).then_some(()));
    let (moment, margin) = (SystemTime::now() + Duration::from_secs(2), Duration::from_millis(60));
    let sleep_until = |it: SystemTime| {
        std::thread::sleep(it.duration_since(SystemTime::now()).unwrap_or_default())
    };
    let time = humantime::format_rfc3339_micros(moment).to_string();
    let position = || cluster.run("cut", &[&time], "").exits(0).json()[0]["position"].clone();
    std::thread::scope(|scope| {
        let (early, shut) = (scope.spawn(position), valve.write());
        sleep_until(moment - margin);
        let line = format!(r#"{{"switch": "tor1", "seq": 1, "ops": [], "meta": "{MARK}"}}"#);
        let cluster = &cluster;
        let report = scope.spawn(move || crate::late_copies::post(cluster, "changes", &line));
        waiting.recv_timeout(crate::harness::PATIENCE).unwrap();
        sleep_until(moment + margin / 2);
        drop(shut);
        report.join().unwrap();
        assert_eq!(early.join().unwrap(), position());
    });
    let far_ahead = cluster.run("history", &["--until", "2999-01-01T00:00:00Z"], "");
    assert!(far_ahead.exits(2).stderr.contains("yet to come"));
}
