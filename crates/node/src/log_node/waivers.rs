//! Grants, withdraws and lists waivers.

use std::time::{Duration, UNIX_EPOCH};

use hopcheck_cluster::message::WaiverOrder;
use hopcheck_cluster::{Leader, Order, Taken};
use hopcheck_model::json::{self, Json};
use hopcheck_model::{Expect, Intent, Kind, Match, Name, Network, Purpose, Waiver};
use serde_json::{Value, json};

use super::inquiries::line;
use super::requests::{Serving, Stop};

const UNMODELLED: &str = "unmodelled";
const MOST_REASON_BYTES: usize = 1024;
const MOST_SECONDS: u64 = 366 * 86_400;

/// Answers with the waiver that the order concerns, or with all.
pub async fn serve(serving: &Serving<'_>, order: Option<WaiverOrder>) -> Result<Vec<String>, Stop> {
    let (network, leadership) = (serving.network()?, serving.leadership);
    let concerned = match order {
        None => None,
        Some(WaiverOrder::Grant { attempt, expect, switches, reason, seconds, sender }) => {
            let setup = serving.node.ledger.head().setup;
            let intents = setup.as_ref().map_or(&[][..], |it| &it.intents);
            let asked = match (expect.is_empty(), switches.is_empty()) {
                (false, true) => parse(&network, &expect),
                (true, false) => super::maintenance::window(serving, switches).await?.map(|it| {
                    let any = Expect { kind: Kind::BlackHole, intent: None, matching: Match::ANY };
                    (any, Purpose::Maintenance(it.into()))
                }),
                _ => Err("give either `expect` or `switches`".into()),
            };
            let checked = asked.and_then(|it| check(&it.0, intents, &reason, seconds).map(|()| it));
            let id = Name::from(format!("{:012x}", attempt & 0xffff_ffff_ffff));
            let own = id.clone();
            let grant = move |it: &mut Leader| {
                // Earlier releases knew a copy only by its id.
                if it.waivers().iter().all(|waiver| waiver.id != own) {
                    it.grant_waiver(own, checked?, reason, seconds * 1_000_000, sender)?;
                }
                Ok(Taken::Done)
            };
            serving.obey(Order::Waiver, attempt, grant).await?;
            Some(id)
        }
        // It needs no attempt: an id is granted once, and nothing takes its end back.
        Some(WaiverOrder::Withdraw(id, sender)) => {
            let own = id.clone();
            leadership.call(move |leader| leader.withdraw_waiver(&own, sender)).await??;
            Some(id)
        }
    };
    let (waivers, now_us) =
        leadership.call(|it: &mut Leader| (it.waivers().to_vec(), it.now_us())).await?;
    if concerned.is_some() {
        serving.flush().await?;
    }
    let shown =
        waivers.iter().filter(|waiver| concerned.as_ref().is_none_or(|id| *id == waiver.id));
    Ok(shown.map(|waiver| describe(waiver, &network, now_us)).collect())
}

/// The faults that their own changes expected, once a sweep has read all verdicts so far.
pub async fn excuses(serving: &Serving<'_>) -> Vec<String> {
    let pager = &serving.leadership.desk.pager;
    pager.await_a_sweep().await;
    pager.latest().iter().flat_map(|it| &it.excuses).map(line).collect()
}

fn check(expect: &Expect, intents: &[Intent], reason: &str, seconds: u64) -> Result<(), String> {
    let named = expect.intent.as_ref().filter(|id| !id.starts_with(Intent::BUILT_IN));
    if let Some(id) = named.filter(|id| intents.iter().all(|it| it.id != **id)) {
        return Err(format!("there is no intent {id:?}; `hopcheck intents` lists them"));
    }
    if reason.trim().is_empty() || reason.len() > MOST_REASON_BYTES {
        return Err(format!("a waiver needs a reason, of up to {MOST_REASON_BYTES} bytes"));
    }
    if !(1..=MOST_SECONDS).contains(&seconds) {
        return Err("a waiver lasts from a second to a year".into());
    }
    Ok(())
}

/// The kind `unmodelled` has a match like a black hole's.
fn parse(network: &Network, text: &str) -> Result<(Expect, Purpose), String> {
    let unmodelled = text.parse::<Value>().ok().filter(|it| it["kind"] == UNMODELLED);
    let rewritten = unmodelled.map(|mut it| {
        it["kind"] = json!(Kind::BlackHole);
        it.to_string()
    });
    let expect = json::parse_expect(network, rewritten.as_deref().unwrap_or(text).as_bytes());
    let purpose = if rewritten.is_some() { Purpose::Unmodelled } else { Purpose::Findings };
    Ok((expect.map_err(|it| it.to_string())?, purpose))
}

fn describe(waiver: &Waiver, network: &Network, now_us: u64) -> String {
    let time =
        |us| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(us)).to_string();
    let mut shown = json!({
        "id": waiver.id,
        "active": waiver.is_in_force(now_us),
        "reason": waiver.reason,
        "after_position": waiver.after,
        "granted": time(waiver.granted_us),
        "expires": time(waiver.expires_us),
        "granted_by": waiver.granted_by,
        "withdrawn_by": waiver.withdrawn_by,
    });
    match &waiver.purpose {
        Purpose::Maintenance(window) => {
            shown["switches"] = json!(window.switches);
            shown["subnets"] = window.subnets.len().into();
        }
        purpose => {
            shown["expect"] = json!(Json(network, &waiver.expect));
            if *purpose == Purpose::Unmodelled {
                shown["expect"]["kind"] = UNMODELLED.into();
            }
        }
    }
    line(&shown)
}
