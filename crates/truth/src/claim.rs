//! What a witness says of its header.

use hopcheck_model::{Header, Hop, Kind, Name, Network, Row, SwitchId, Violation};
use hopcheck_oracle::{Finding, Oracle, Site};

pub(crate) struct Claim {
    pub kind: Kind,
    pub header: Header,
    findings: Vec<Finding>,
    /// In their place: an intent, and where the paths start.
    intent: Option<(Name, Vec<Start>)>,
}

type Start = (SwitchId, Option<Name>);

impl Claim {
    pub fn of(witness: &Violation, network: &Network) -> Self {
        let header =
            witness.header.resolve(network).expect("a witness's header is one of its network");
        let id = |name: &str| {
            network.past_switch_id(name).expect("a hop's switch is one of its network")
        };
        if witness.kind == Kind::Intent {
            let starts = witness
                .paths
                .iter()
                .map(|path| (id(&path.hops[0].switch), path.hops[0].arrival.clone()));
            let intent = witness.intent.clone().map(|intent| (intent, starts.collect()));
            return Self { kind: witness.kind, header, findings: Vec::new(), intent };
        }
        let (hops, row) =
            (&witness.paths[0].hops, witness.finding.expect("a witness names its finding"));
        let (first, last) = (&hops[0], &hops[hops.len() - 1]);
        let sites = match row {
            Row::From | Row::CutsOff => vec![Site::Entry(id(&first.switch), first.arrival.clone())],
            Row::At => vec![Site::Switch(id(&last.switch))],
            Row::DeadEnd => vec![Site::Anywhere],
            Row::On => {
                let is_last = |hop: &Hop| {
                    (&hop.switch, &hop.arrival, &hop.headers)
                        == (&last.switch, &last.arrival, &last.headers)
                };
                // With no repeated state, the last hop overflows the stack of headers.
                let end = hops.len() - 1;
                let cycle = hops[..end]
                    .iter()
                    .rposition(is_last)
                    .map_or(&hops[end..], |first| &hops[first..end]);
                // Steps inside a tunnel that the cycle leaves don't count.
                let depth = |hop: &Hop| hop.headers.len().max(1);
                let lowest = cycle.iter().map(depth).min();
                let steps = cycle.iter().filter(|hop| Some(depth(hop)) == lowest);
                steps.map(|hop| Site::Step(id(&hop.switch), hop.out.clone())).collect()
            }
        };
        let finding = |site| Finding { kind: witness.kind, intent: None, row, site };
        Self {
            kind: witness.kind,
            header,
            findings: sites.into_iter().map(finding).collect(),
            intent: None,
        }
    }

    /// Of a cycle, every step has to be on one.
    pub fn holds(&self, oracle: &Oracle) -> bool {
        let standing = oracle.all_findings_of(&self.header);
        standing.iter().any(|finding| self.shows(finding))
            && self.findings.iter().all(|finding| standing.contains(finding))
    }

    pub fn shows(&self, finding: &Finding) -> bool {
        let Some((intent, starts)) = &self.intent else { return self.findings.contains(finding) };
        let is_start = |(start, arrival): &Start| match &finding.site {
            Site::Entry(switch, port) => (switch, port) == (start, arrival),
            site => matches!(site, Site::Spread(switch, _) if switch == start),
        };
        finding.intent.as_ref() == Some(intent) && starts.iter().any(is_start)
    }
}
