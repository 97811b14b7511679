//! Intents about packets that routers drop by their own checks of sources, which the model lacks.

use crate::{Intent, Interface, Judgement, Name, Network, Place, Reason, Violation};

impl Intent {
    /// Whether it is only about such packets, by each switch's interfaces. A router's own, from its own
    /// address, aren't among them.
    pub fn is_of_forged_sources<'a>(
        &self,
        network: &Network,
        declarations: impl IntoIterator<Item = (&'a Name, &'a [Interface])>,
    ) -> bool {
        let Some(src) = self.matching.src.map(|it| it.enclosing()) else { return false };
        let vrf = self.matching.vrf.map(|it| network.vrf_name(it).as_str());
        let mut checking = (declarations.into_iter())
            .filter(|(_, all)| all.iter().any(|it| it.takes_for_forged(vrf, src)))
            .peekable();
        let sends_them = |(switch, all): (&Name, &[Interface])| {
            let is_there = |it: &Place| it.holds(switch, None);
            let mut own = all.iter().flat_map(|it| &it.addresses).filter(|it| !it.ip.is_loopback());
            own.any(|it| it.ip == src.family().address(src.bits()))
                && self.from.as_ref().is_none_or(|it| it.iter().any(is_there))
        };
        checking.peek().is_some() && !checking.any(sends_them)
    }

    pub fn doubt_of_forged_sources(id: &str) -> String {
        format!("the intent {id:?} is about a source that routers may drop as forged")
    }
}

impl Judgement {
    /// For the witnesses of such intents that a step breaks unexpectedly.
    pub fn of_forged_sources(suspected: Vec<Violation>) -> Judgement {
        let first = suspected.iter().filter_map(|it| it.intent.as_ref()).min();
        let detail = first.map(|it| Intent::doubt_of_forged_sources(it));
        let doubt = detail.is_some().then_some(Reason::Unmodelled);
        Judgement { suspected, doubt, detail, ..Judgement::default() }
    }
}
