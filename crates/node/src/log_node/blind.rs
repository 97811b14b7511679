//! Keeps answers about the network as it is now from resting on tables that aren't known.

use std::time::Duration;

use hopcheck_cluster::message::BlindSpot;
use hopcheck_cluster::{Leader, Moment, NO_BASE, has_base};
use hopcheck_model::{Position, Trace};

use super::inquiries::line;
use super::requests::{Serving, Stop};

const POLL: Duration = Duration::from_millis(10);
const MOST_LISTED: usize = 100;

/// The switches that stand in a question's way, each with whether it is worth waiting for.
type Blind = Vec<(BlindSpot, bool)>;

impl<S> Serving<'_, S> {
    pub fn must_have_base(&self) -> Result<(), Stop> {
        let head = self.node.ledger.head();
        Ok(has_base(head.base, head.position).then_some(()).ok_or_else(|| NO_BASE.to_owned())?)
    }

    /// For an answer about every switch, on the latest cut from now on. Waits for those that are
    /// merely behind, if `is_patient`, and returns the line that ends the answer if some stay blind.
    pub async fn await_all_switches(&self, is_patient: bool) -> Result<Option<String>, Stop> {
        let asked = self.leadership.call(|leader| leader.moment()).await?;
        let blind = self.await_switches(asked, |_| is_patient).await?;
        let listed: Vec<_> = blind.iter().map(|(spot, _)| spot).take(MOST_LISTED).collect();
        let (listed, count) = (line(&listed), blind.len());
        let gap = format!(r#"{{"incomplete":true,"blind_spots":{listed},"blind_count":{count}}}"#);
        Ok((count > 0).then_some(gap))
    }

    /// The switches, in id order, that stay blind once those that are merely behind have been waited for.
    pub async fn lasting_blind_spots(
        &self,
    ) -> Result<impl Iterator<Item = BlindSpot> + use<S>, Stop> {
        let asked = self.leadership.call(|leader| leader.moment()).await?;
        Ok(self.await_switches(asked, |_| true).await?.into_iter().map(|(spot, _)| spot))
    }

    /// Traces on the latest cut, and again if the paths meet a switch that is worth waiting for.
    pub async fn trace_now<F>(&self, trace_at: impl Fn(Position) -> F) -> Result<Trace, Stop>
    where
        F: Future<Output = Result<Trace, Stop>>,
    {
        let asked = self.leadership.call(|leader| leader.moment()).await?;
        let mut blind = self.await_switches(asked, |_| false).await?;
        loop {
            let mut trace = trace_at(self.node.ledger.head().position).await?;
            let hops = || trace.paths.iter().flat_map(|path| &path.hops);
            // The paths that aren't listed may meet any.
            let is_met = |it: &BlindSpot| {
                !trace.complete
                    || hops().any(|hop| hop.switch == it.switch)
                    || trace.shut_peers.contains(&it.switch)
            };
            blind.retain(|(spot, _)| is_met(spot));
            if blind.iter().any(|(_, is_awaited)| *is_awaited) {
                blind = self.await_switches(asked, is_met).await?;
                continue;
            }
            let met = blind.iter().take(MOST_LISTED);
            trace.blind_spots = met.map(|(it, _)| format!("{}: {}", it.switch, it.why)).collect();
            return Ok(trace);
        }
    }

    /// Returns once no switch that `matters` is worth waiting for, and the ledger has all that the
    /// others had reported by then.
    async fn await_switches(
        &self,
        asked: Moment,
        matters: impl Fn(&BlindSpot) -> bool,
    ) -> Result<Blind, Stop> {
        loop {
            let look = move |it: &mut Leader| {
                (it.awaits_reports(asked), blind_to(it, asked), it.last_placed())
            };
            let (awaits_reports, blind, last) = self.leadership.call(look).await?;
            if !awaits_reports
                && !blind.iter().any(|(spot, is_awaited)| *is_awaited && matters(spot))
            {
                self.leadership.until(move |it| (it.committed() >= last).then_some(())).await?;
                return Ok(blind);
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

fn blind_to(leader: &Leader, asked: Moment) -> Blind {
    let (spots, now_us) = (leader.blind_spots(), leader.now_us());
    let blind = spots.at(asked).filter_map(|switch| {
        Some((spots.status(switch, leader.network())?, spots.is_awaited(switch, asked, now_us)))
    });
    blind.collect()
}
