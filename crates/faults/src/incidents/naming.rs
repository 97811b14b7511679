//! Names a set of switches by their labels.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{LabelSet, Name};

use super::Grouping;

const MOST_NAMED: usize = 3;

impl Grouping {
    pub fn shared_labels<'a>(&self, switches: impl IntoIterator<Item = &'a Name>) -> LabelSet {
        let mut all = switches.into_iter().map(|it| self.labels.get(it));
        let mut shared = all.next().flatten().cloned().unwrap_or_default();
        all.for_each(|own| {
            shared.retain(|name, value| own.and_then(|it| it.get(name)) == Some(value))
        });
        shared
    }

    /// Like "pod 3 and tor7 are cut off". A label stands for its switches only if all of them are cut off.
    pub(super) fn say_cut_off(&self, switches: &BTreeSet<Name>) -> String {
        let gone = BTreeSet::from_iter(self.cut_offs.all.iter().flat_map(|it| &it.switches));
        let mut bearers = BTreeMap::<_, Vec<&Name>>::new();
        let labelled = switches.iter().filter_map(|it| Some((it, self.labels.get(it)?)));
        for (switch, labels) in labelled {
            labels.iter().for_each(|it| bearers.entry(it).or_default().push(switch));
        }
        for (_, labels) in self
            .labels
            .iter()
            .filter(|it| !bearers.is_empty() && !gone.contains(it.0))
            .collect::<Vec<_>>()
        {
            labels.iter().for_each(|it| _ = bearers.remove(&it));
        }
        let mut whole = Vec::from_iter(bearers.into_iter().filter(|it| it.1.len() > 1));
        whole.sort_by_key(|it| Reverse(it.1.len()));
        let (mut left, mut named) = (BTreeSet::from_iter(switches), Vec::new());
        for ((name, value), own) in whole {
            if named.len() < MOST_NAMED && own.iter().all(|it| left.contains(it)) {
                own.iter().for_each(|it| _ = left.remove(it));
                named.push(format!("{name} {value}"));
            }
        }
        while named.len() < MOST_NAMED
            && let Some(name) = left.pop_first()
        {
            named.push(name.to_string());
        }
        named.extend(match left.len() {
            0 | 1 => left.first().map(ToString::to_string),
            more => Some(format!("{more} more switches")),
        });
        match named.split_last() {
            Some((last, rest @ [_, ..])) => format!("{} and {last} are cut off", rest.join(", ")),
            _ => format!("{} is cut off", named.concat()),
        }
    }
}
