//! A receiver of alerts.

use super::{Cluster, PATIENCE};
use serde_json::Value;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};

/// A webhook on loopback, which refuses its first post. It passes on the others' bodies.
pub fn webhook() -> (String, Receiver<Value>) {
    webhook_on(TcpListener::bind("127.0.0.1:0").unwrap())
}

/// It never gives up its port, which a cluster may still post to.
pub fn webhook_on(listener: TcpListener) -> (String, Receiver<Value>) {
    webhook_that_answers(listener, None)
}

/// With a `refusal`, that is the status of every answer.
pub fn webhook_that_answers(
    listener: TcpListener,
    refusal: Option<&'static str>,
) -> (String, Receiver<Value>) {
    let (url, (sender, posts)) = (format!("http://{}", listener.local_addr().unwrap()), channel());
    std::thread::spawn(move || {
        let mut has_refused = false;
        for stream in listener.incoming() {
            let mut stream = BufReader::new(stream.unwrap());
            let head: Vec<String> = stream
                .by_ref()
                .lines()
                .map_while(Result::ok)
                .take_while(|it| !it.is_empty())
                .collect();
            let length = head
                .iter()
                .find_map(|it| it.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
            let status = match serde_json::from_reader(stream.by_ref().take(length.unwrap_or(0))) {
                Err(_) => "405 Only posts",
                Ok(_) if !std::mem::replace(&mut has_refused, true) => "503 Busy",
                Ok(body) => {
                    _ = sender.send(body);
                    "200 OK"
                }
            };
            let status = refusal.unwrap_or(status);
            _ = write!(
                stream.get_mut(),
                "HTTP/1.1 {status}\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"
            );
        }
    });
    (url, posts)
}

/// A cluster's webhook, and every alert that it has been sent.
pub struct Pager {
    posts: Receiver<Value>,
    pub alerts: Vec<Value>,
    /// The post that `until` read last.
    pub last: Value,
}

impl Pager {
    pub fn of(cluster: &Cluster, after: &str) -> Pager {
        let (url, posts) = webhook();
        cluster.run("alerts", &["--webhook", &url, "--after", after], "").exits(0);
        Pager::new(posts)
    }

    pub fn new(posts: Receiver<Value>) -> Pager {
        Pager { posts, alerts: Vec::new(), last: Value::Null }
    }

    /// Waits for an alert with this status, whose labels or annotations have this text.
    #[track_caller]
    pub fn until(&mut self, status: &str, text: &str) -> Value {
        loop {
            let is_it = |it: &&Value| it["status"] == status && it.to_string().contains(text);
            if let Some(alert) = self.alerts.iter().find(is_it) {
                return alert.clone();
            }
            self.await_post(status, text);
        }
    }

    /// Waits until the latest word on such an alert is this status. Earlier ones don't count.
    #[track_caller]
    pub fn until_it_stands(&mut self, status: &str, text: &str) {
        loop {
            while let Ok(post) = self.posts.try_recv() {
                self.take(post);
            }
            let latest = self.alerts.iter().rfind(|it| it.to_string().contains(text));
            if latest.is_some_and(|it| it["status"] == status) {
                return;
            }
            self.await_post(status, text);
        }
    }

    /// Waits until the latest word on every alert is that it is resolved.
    #[track_caller]
    pub fn until_none_fires(&mut self) {
        loop {
            let latest = self.alerts.iter().map(|it| (it["labels"].to_string(), &it["status"]));
            if std::collections::BTreeMap::from_iter(latest).values().all(|it| *it == "resolved") {
                return;
            }
            self.await_post("resolved", "");
        }
    }

    #[track_caller]
    fn await_post(&mut self, status: &str, text: &str) {
        let Ok(post) = self.posts.recv_timeout(PATIENCE) else {
            panic!("no {status} alert has {text:?}: {:#?}", self.alerts)
        };
        self.take(post);
    }

    fn take(&mut self, post: Value) {
        self.alerts.extend(post["alerts"].as_array().unwrap().iter().cloned());
        self.last = post;
    }

    /// The summaries of all that have fired so far, in order of text. A repeat counts once.
    pub fn fired(&self) -> Vec<String> {
        let firing = self.alerts.iter().filter(|it| it["status"] == "firing");
        let summary = |it: &Value| it["annotations"]["summary"].as_str().unwrap().to_owned();
        let distinct = firing.map(|it| (summary(it), it["labels"].to_string()));
        std::collections::BTreeSet::from_iter(distinct).into_iter().map(|it| it.0).collect()
    }
}
