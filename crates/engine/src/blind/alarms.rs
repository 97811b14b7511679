//! Alarms that rest on a port which a blind switch last reported down.

use hopcheck_model::{End, Judgement, Key, Path, Reason, SwitchId, Violation};

use super::links::linked_ports;
use crate::store::{Dest, Side};
use crate::walk::Class;
use crate::{Blind, Engine};

impl Engine {
    /// For the step that has just been judged: a blind switch at whose port a witness of an alarm
    /// ends, if every other witness ends so too, or goes through a blind switch.
    pub fn unsure_end(&self, judgement: &Judgement, blind: &Blind) -> Option<SwitchId> {
        let is_alarm = judgement.unexpected && judgement.doubt != Some(Reason::TooComplex);
        if !is_alarm || blind.switches.is_empty() {
            return None;
        }
        let is_blind = |name| self.network().switch_id(name).is_some_and(|it| blind.has(it));
        let known =
            judgement.violations.iter().filter(|it| !it.hops().any(|hop| is_blind(&hop.switch)));
        let peer =
            |it: &Violation| it.paths.iter().find_map(|path| self.unsure_peer(it, path, blind));
        known.map(peer).collect::<Option<Vec<_>>>()?.pop()
    }

    fn unsure_peer(&self, witness: &Violation, path: &Path, blind: &Blind) -> Option<SwitchId> {
        let view = self.plane.view(Side::After);
        let last = path.hops.last().filter(|_| path.end == End::NoLivePort)?;
        let switch = view.network.switch_id(&last.switch)?;
        let header = last.headers.first().unwrap_or(&witness.header).resolve(view.network)?;
        let action = if last.rule.as_ref()?.starts_with("filter ") {
            let doorway = view.doorway(view.door(switch, last.arrival.as_ref()));
            view.plane.action(view.ranked(doorway.acl.as_ref()?, &(&header).into()).first()?.rule)
        } else {
            let class = Class::over(view.plane, Dest::host(Key::of(&header)));
            view.plane.action(class.action(Side::After, switch)?)
        };
        let mut ends = linked_ports(view, switch, &action, blind);
        ends.find(|end| view.is_down(end.switch, end.port)).map(|end| end.switch)
    }
}
