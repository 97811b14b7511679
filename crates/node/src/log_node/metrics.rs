//! What a log node shows of itself.

use hopcheck_cluster::has_base;
use hopcheck_monitor::{Monitored, NO_BASE, Readings};

use super::LogNode;

impl Monitored for LogNode {
    fn obstacle(&self) -> Option<String> {
        let status = self.log.status();
        let behind = (!status.caught_up).then(|| "catching up".into());
        let leaderless = status.leader.is_none().then(|| "the log has no leader".into());
        let old = (!status.has_recovered).then(|| "applying the log".into());
        let head = self.ledger.head();
        let baseless = (!has_base(head.base, head.position)).then(|| NO_BASE.into());
        status.disk_trouble.or(status.waiting_for).or(behind).or(leaderless).or(old).or(baseless)
    }

    async fn measure(&self, readings: &mut Readings) {
        crate::process::measure_panics(readings);
        let status = self.log.status();
        let leads = status.leader.as_ref() == Some(&self.name);
        readings.gauge("log_leads", "Whether this node is the leader", leads);
        readings.gauge(
            "log_term",
            "The latest term, counted from the last restore",
            status.elections(),
        );
        readings.gauge("log_last_index", "The last entry that it has", status.last_index);
        readings.gauge("log_applied_index", "The last that it has applied", status.applied_index);
        readings.gauge("log_bytes", "The entries on disk, snapshots apart", status.log_bytes);
        readings.gauge(
            "log_disk_trouble",
            "Whether writes fail or hang",
            status.disk_trouble.is_some(),
        );
    }
}
