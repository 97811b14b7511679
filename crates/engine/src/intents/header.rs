//! The intents that one header breaks, and from how many entries.

use hopcheck_model::{Blast, Fault, Header, Intent, Must, Name, Row};

use super::findings::{Case, Sought};
use super::spread;
use super::standing::fault;
use super::watched::Watched;
use crate::area::Area;
use crate::sets::Set;
use crate::store::{Side, Sided};
use crate::walk::{Class, State, Walker};

const ANY: Sought = Sought { any: Set::ALL, preferred: Set::NONE };

/// `class` is the header alone.
pub(crate) fn faults_of(walker: &mut Walker, class: &Class, header: &Header) -> Vec<Fault> {
    let holding = around(class).filter(|watched| watched.intent.holds_header(header));
    let found = holding.filter_map(|watched| {
        (!watched.headers(&mut walker.bdd, class).is_empty()).then_some(())?;
        Case { class, watched, only_new: false, rules: None }
            .finding(walker, ANY)
            .filter(|_| !watched.is_of_forged_sources(class.plane))
    });
    found.map(|(witness, _)| fault(witness)).collect()
}

/// Counts those of the entries that have a finding of the intent, or for `spread`, the switches.
pub(crate) fn blast(
    walker: &mut Walker,
    class: &Class,
    id: &Name,
    entries: impl Iterator<Item = State>,
) -> Option<Blast> {
    let watched = around(class).find(|watched| watched.intent.id == *id)?;
    let (case, view) =
        (Case { class, watched, only_new: false, rules: None }, class.plane.view(Side::After));
    if watched.intent.must.counts_ports() {
        let is_short =
            |&switch: &_| spread::finding(case, walker, [switch].into_iter(), ANY).is_some();
        return Some(Blast {
            entries: watched.from.switches().filter(is_short).count() as u64,
            ..Blast::default()
        });
    }
    let picked =
        entries.filter(|it| watched.from.holds(view.network, it.switch, it.arrival.as_ref()));
    let with_ingress = |entry: State| {
        let after = Some(view.ingress(entry.switch, entry.arrival.as_ref()));
        (entry, Sided { before: None, after })
    };
    let entries = Vec::from_iter(picked.map(with_ingress));
    let (_, mut rows) = case.side(walker, Side::After, &entries);
    if watched.intent.must == Must::Own {
        // Those that reach no owner either are cut off.
        let intent = Intent { must: Must::Reach, ..watched.intent.clone() };
        let watched = &Watched { intent, ..watched.clone() };
        let (_, mut more) = Case { watched, ..case }.side(walker, Side::After, &entries);
        more.retain(|&((row, place), _)| row == Row::CutsOff && !rows[place].1.is_empty());
        rows.extend(more);
    }
    let count =
        |row| rows.iter().filter(|((own, _), set)| *own == row && !set.is_empty()).count() as u64;
    let cut_off = count(if watched.intent.must == Must::Agree { Row::From } else { Row::CutsOff });
    Some(Blast { prefixes: 0, entries: count(Row::From), cut_off })
}

fn around<'a>(class: &Class<'a>) -> impl Iterator<Item = &'a Watched> + use<'a> {
    class
        .plane
        .intents
        .within(Area { dest: class.dest, focus: class.focus })
        .map(|(watched, _)| watched)
}
