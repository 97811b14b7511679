//! A gateway's own metrics, and those of the whole cluster, which it has from the leader.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopcheck_messages::Status;
use hopcheck_monitor::{Monitored, NO_BASE, Readings};

use crate::Gateway;
use crate::core::{Stats, WAIT_BOUNDS_US};

/// With no leader, a scrape still gets the gateway's own metrics.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

impl Gateway {
    pub(crate) fn stats(&self) -> Stats {
        self.workers.iter().map(|worker| worker.state.lock().core.stats()).sum()
    }
}

impl Monitored for Gateway {
    fn obstacle(&self) -> Option<String> {
        let has_base = || self.workers.iter().any(|worker| worker.state.lock().core.has_base);
        match self.has_leader() {
            false => Some(self.why_leaderless()),
            true => (!has_base()).then(|| NO_BASE.into()),
        }
    }

    async fn measure(&self, readings: &mut Readings) {
        let connections = self.workers.iter().map(|it| it.connections.load(Relaxed)).sum::<usize>();
        readings.gauge("gateway_connections", "Open connections", connections);
        let spare = self.connections.spare();
        readings.gauge("gateway_spare_connections", "How many more switches can connect", spare);
        let help = "Input that waits for its call to have room";
        readings.gauge("gateway_backlog_bytes", help, self.connections.pools.backlog_bytes());
        if let Some(verifier) = &self.verifier {
            let help = "Whether the last try to get the sign-on issuer's keys worked";
            readings.gauge("gateway_issuer_up", help, verifier.reaches_issuer());
        }
        measure_traffic(&self.stats(), readings);
        if let Ok(Ok(status)) = tokio::time::timeout(STATUS_TIMEOUT, self.questions.status()).await
        {
            measure_cluster(&status, readings);
            measure_parts(&status, readings);
        }
    }
}

fn measure_traffic(stats: &Stats, readings: &mut Readings) {
    let results = [
        ("safe", stats.safe),
        ("unsafe", stats.not_safe),
        ("unknown", stats.unknown),
        ("refused", stats.refused),
    ];
    let results = results.map(|(result, count)| ([result.into()], count));
    readings.counters("verdicts", "Answers given to clients", ["result"], results);
    let help = "From a change's arrival at the gateway to its answer";
    let seconds = |us: u64| us as f64 / 1e6;
    let bounds = WAIT_BOUNDS_US.map(seconds);
    readings.histogram("wait_seconds", help, bounds, &stats.waits, seconds(stats.waited_us));
    readings.counter("progress_reports", "Progress reports taken", stats.progress_reports);
    readings.counter(
        "progress_datagrams",
        "Those that came as datagrams",
        stats.progress_datagrams,
    );
    readings.counter("late_verdicts", "Verdicts that took longer than `release_ms`", stats.late);
    readings.counter("resent_changes", "Changes sent again to a new leader", stats.resent);
    readings.gauge("gateway_calls", "Open streams of changes", stats.calls);
    readings.gauge("gateway_unanswered", "Changes waiting for their verdict", stats.unanswered);
    readings.gauge("gateway_held", "Those of them that wait for another change", stats.held);
    let help = "Calls ended to make room for what their held changes wait for";
    readings.counter("stuck_calls", help, stats.stuck_calls);
}

fn measure_cluster(status: &Status, readings: &mut Readings) {
    let mut gauge = |name, help, value: u64| readings.gauge(name, help, value);
    gauge("cluster_ready", "Whether every shard can judge", status.ready.into());
    gauge(
        "cluster_redundant",
        "Whether no log node or replica is missing",
        status.redundant.into(),
    );
    gauge("cluster_term", "Rises with each election", status.term);
    gauge("cluster_position", "The last acknowledged position", status.position.0);
    gauge("cluster_retained_from", "The oldest position retained", status.retained_from.0);
    gauge("cluster_lag", "Acknowledged steps that have no verdict yet", status.lag);
    let owed = status.owed.map_or(0, |it| it.steps);
    gauge("cluster_owed", "Those of them that are over a second late", owed);
    gauge("cluster_rules", "Rules, summed over the shards", status.rules);
    gauge("cluster_classes", "Classes, summed over the shards", status.classes);
    status
        .open_faults
        .into_iter()
        .for_each(|it| gauge("cluster_open_faults", "Faults that stand", it));
    gauge("cluster_held_changes", "Changes that wait for another", status.held_count);
    gauge(
        "cluster_unmodelled_switches",
        "Switches with a rule that can't be checked",
        status.unmodelled_switches,
    );
    gauge("cluster_sources", "Switches that report their progress", status.sources);
    let seconds = |us: u64| us as f64 / 1e6;
    let age = status.owed.map_or(0.0, |it| seconds(it.age_us));
    readings.gauge(
        "cluster_owed_age_seconds",
        "How long ago the first owed step was recorded",
        age,
    );
    if let Some(us) = status.owed.map_or(Some(0), |it| it.done_in_us) {
        let help = "When all that is owed should be settled. Absent while that isn't falling";
        readings.gauge("cluster_owed_done_in_seconds", help, seconds(us));
    }
    let mut count = |name, help, value: usize| readings.gauge(name, help, value);
    count("cluster_stale_switches", "Sources that are behind", status.stale.len());
    count("cluster_wrong_clocks", "Switches whose clock is wrong", status.wrong_clocks.len());
    count("cluster_blind_spots", "Switches whose tables are unknown", status.blind_spots.len());
    let webhooks = || status.webhooks.iter().filter(|it| !it.former);
    count("cluster_webhooks", "Webhooks that alerts go to", webhooks().count());
    let failing = webhooks().filter(|it| it.failure.is_some()).count();
    count("cluster_failing_webhooks", "Those whose last post or probe failed", failing);
    let unsent = webhooks().map(|it| it.unsent).max().unwrap_or(0);
    readings.gauge("cluster_unsent_alerts", "The most that one of them has yet to take", unsent);
}

fn measure_parts(status: &Status, readings: &mut Readings) {
    let nodes =
        status.nodes.iter().map(|it| ([it.name.clone(), it.role.clone()], it.up && it.caught_up));
    readings.gauges("node_up", "Whether a node is up and caught up", ["node", "role"], nodes);
    let rules = status.shards.iter().map(|shard| ([shard.id.to_string()], shard.rules));
    readings.gauges("shard_rules", "The rules of a shard", ["shard"], rules);
    let replicas = || {
        status.shards.iter().flat_map(|shard| {
            shard.replicas.iter().map(|it| ([shard.id.to_string(), it.verifier.clone()], it))
        })
    };
    let keys = ["shard", "verifier"];
    let loads = replicas().map(|(labels, it)| (labels, f64::from(it.load)));
    readings.gauges("replica_load", "The share of a core that a replica uses", keys, loads);
    let lags = replicas().filter_map(|(labels, it)| Some((labels, it.lag?)));
    readings.gauges("replica_lag", "How many positions a replica is behind", keys, lags);
}
